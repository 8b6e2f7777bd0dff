"""A local cluster whose sites hold synthetic data."""

from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.prepared import FORMAT_VERSION
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.deploy.warm_up import warm_up_kernels
from fedmatch.protocol.spec import SIDES
from fedmatch.site.governance.policy import DEFAULT_MIN_DONOR_COUNT
from fedmatch.site.storage.catalog import ReportProgress, list_registrations
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.synthetic.sites import DONOR_COLUMN, GENERATOR_VERSION, SyntheticSite
from fedmatch.synthetic.truth import list_lineages
from fedmatch.system import count_cores

DATASET_NAME = "synthetic"
_CELLS_PER_THREAD = 50_000


def describe_sites(cell_counts: Sequence[int], seed: int = 0, scenario: str = "balanced") -> dict[str, SyntheticSite]:
    """Return the sites protein-1, rna-1, protein-2 and so on, one for each of `cell_counts`."""
    sites = {}
    for index, cell_count in enumerate(cell_counts):
        side, number = SIDES[index % 2], index // 2 + 1
        sites[f"{side}-{number}"] = SyntheticSite(side, cell_count, seed, seed, scenario, site_index=number)
    return sites


def register_site(layout: SiteLayout, site: SyntheticSite, metacell_count: int, thread_count: int) -> None:
    from fedmatch.site.commands.prepare import register_dataset

    options = PrepareOptions(
        site.side,
        metacell_count,
        min_metacell_donors=DEFAULT_MIN_DONOR_COUNT,
        donor_column=DONOR_COLUMN,
        lineages=list_lineages(site),
        mixes_lineages=True,
    )
    register_dataset(layout, DATASET_NAME, site, options, thread_count=thread_count)


def upgrade_site_dataset(cluster: LocalCluster, site: str) -> None:
    """Prepare the site's synthetic dataset again if an earlier release prepared it, because new runs cannot use it."""
    layout = load_layout(get_node_directory(cluster.directory, site))
    for registration in list_registrations(layout):
        if isinstance(registration.source, SyntheticSite) and registration.dataset_format_version < FORMAT_VERSION:
            source = replace(registration.source, generator_version=GENERATOR_VERSION)
            register_site(layout, source, registration.options.metacell_count, count_cores())


def prepare_sites(
    cluster: LocalCluster,
    sites: Mapping[str, SyntheticSite],
    metacell_count: int,
    report_progress: ReportProgress = lambda stage, fraction: None,
) -> None:
    """Generate and prepare each site that has no dataset yet, keeping no source file.

    Large sites take all cores in turn, which bounds the disk space of the sources; small ones run side by side.
    """
    thread_count = min(count_cores(), max(site.cell_count for site in sites.values()) // _CELLS_PER_THREAD + 1)
    names = sorted(cluster.list_unprepared_sites())

    def prepare_site(name: str) -> None:
        layout = load_layout(get_node_directory(cluster.directory, name))
        register_site(layout, sites[name], metacell_count, thread_count)

    report_progress("Preparing sites", 0.0 if names else 1.0)
    with ThreadPoolExecutor(count_cores() // thread_count) as executor:
        for count, _ in enumerate(executor.map(prepare_site, names), 1):
            report_progress("Preparing sites", count / len(names))


def start_cluster(cluster: LocalCluster) -> None:
    """Start the nodes that are not running and wait until all are ready; on failure, stop them."""
    warm_up_kernels()
    stopped_names = [name for name in cluster.processes if cluster.find_process(name) is None]
    try:
        cluster.start_processes()
        cluster.wait_until_ready()
    except BaseException:
        cluster.stop_processes(stopped_names)
        raise
