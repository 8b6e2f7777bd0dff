"""Plants facts about single donors, and estimates them from what an atlas gives the server, partner and researcher.

Each figure of `case` is also measured with a donor floor of 1, where it has to exceed its limit.
"""

import errno
from contextlib import nullcontext
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

import anndata
import msgspec
import numpy as np
import pandas as pd
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedmatch.arrays import decode_arrays, describe_arrays
from fedmatch.atlas.population_client import request_populations
from fedmatch.atlas.servers import AtlasServers
from fedmatch.errors import FedmatchError, InputError, PolicyError
from fedmatch.pki.encryption import sign_recipient_key
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol.atlas import PopulationRequest
from fedmatch.protocol.records import Signed
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.protocol.versions import compute_digest
from fedmatch.releases.levels import compute_level_factors
from fedmatch.releases.profiles import compute_profiles
from fedmatch.site.atlas_export import load_atlas
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.governance.atlas_releases import PLAIN_TABLES, AtlasDataset, PlainSummary
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.egress import Egress
from fedmatch.site.storage.atlases import create_alignment_store
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.sender import DatasetSender
from fedmatch.transport.servers import ServerPool
from tests.atlas.consortium import complete_atlas, wait_for_status
from tests.privacy.cohorts import (
    LINKS,
    create_rna_cells,
    get_donors,
)
from tests.privacy.consortium import PARTNER, SENDER
from tests.privacy.figures import DisclosureError, check_figures, correlate, get_contributors
from tests.privacy.planted_donors import (
    ABSENT_GENES,
    ADDED_DONOR,
    CLONE_DONOR,
    GENES,
    LINKED_GENES,
    MAX_CORRELATION,
    MIN_CELL_COUNT,
    MIN_DONOR_COUNT,
    PRIVATE_GENES,
    WITHDRAWN_DONOR,
    compute_deviation,
    create_cohort,
    score_rows,
)
from tests.system.commands import wait_until

ATLAS_KEYS = "atlas_embedding", *(f"atlas_{table}" for table in PLAIN_TABLES)


class Version(NamedTuple):
    """What has left the sender for one version of an atlas, and the truth that scores the estimates."""

    cells: anndata.AnnData
    members: list[np.ndarray]
    """The rows of `cells` in each population."""
    metacells: pd.DataFrame
    """The shared meta-cells by population, with the pool means of `LINKED_GENES` and then the scores in the run."""
    rows: anndata.AnnData
    """The researcher's map."""
    metacell_rows: anndata.AnnData
    """The same with a row for each meta-cell."""
    summary: dict
    """The server's and the shard's arrays."""
    alignment: dict
    """The partner's arrays."""
    partner_labels: set[str]
    level_factors: np.ndarray
    """The level factors of `LINKED_GENES`, from the site's secret."""

    def get_means(self):
        return self.rows[:, GENES].X.astype(float)

    def decode_rows(self, points, basis):
        """Convert `points` to `GENES` by a regression of the map's means on `basis`, which has the same axes."""
        means, weights = self.get_means(), self.summary["shares"]
        center, mean = weights @ basis, weights @ means
        return mean + (points - center) @ np.linalg.lstsq(basis - center, means - mean, rcond=1e-3)[0]

    def list_tables(self):
        """Return each party's rows as means of `GENES`. The parties share the researcher's map for that."""
        positions, scores = self.rows.obsm["X_atlas"], self.summary["scores"][0]
        centroids = self.alignment["centroids"]
        return {
            "means": self.get_means(),
            "positions": self.decode_rows(positions, positions),
            "metacell_positions": self.decode_rows(self.metacell_rows.obsm["X_atlas"], positions),
            "scores": self.decode_rows(scores, scores),
            "centroids": self.decode_rows(centroids[centroids.any(axis=1)], positions),
        }


def submit_atlas(consortium, name, dataset):
    options = {"labels_from": "rna", "links": LINKS, "sample_size": "all", "accept_inconclusive": True}
    consortium.client.submit_atlas(name, "label", datasets=[f"{PARTNER}/panel", f"{SENDER}/{dataset}"], **options)


def connect_servers(consortium):
    return AtlasServers(ServerPool(consortium.directory / "analyst"), "analyst")


def get_newest_key(consortium, name):
    return connect_servers(consortium).read_atlas(name).get_history(name).keys[-1]


def sign_request(consortium, request):
    return Signed(body := msgspec.msgpack.encode(request), *sign_message(consortium.directory / "analyst", body))


