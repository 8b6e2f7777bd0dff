"""What a researcher may see, according to the policies that the sites publish in their catalogs."""

from collections.abc import Mapping

from fedmatch.protocol.api import CatalogView
from fedmatch.protocol.messages import Catalog, DatasetInfo
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import SIDES, Side
from fedmatch.replication.listings import Datasets


def list_visible_datasets(catalog: Catalog, researcher: str) -> tuple[DatasetInfo, ...]:
    datasets = () if catalog.is_outdated else catalog.datasets
    return tuple(dataset for dataset in datasets if catalog.is_listed(researcher, dataset.name))


def _list_dataset_keys(name: str, digest: str) -> tuple[str, str]:
    """Return each `get_dataset_key` of the dataset. A request of release 0.1.0 has no names."""
    return digest, f"{name}/{digest}"


def group_visible_datasets(catalogs: Mapping[str, Catalog], researcher: str) -> Datasets:
    """Return the datasets between which `researcher` also sees the runs of others."""
    datasets: dict[Side, list[tuple[str, str]]] = {side: [] for side in SIDES}
    for site, catalog in catalogs.items():
        for info in list_visible_datasets(catalog, researcher):
            datasets[info.side] += [(site, key) for key in _list_dataset_keys(info.name, info.digest)]
        for name, digests in catalog.retired_digests.items():
            for side in SIDES if catalog.is_listed(researcher, name) else ():
                datasets[side] += [(site, key) for digest in digests for key in _list_dataset_keys(name, digest)]
    return datasets


def create_catalog_view(catalog: Catalog, researcher: str) -> CatalogView:
    versions = [(info.name, info.digest) for info in catalog.datasets]
    versions += [(name, digest) for name, digests in catalog.retired_digests.items() for digest in digests]
    listed = [(name, digest) for name, digest in versions if catalog.is_listed(researcher, name)]
    keys = frozenset(key for name, digest in listed for key in _list_dataset_keys(name, digest))
    return CatalogView(catalog.version, keys, catalog.is_outdated)


def _is_listed(catalog: Catalog | None, researcher: str, request: RunRequest, side: Side) -> bool:
    """A run whose dataset is no longer published stays visible only to its own researcher."""
    is_own_run = researcher == request.researcher
    if catalog is None:
        return is_own_run
    names = catalog.list_names(request.spec.get_dataset(side))
    if request.dataset_names:
        names = [name for name in names if name == request.get_dataset_name(side)]
    if not names:
        return is_own_run and catalog.is_listed(researcher)
    return any(catalog.is_listed(researcher, name) for name in names)


def find_hiding_site(catalogs: Mapping[str, Catalog], researcher: str, request: RunRequest) -> str | None:
    """Return a site of the run whose policy does not list `researcher` for the run's dataset, or None."""
    for side, site in zip(SIDES, request.sites, strict=True):
        if not _is_listed(catalogs.get(site), researcher, request, side):
            return site
    return None


def is_status_visible(catalogs: Mapping[str, Catalog], researcher: str, request: RunRequest) -> bool:
    """A researcher always sees the state of their own run, to learn of a refusal and to cancel or remove the run."""
    return researcher == request.researcher or find_hiding_site(catalogs, researcher, request) is None