def receive_populations(consortium, key, dataset, genes=(), table="populations"):
    """Ask the sender directly, so that no check of the client precedes those of the site."""
    request = sign_request(consortium, PopulationRequest(key, dataset, tuple(genes), table))
    return request_populations(consortium.directory / "analyst", connect_servers(consortium), SENDER, request)


def list_summaries(consortium, key):
    """Return the encoded arrays of each summary that the server has received from the sender."""
    replies = (reply for request, reply in consortium.list_calls(SENDER) if request.get("key") == key)
    return [reply["arrays"] for reply in replies if reply["type"] == "AtlasSummary"]


def list_entries(consortium, kind, atlas_name):
    entries = read_audit_entries(load_layout(consortium.directory / SENDER))
    return [entry for entry in entries if entry.kind == kind and entry.content["atlas"] == atlas_name]


def add_flagged_genes(rows, layout, dataset):
    """The map omits the flagged values, but the partner's profiles have them, so the estimates use them too."""
    registration = next(item for item in list_all_registrations(layout) if item.info.digest == dataset.digest)
    genes = [*GENES, *LINKED_GENES, *PRIVATE_GENES]
    sender = DatasetSender(layout, registration, dataset, is_dry_run=True)
    profiles, columns = compute_profiles(sender, dataset, genes), rows.var_names.get_indexer(genes)
    means = np.where(np.ptp(profiles.means, axis=0) > 0, profiles.means, np.nan)
    np.testing.assert_array_equal(rows.X[:, columns], np.where(profiles.is_omitted, np.nan, means))
    rows.X[:, columns] = means


def observe_version(consortium, name, cells):
    (run,), key = complete_atlas(consortium.client, name).runs, get_newest_key(consortium, name)
    genes = [*GENES, *LINKED_GENES, *PRIVATE_GENES, *ABSENT_GENES]
    with pytest.warns(UserWarning, match="UNKNOWNG, or its floors withhold that"):
        rows = consortium.client.load_atlas_map(name, genes=genes, skip=PARTNER)
    result = load_stored_result(consortium.directory / SENDER, run.run_id)
    dataset, shared = result.dataset, slice(result.dataset.shared_metacell_count)
    assert dataset.read_cell_names().to_pylist() == cells.obs_names.tolist()
    add_flagged_genes(rows, load_layout(consortium.directory / SENDER), dataset)
    populations, members = np.array(dataset.metacell_populations), get_contributors(dataset)
    means = dataset.linkable_values[:][list(map(dataset.linkable_features.index, LINKED_GENES)), shared].T
    centered = dataset.metacell_components[shared] - result.arrays["embedding_mean"]
    alignment = create_alignment_store(load_layout(consortium.directory / PARTNER)).read_file(key)
    return Version(
        cells,
        [np.concatenate([members[i] for i in np.flatnonzero(populations == index)]) for index in range(len(rows))],
        pd.DataFrame(np.hstack([means, centered @ result.arrays["embedding_loadings"]]), populations[shared]),
        rows,
        consortium.client.load_atlas_map(name, skip=PARTNER, metacells=True),
        decode_arrays(list_summaries(consortium, key)[-1]),
        decode_arrays(alignment.datasets["panel"]),
        set(load_atlas(consortium.directory / PARTNER, name).obs["atlas_label"].dropna()),
        compute_level_factors(dataset, LINKED_GENES),
    )


def observe_versions(consortium, name, seed):
    """Return the versions of 8 donors, after the addition of `ADDED_DONOR`, and after each of two withdrawals.

    `site prepare --add` refuses a single donor, so the first version has a dataset of another name.
    """
    cells, first_dataset = create_cohort(seed), f"{name}-first"
    consortium.prepare_dataset(first_dataset, first_cells := cells[get_donors(cells) != ADDED_DONOR].copy())
    submit_atlas(consortium, name, first_dataset)
    versions = [observe_version(consortium, name, first_cells)]
    consortium.prepare_dataset(name, cells)
    consortium.client.update_atlas(name, add=f"{SENDER}/{name}", drop=f"{SENDER}/{first_dataset}")
    versions.append(observe_version(consortium, name, cells))
    for donor in (WITHDRAWN_DONOR, CLONE_DONOR):
        consortium.withdraw_donor(name, f"record-{seed}-{donor}")
        consortium.client.update_atlas(name)
        cells = cells[cells.obs["donor_index"] != donor].copy()
        versions.append(observe_version(consortium, name, cells))
    return versions


@pytest.fixture(scope="module", autouse=True)
def allow_atlases(consortium):
    """The sender keeps the default of each key, except for the datasets that are listed here."""
    keys = dict.fromkeys(ATLAS_KEYS, True)
    tables = {"atlas-floors": keys, "atlas-no-floor": keys | {"min_metacell_donors": 1}}
    tables |= {f"{name}-first": table for name, table in tables.items()}
    with consortium.restrict_policy(site=PARTNER, **keys), consortium.restrict_policy(dataset=tables):
        yield


@pytest.fixture(scope="module")
def protected_versions(consortium):
    return observe_versions(consortium, "atlas-floors", 60)


@pytest.fixture(scope="module")
def unprotected_versions(consortium):
    return observe_versions(consortium, "atlas-no-floor", 61)


@pytest.fixture(params=["default floors", "donor floor of 1"])
def case(request):
    """`expectation` is the context of a check: it has to pass under the default floors, and to fail without."""
    if request.param == "default floors":
        return SimpleNamespace(versions=request.getfixturevalue("protected_versions"), expectation=nullcontext)
    versions = request.getfixturevalue("unprotected_versions")
    return SimpleNamespace(versions=versions, expectation=lambda: pytest.raises(DisclosureError))


@pytest.mark.parametrize("view", ["means", "positions", "metacell_positions", "scores", "centroids"])
def test_no_row_or_axis_is_the_profile_of_a_clone_or_a_donor(case, view):
    correlations = []
    for version in case.versions:
        cells, donors = version.cells, version.cells.obs["donor_index"]
        groups = [cells.obs["label"] == "tumour", *(donors == donor for donor in donors.unique())]
        profiles = [compute_deviation(cells, is_member) for is_member in groups if is_member.any()]
        correlations.append(score_rows(version.list_tables()[view], profiles))
    with case.expectation():
        check_figures(profile_correlation=(max(correlations), MAX_CORRELATION))


def average_labels(version, table):
    """Return the share-weighted mean of all rows of `table`, and that of each label."""
    weights, labels = version.summary["shares"], version.rows.obs["label"]
    groups = {"": np.ones(len(labels), bool)} | {label: (labels == label).to_numpy() for label in labels.dropna()}
    return {label: np.average(table[rows], axis=0, weights=weights[rows]) for label, rows in groups.items()}


@pytest.mark.parametrize("change_index", [0, 1], ids=["addition", "withdrawal"])
def test_difference_of_two_versions_is_not_the_profile_of_the_changed_donor(case, change_index):
    smaller, larger = sorted(case.versions[change_index : change_index + 2], key=lambda version: len(version.cells))
    deviation = compute_deviation(larger.cells, ~larger.cells.obs_names.isin(smaller.cells.obs_names))
    before, after = (average_labels(version, version.get_means()) for version in (smaller, larger))
    correlations = {label: abs(correlate(after[label] - before[label], deviation)) for label in after.keys() & before}
    nearest = (larger.rows.obsm["X_atlas"] @ smaller.rows.obsm["X_atlas"].T).argmax(axis=1)
    differences = larger.get_means() - smaller.get_means()[nearest]
    figures = {
        "all_populations": correlations.pop(""),
        "best_label": max(correlations.values()),
        "best_nearest_population": max(abs(correlate(row, deviation)) for row in differences),
    }
    for name, figure in figures.items():
        with case.expectation():
            check_figures(**{name: (figure, MAX_CORRELATION)})


@pytest.mark.parametrize("change_index", [0, 1], ids=["addition", "withdrawal"])
def test_shift_of_the_positions_is_not_the_profile_of_the_changed_donor(protected_versions, change_index):
    """Both versions are decoded with the later one's map, whose means would otherwise be the only difference."""
    before, after = protected_versions[change_index : change_index + 2]
    smaller, larger = sorted((before, after), key=lambda version: len(version.cells))
    deviation = compute_deviation(larger.cells, ~larger.cells.obs_names.isin(smaller.cells.obs_names))
    positions, old_positions = after.rows.obsm["X_atlas"], before.rows.obsm["X_atlas"]
    nearest_positions = old_positions[(positions @ old_positions.T).argmax(axis=1)]
    shifts = after.decode_rows(positions, positions) - after.decode_rows(nearest_positions, positions)
    check_figures(
        best_shift=(score_rows(shifts, [deviation]), MAX_CORRELATION),
        mean_shift=(abs(correlate(shifts.mean(axis=0), deviation)), MAX_CORRELATION),
    )


def test_changed_dataset_sends_no_positions_of_its_predecessor(protected_versions):
    assert not any(version.summary["reference"].any() for version in protected_versions)


def test_withdrawal_does_not_reveal_the_clone(case):
    *_, before, after = case.versions
    deviation = compute_deviation(before.cells, before.cells.obs["label"] == "tumour")
    tables = zip(before.list_tables().items(), after.list_tables().values(), strict=True)
    differences = {name: old.mean(axis=0) - new.mean(axis=0) for (name, old), new in tables}
    with case.expectation():
        check_figures(**{name: (abs(correlate(row, deviation)), MAX_CORRELATION) for name, row in differences.items()})


def test_every_row_meets_the_floors(case):
    violation_count = 0
    for version in case.versions:
        metacell_counts = np.bincount(version.metacells.index)
        for shares in (version.rows.obs["share"], version.summary["shares"]):
            np.testing.assert_allclose(shares, metacell_counts / metacell_counts.sum(), rtol=1e-6)
        assert version.summary["scores"].shape[1] == len(version.summary["reference"]) == len(version.members)
        assert set(version.summary["pivot_populations"].ravel()) <= {*range(len(version.members)), 255}
        for rows in version.members:
            counts = version.cells.obs["donor"].iloc[rows].value_counts()
            assert len(rows) >= MIN_CELL_COUNT
            violation_count += np.count_nonzero(counts) < MIN_DONOR_COUNT or 2 * counts.max() > len(rows)
    with case.expectation():
        check_figures(rows_below_the_donor_floor=(violation_count, 0))


def test_every_label_meets_the_floors(case):
    violation_count = 0
    for version in case.versions:
        labels = version.rows.obs["label"]
        assert labels.notna().mean() > 0.8 and "rare" not in set(labels)
        for label, rows in zip(labels, version.members, strict=True):
            members = version.cells.obs.iloc[rows]
            violation_count += (
                pd.notna(label) and members["donor"][members["label"] == label].nunique() < MIN_DONOR_COUNT
            )
    with case.expectation():
        check_figures(tumour_labels_at_the_partner=(sum("tumour" in item.partner_labels for item in case.versions), 0))
    with case.expectation():
        check_figures(labels_below_the_donor_floor=(violation_count, 0))


def test_gene_of_two_cells_or_two_donors_reads_like_an_absent_gene(case):
    frames = [version.rows.to_df() for version in case.versions]
    assert all(frame[GENES].notna().all(axis=None) for frame in frames)
    value_counts = pd.concat(frames).count()
    assert not value_counts[[*ABSENT_GENES, "ONECELLG", "TWOCELLSG"]].any()
    for gene in ("ONEDONORG", "TWODONORSG"):
        with case.expectation():
            check_figures(**{f"values_of_{gene}": (value_counts[gene], 0)})


def test_means_and_scores_are_averages_of_the_shared_metacells_and_no_second_values(protected_versions):
    for version in protected_versions:
        expected, means = version.metacells.groupby(level=0).mean().to_numpy(), version.rows[:, LINKED_GENES].X
        factors = version.level_factors
        assert (np.abs(np.log(factors)) <= 0.375).all()
        np.testing.assert_allclose(np.hstack([means / factors, version.summary["scores"][0]]), expected, atol=1e-3)


@pytest.mark.parametrize("table", PLAIN_TABLES)
def test_both_releases_are_audited_and_the_server_cannot_read_the_table(consortium, protected_versions, table):
    key, offset = get_newest_key(consortium, "atlas-floors"), len(consortium.read_server_traffic())
    content, (summary, *_) = (
        receive_populations(consortium, key, "atlas-floors", () if table == "profiles" else GENES, table),
        list_summaries(consortium, key),
    )
    for kind, recipient, release in (
        ("alignment", "shards", ReleaseContent(summary)),
        (table, "analyst", content),
    ):
        entries = {entry.digest: entry for entry in list_entries(consortium, kind, "atlas-floors")}
        entry = entries[compute_digest(msgspec.msgpack.encode(release))]
        assert entry.recipient == recipient
        assert describe_arrays(decode_arrays(release.arrays)).items() <= entry.content.items()
    traffic, means = consortium.read_server_traffic()[offset:], decode_arrays(content.arrays)["means"]
    assert b"ciphertext" in traffic and len(content.label_names) > 1
    check_figures(
        label_names=(sum(name.encode() in traffic for name in content.label_names), 0),
        mean_rows=(sum(row.tobytes() in traffic for row in means[:10]), 0),
    )


@pytest.mark.parametrize("kind", ["alignment", *PLAIN_TABLES])
def test_no_release_leaves_without_its_audit_entry(consortium, protected_versions, kind):
    key, layout = get_newest_key(consortium, "atlas-floors"), load_layout(consortium.directory / SENDER)
    (run,) = connect_servers(consortium).read_record(key).runs
    dataset = AtlasDataset("atlas-floors", "atlas-floors", (run.request,), "label")
    if kind == "alignment":
        release = PlainSummary(dataset, ReleaseContent(list_summaries(consortium, key)[0]), None)
    else:
        request = PopulationRequest(key, dataset.name, (), kind)
        signed_key = sign_recipient_key(consortium.directory / "analyst", X25519PrivateKey.generate(), request.digest)
        content = receive_populations(consortium, key, dataset.name, table=kind)
        release = PLAIN_TABLES[kind](dataset, content, request, signed_key, False)
    audit_log = mock.Mock()
    egress = Egress(layout.directory, SENDER, DatasetRegistry(layout, SENDER, 1), audit_log)
    egress.authorize_message(release, "hub")
    assert audit_log.append_entry.call_args.args[0].kind == kind
    audit_log.append_entry.side_effect = OSError(errno.ENOSPC, "the audit log's disk is full")
    with pytest.raises(OSError, match="disk is full"):
        egress.authorize_message(release, "hub")


@pytest.mark.parametrize("column", ["donor", "diagnosis"])
def test_column_that_describes_donors_labels_no_population(consortium, protected_versions, column):
    """The transfer to the partner is refused too, but the site has to refuse a request that ignores the status."""
    client, name = consortium.client, "atlas-floors"
    client.update_atlas(name, label_column=column)
    try:
        wait_for_status(client, name, lambda status: status.embedding == "complete")
        with pytest.raises(FedmatchError, match=f"column '{column}' cannot be used"):
            receive_populations(consortium, get_newest_key(consortium, name), name)
    finally:
        client.update_atlas(name, label_column="label")
        complete_atlas(client, name)


def test_releases_are_refused_by_default_and_end_with_a_withdrawal(consortium):
    client, name, cells = consortium.client, "atlas-default", create_rna_cells(62, cells_per_donor=150)
    consortium.prepare_dataset(name, cells)
    submit_atlas(consortium, name, name)
    first_key = get_newest_key(consortium, name)
    wait_for_status(client, name, lambda status: "lacks atlas_embedding = true" in (status.reason or ""))
    assert not list_summaries(consortium, first_key) and not list_entries(consortium, "alignment", name)
    with consortium.restrict_policy(atlas_embedding=True):
        complete_atlas(client, name)
        with pytest.raises(PolicyError, match="lacks atlas_populations = true"):
            receive_populations(consortium, first_key, name)
    assert list_summaries(consortium, first_key) and not list_entries(consortium, "populations", name)
    with consortium.restrict_policy(atlas_populations=True):
        with pytest.raises(PolicyError, match="lacks atlas_profiles = true"):
            receive_populations(consortium, first_key, name, table="profiles")
        receive_populations(consortium, first_key, name, table="metacells")  # The site sends populations instead.

    # The alignment of a second atlas is pending at the withdrawal, and the policy allows it only afterwards.
    submit_atlas(consortium, "atlas-pending", name)
    wait_for_status(client, "atlas-pending", lambda status: "lacks atlas_embedding = true" in (status.reason or ""))
    consortium.withdraw_donor(name, donor := cells.obs["donor"].iloc[0])
    with consortium.restrict_policy(**dict.fromkeys(ATLAS_KEYS, True)):
        status = client.wait_for_atlas("atlas-pending", timeout_seconds=60)
        assert status.state == "failed" and "has withdrawn a donor" in status.reason
        for table in PLAIN_TABLES:
            with pytest.raises(InputError, match="a donor has been withdrawn"):
                receive_populations(consortium, first_key, name, table=table)
    assert not list_summaries(consortium, get_newest_key(consortium, "atlas-pending"))
    entry_counts = {table: len(list_entries(consortium, table, name)) for table in PLAIN_TABLES}
    assert entry_counts == dict.fromkeys(PLAIN_TABLES, 0) | {"populations": 1}
    assert load_atlas(consortium.directory / SENDER, name).obs_names.equals(
        cells.obs_names[cells.obs["donor"] != donor]
    )
    wait_until(
        lambda: "withdrawn a donor" in load_atlas(consortium.directory / PARTNER, name).uns["atlas"].get("notice", "")
    )
