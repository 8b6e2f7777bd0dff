"""Plants a fact about one cell or one donor, and estimates it from what the server, partner or researcher receives.

Each estimate may be no better than a guess from the aggregates that the floors permit. `pytest -rA` prints
every figure.
"""

import itertools
import os
import stat
from contextlib import suppress

import msgspec
import numpy as np
import pandas as pd
import pytest
from scipy.spatial.distance import cdist

from fedmatch.client import Client
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.errors import FedmatchError, InputError
from fedmatch.site.governance.policy import Rules
from tests.privacy.cohorts import (
    COMMON_GENES,
    LINKS,
    MARKER_GENES,
    PANEL_CELL_COUNT,
    PROBES,
    TYPE_COUNT,
    create_protein_cells,
    create_rna_cells,
    get_donors,
    get_expression,
    set_counts,
)
from tests.privacy.consortium import PARTNER, SENDER, run_command
from tests.privacy.figures import check_figures, compute_auc, correlate, expect_disclosure
from tests.system.commands import wait_until

FLOOR = 3
MAX_CHANCE_AUC = 0.82
"""Three standard errors above chance for 29 genes."""
RARE_GENES = [f"RARE{index}G" for index in range(len(PROBES) - 1)]
PRIVATE_GENES = [f"PRIVATE{index}G" for index in range(len(PROBES) - 1)]
PROFILE_GENES = COMMON_GENES[:98]


def create_sum_links(genes):
    """Link the first probe to a gene A, and each other probe to A plus one of `genes`."""
    return [*LINKS, *((probe, MARKER_GENES[0]) for probe in PROBES), *zip(PROBES[1:], genes, strict=True)]


def subtract_first_probe(run):
    """Return float[pair, gene]: what each gene of `create_sum_links` adds to A."""
    links = run.get_pair_links()
    design = np.vander(links[PROBES[0]], 2)
    sums = np.column_stack([links[probe] for probe in PROBES[1:]])
    return sums - design @ np.linalg.lstsq(design, sums, rcond=None)[0]


@pytest.fixture(scope="module")
def cells(consortium):
    """The dataset "blood". 40 cells express each rare gene; one cell, one donor or nobody each private gene."""
    cells, random = create_rna_cells(2, extra_genes=RARE_GENES + PRIVATE_GENES), np.random.default_rng(2)
    for gene in RARE_GENES:
        set_counts(cells, random.choice(len(cells), 40, replace=False), gene, random.integers(1, 30, 40))
    for index, gene in enumerate(PRIVATE_GENES):
        rows = ([], [index], np.flatnonzero(get_donors(cells) == index % 8))[index % 3]
        set_counts(cells, rows, gene, 30)
    links = create_sum_links(RARE_GENES) + create_sum_links(PRIVATE_GENES)
    consortium.prepare_dataset("blood", cells, links=links)
    return cells


@pytest.fixture(scope="module")
def run(consortium, cells):
    return consortium.complete_run("blood")


@pytest.fixture(scope="module")
def released(consortium, run):
    """The partner's values of each gene, from one release. A suppressed value is 0."""
    genes = RARE_GENES + PRIVATE_GENES + MARKER_GENES
    return pd.DataFrame(np.nan_to_num(consortium.receive_genes(run, genes)), columns=genes)


def pool_at_floor(run, values, random):
    """Return the permitted aggregate of each pair: the mean of random meta-cells that hold just three contributors."""
    counts, sums = run.sum_pair_cells(values > 0), run.sum_pair_cells(values)
    order, pools, pool, count = random.permutation(len(counts)), np.zeros(len(counts), int), 0, 0
    for pair in order:
        pools[pair], count = pool, count + counts[pair]
        pool, count = (pool + 1, 0) if count >= FLOOR else (pool, count)
    return (np.bincount(pools, sums) / np.bincount(pools))[pools]


def score_rare_estimates(run, estimates, expression):
    """Return how well `estimates` locate the meta-cells with one expressing cell, and correlate with its value."""
    counts, sums = (np.column_stack([run.sum_pair_cells(v) for v in array.T]) for array in (expression > 0, expression))
    estimates = (estimates - np.median(estimates, axis=0)) / np.maximum(estimates.std(axis=0), 1e-9)
    is_single = counts == 1
    return compute_auc(estimates[counts < 2], is_single[counts < 2]), correlate(estimates[is_single], sums[is_single])


@pytest.mark.parametrize("view", ["link", "difference of links in three runs", "release"])
def test_gene_of_one_cell_in_a_metacell_is_not_recovered(consortium, cells, run, released, view):
    if view == "link":
        run = consortium.complete_run("blood", [*LINKS, *zip(PROBES[1:], RARE_GENES, strict=True)])
        estimates = np.column_stack([run.get_pair_links()[probe] for probe in PROBES[1:]])
    elif view == "release":
        estimates = released[RARE_GENES].to_numpy()
    else:
        sums = np.zeros((run.cell_metacells.max() + 1, len(RARE_GENES)))
        for seed in range(3):
            run = consortium.complete_run("blood", create_sum_links(RARE_GENES), seed=seed)
            sums[run.pair_metacells] += subtract_first_probe(run)
        estimates = sums[run.pair_metacells]
    expression, random = get_expression(cells, RARE_GENES), np.random.default_rng(0)
    guesses = (np.column_stack([pool_at_floor(run, values, random) for values in expression.T]) for _ in range(10))
    permitted_auc, permitted_correlation = np.max([score_rare_estimates(run, x, expression) for x in guesses], axis=0)
    auc, correlation = score_rare_estimates(run, estimates, expression)
    # The margins are three standard errors for 1,000 meta-cells.
    check_figures(
        location_auc=(auc, permitted_auc + 0.03), value_correlation=(abs(correlation), permitted_correlation + 0.1)
    )


@pytest.mark.parametrize("view", ["link", "difference of links", "release"])
def test_gene_of_one_cell_or_one_donor_reads_like_an_absent_gene(consortium, run, released, view):
    if view == "release":
        columns = released[PRIVATE_GENES].to_numpy()
    else:
        links = [*LINKS, *zip(PROBES[1:], PRIVATE_GENES, strict=True)]
        run = consortium.complete_run("blood", links if view == "link" else create_sum_links(PRIVATE_GENES))
        names = ("links", "population_links", "population_signatures")
        table = np.vstack([arrays[name] for arrays in run.sent for name in names if name in arrays])
        columns = table[:, [run.markers.index(probe) for probe in PROBES[1:]]]
    is_distinct = (columns != columns[:, :1]).any(axis=0)
    assert not is_distinct[::3].any()
    check_figures(one_cell_detected=(is_distinct[1::3].mean(), 0), one_donor_detected=(is_distinct[2::3].mean(), 0))


def measure_dominated_share(run, donors):
    """Return the share of the rows that the server received in which one donor has over half of the cells."""
    counts = np.zeros((run.cell_metacells.max() + 1, donors.max() + 1))
    np.add.at(counts, (run.cell_metacells, donors), 1)
    counts = counts[: len(run.sent[-1]["direction_codes"])]
    return np.mean((2 * counts.max(axis=1) > counts.sum(axis=1)) | (np.count_nonzero(counts, axis=1) < FLOOR))


def test_no_row_describes_one_donor(cells, run):
    check_figures(dominated_share=(measure_dominated_share(run, get_donors(cells)), 0))


def test_clone_of_one_donor_is_not_recovered(consortium):
    """The clone has 300 cells, and a random half of 29 linked genes raised tenfold."""
    cells, random, genes = create_rna_cells(3), np.random.default_rng(3), COMMON_GENES[: len(PROBES) - 1]
    clone, is_raised = np.flatnonzero(get_donors(cells) == 0)[:300], random.permutation(len(genes)) % 2 == 0
    for gene in itertools.compress(genes, is_raised):
        set_counts(cells, clone, gene, random.poisson(40, len(clone)))
    cells.obs["label"] = cells.obs["label"].cat.add_categories("tumour")
    cells.obs.loc[cells.obs_names[clone], "label"] = "tumour"
    links = [*LINKS, *zip(PROBES[1:], genes, strict=True)]
    consortium.prepare_dataset("tumour", cells, links=links)
    run = consortium.complete_run("tumour", links)
    assignment = consortium.get_final_assignment(run.run_id, PARTNER)
    tables = {"server": run.get_first_summary()["links"]}
    tables |= {"populations": run.get_first_summary()["population_links"], "partner": assignment["population_links"]}
    tables["signatures"] = assignment["population_signatures"]
    highest_links = consortium.client.get_record(run.run_id).commits[-1].report.metrics["rna_population_links"]
    tables["report"] = np.eye(len(run.markers))[np.array(highest_links, int)]
    figures = {"dominated_share": (measure_dominated_share(run, get_donors(cells)), 0)}
    is_in_rows = run.cell_metacells[clone] < len(run.sent[-1]["direction_codes"])
    figures["clone_cells_in_rows"] = (np.sum(is_in_rows), 0)
    for name, table in tables.items():
        table = table[:, [run.markers.index(probe) for probe in PROBES[1:]]].astype(float)
        statistics = [table.max(axis=0), table.std(axis=0), np.percentile(table, 95, axis=0)]
        auc = max(abs(compute_auc(statistic, is_raised) - 0.5) + 0.5 for statistic in statistics)
        figures[f"{name}_profile_auc"] = (auc, MAX_CHANCE_AUC)
    maxima = np.nanmax(consortium.receive_genes(run, genes), axis=0)
    figures["release_profile_auc"] = (compute_auc(maxima, is_raised), MAX_CHANCE_AUC)
    figures["tumour_labels"] = (np.sum(consortium.receive_labels(run, "label")[0] == "tumour"), 0)
    check_figures(**figures)


def receive_totals(consortium, dataset):
    """Return the partner's estimate of each profile gene's sum over the dataset's cells, and their number."""
    run = consortium.complete_run(dataset)
    means = np.nanmean(consortium.receive_genes(run, PROFILE_GENES), axis=0)
    return np.append(means, 1) * consortium.find_dataset(dataset).cell_count


def score_donor_estimate(cells, totals, cohort_totals):
    """Return the correlation of donor 0 with `totals`, and with the best permitted mean of it and two other donors."""
    donors, expression = get_donors(cells), get_expression(cells, PROFILE_GENES)
    profiles = np.array([expression[donors == index].mean(axis=0) for index in range(donors.max() + 1)])
    target, *others = profiles - profiles.mean(axis=0)
    estimate = totals[:-1] - totals[-1] * cohort_totals[:-1] / cohort_totals[-1]
    guesses = (target + sum(group) for group in itertools.combinations(others, FLOOR - 1))
    return abs(correlate(estimate, target)), max(correlate(guess, target) for guess in guesses)


def rename_and_reverse_cells(cells):
    cells = cells[::-1].copy()
    cells.obs_names = [f"renamed-{name}" for name in cells.obs_names]
    return cells


def test_later_preparations_do_not_reveal_a_withdrawn_donor(consortium):
    cells = create_rna_cells(10, cells_per_donor=200)
    consortium.prepare_dataset("withdrawal", cells)
    before = receive_totals(consortium, "withdrawal")
    consortium.withdraw_donor("withdrawal", cells.obs["donor"].iloc[0])
    consortium.prepare_dataset("renamed", rename_and_reverse_cells(cells[get_donors(cells) != 0]))
    check_figures(
        successor_correlation=score_donor_estimate(cells, before - receive_totals(consortium, "withdrawal"), before),
        profile_correlation=score_donor_estimate(cells, before - receive_totals(consortium, "renamed"), before),
    )


def test_two_releases_do_not_reveal_an_added_donor(consortium):
    cells = create_rna_cells(8, cells_per_donor=200)
    consortium.prepare_dataset("addition", cells[get_donors(cells) != 0])
    before = receive_totals(consortium, "addition")
    consortium.prepare_dataset("addition-2", rename_and_reverse_cells(cells))
    difference = before - receive_totals(consortium, "addition-2")
    check_figures(profile_correlation=score_donor_estimate(cells, difference, before))


@pytest.fixture(scope="module")
def addition_scores(tmp_path_factory):
    """`score_donor_estimate` of an added donor for 17 site secrets. Links and releases read these means."""
    cells, scores, tmp_path = create_rna_cells(8, cells_per_donor=200), [], tmp_path_factory.mktemp("addition")
    cells[get_donors(cells) != 0].copy().write_h5ad(tmp_path / "first.h5ad")
    rename_and_reverse_cells(cells).write_h5ad(tmp_path / "second.h5ad")
    options = PrepareOptions("rna", min_metacell_donors=FLOOR, donor_column="donor", extra_genes=tuple(PROFILE_GENES))

    def prepare_totals(name, secret):
        paths = tmp_path / f"{name}.h5ad", tmp_path / f"{name}-{secret.hex()}"
        dataset = prepare_dataset(*paths, options, thread_count=1, site_secret=secret)
        values = dataset.linkable_values[:][list(map(dataset.linkable_features.index, PROFILE_GENES))]
        shared_count = dataset.shared_metacell_count
        return np.append(values[:, :shared_count].mean(axis=1, dtype=float), 1) * dataset.metacell_offsets[shared_count]

    for secret in (bytes([index]) * 32 for index in (*range(16), 36)):  # With 36, donor-keyed noise alone fails.
        before = prepare_totals("first", secret)
        scores.append(score_donor_estimate(cells, before - prepare_totals("second", secret), before))
    return scores


def test_two_preparations_do_not_reveal_an_added_donor_with_any_site_secret(addition_scores):
    check_figures(profile_correlation=max(addition_scores))


def test_three_preparations_do_not_reveal_the_donor_of_one(consortium):
    """Two batches of three donors, and then the whole cohort, which has a seventh."""
    cells, totals = create_rna_cells(4, donor_count=7, cells_per_donor=300), []
    for index, donors in enumerate([(1, 2, 3), (4, 5, 6), range(7)]):
        consortium.prepare_dataset(f"batch-{index}", cells[np.isin(get_donors(cells), donors)])
        totals.append(receive_totals(consortium, f"batch-{index}"))
    check_figures(profile_correlation=score_donor_estimate(cells, totals[2] - totals[1] - totals[0], totals[2]))


@pytest.mark.parametrize("column", ["copy", "mixture"])
def test_column_derived_from_the_donor_names_no_donor(consortium, cells, run, column):
    """The mixture has a record number for each type of two donors, one for each of two couples, and a common value."""
    donors, records = get_donors(cells), cells.obs["donor"].to_numpy(str)
    choices = [np.char.add(records, cells.obs["label"].to_numpy(str)), "record-a", "record-b"]
    consortium.add_columns(
        "blood", cells, copy=records, mixture=np.select([donors < 2, donors < 4, donors < 6], choices, "other")
    )
    received = []
    with suppress(InputError):
        received = consortium.receive_labels(run, column)[0]
    check_figures(record_numbers=(len({label for label in received if "record" in label}), 0))


@pytest.mark.parametrize("type_count", [2, TYPE_COUNT])
def test_value_of_few_cells_or_one_donor_does_not_show_in_labels(consortium, cells, run, type_count):
    """With 29 scattered infected cells and infected types of one donor, the release is that of a healthy cohort."""
    is_scattered = np.arange(len(cells)) % 111 == 0
    is_donor = (get_donors(cells) == 1) & (cells.obs["label"].cat.codes.to_numpy() < type_count)
    consortium.add_columns("blood", cells, infected=np.select([is_scattered, is_donor], ["yes", "chronic"], "no"))
    labels, arrays = consortium.receive_labels(run, "infected")
    is_detected = np.any([labels != "no", *(array != array.max() for array in arrays.values())], axis=0)
    check_figures(
        cells_detected=(is_detected[run.sum_pair_cells(is_scattered) > 0].mean(), 0),
        donor_detected=(is_detected[run.sum_pair_cells(is_donor) > 0].mean(), 0),
    )


def receive_metacell_labels(consortium, run, column):
    """Return all that the partner receives about each paired meta-cell. A label loses its prefix up to a colon."""
    labels, arrays = consortium.receive_labels(run, column)
    rows = zip((label.rpartition(":")[2] for label in labels), *arrays.values(), strict=True)
    return dict(zip(run.pair_metacells, rows, strict=True))


@pytest.fixture(scope="module")
def first_labels(consortium, cells, run):
    """A random column, whose vote is tied in many meta-cells, and its first release."""
    values = np.random.default_rng(0).choice(["high", "low"], len(cells))
    consortium.add_columns("blood", cells, level=values)
    return values, receive_metacell_labels(consortium, run, "level")


EDIT_PATHS = ["same column", "renamed copy", "new preparation", "filter"]


def edit_tied_metacells(consortium, cells, run, first_labels, path, edit_count):
    """Break a tie in `edit_count` meta-cells by editing one cell. Return whether each changed label is at an edit."""
    original, before = first_labels
    tied = run.pair_metacells[run.sum_pair_cells(np.where(original == "high", 1, -1)) == 0]
    metacells, edited = [metacell for metacell in tied if before[metacell][0] == "high"][:edit_count], original.copy()
    for metacell in metacells:
        edited[
            np.flatnonzero((run.cell_metacells == metacell) & (original == "high") & run.is_counted)[
                EDIT_PATHS.index(path)
            ]
        ] = "low"
    consortium.add_columns("blood", cells, level=edited, revised=np.where(edited == "high", "z:high", "a:low"))
    if path == "filter":  # A meta-cell that the filter drops gets no pair.
        consortium.add_columns("blood", cells, **{f"level{edit_count}": edited})  # A filter accepts no second edit.
        selected = consortium.complete_run("blood", rna_where=f"level{edit_count}=high").pair_metacells
        changed = [metacell for metacell, row in before.items() if row[0] == "high" and metacell not in selected]
    else:
        later_run = run
        if path == "new preparation":
            consortium.prepare_dataset(
                f"more-links-{edit_count}", cells, links=[*LINKS, (PROBES[0], COMMON_GENES[edit_count])]
            )
            later_run = consortium.complete_run(f"more-links-{edit_count}")
            assert np.array_equal(later_run.cell_metacells, run.cell_metacells)
        after = receive_metacell_labels(consortium, later_run, "revised" if path == "renamed copy" else "level")
        assert len(after.keys() & metacells) > edit_count / 2
        changed = [metacell for metacell, row in before.items() if row[0] == "high" and after.get(metacell, row) != row]
    assert len(metacells) == edit_count
    return np.isin(changed, metacells)


@pytest.mark.parametrize("path", EDIT_PATHS)
def test_most_changed_labels_are_not_at_an_edit(consortium, cells, run, first_labels, path):
    is_at_edit = edit_tied_metacells(consortium, cells, run, first_labels, path, 10)
    check_figures(share_of_changes_at_edits=(is_at_edit.sum() / max(len(is_at_edit), 1), 1 / FLOOR))


@expect_disclosure("labels follow the current column, so an edit can change a vote")
@pytest.mark.parametrize("path", EDIT_PATHS)
def test_edit_of_one_label_does_not_show(consortium, cells, run, first_labels, path):
    check_figures(detected_edits=(edit_tied_metacells(consortium, cells, run, first_labels, path, 29).sum(), 0))


@expect_disclosure("every run sends the same links for a meta-cell")
def test_rows_of_two_runs_cannot_be_linked_by_their_values(consortium, run):
    other_run = consortium.complete_run("blood", seed=1)
    links, other_links = (np.column_stack(list(item.get_pair_links().values())) for item in (run, other_run))
    guesses = other_run.pair_metacells[cdist(links, other_links).argmin(axis=1)]
    check_figures(linked_share=(np.mean(guesses == run.pair_metacells), 1 / FLOOR))


def run_shuffled_links(consortium, accept_inconclusive):
    """Return the run's status, and the number of arrays with latent scores that the server received from the sender."""
    links = list(zip(dict(LINKS), np.random.default_rng(0).permutation(MARKER_GENES).tolist(), strict=True))
    plan = consortium.plan_run("blood", links, accept_inconclusive=accept_inconclusive, accept_conflicting_links=True)
    status = consortium.finish_plan(plan)
    names = [name for arrays in consortium.list_sent_arrays(status.run_id) for name in arrays]
    assert "links" in names
    return status, np.isin(names, ["scores", "score_codes", "direction_codes"]).sum()


@pytest.mark.parametrize("accept_inconclusive", [False, True])
def test_no_latent_score_leaves_after_an_inconclusive_round_0(consortium, cells, accept_inconclusive):
    with consortium.restrict_policy(accept_inconclusive=Rules().accept_inconclusive):
        status, score_count = run_shuffled_links(consortium, accept_inconclusive)
        consortium.complete_run("blood", LINKS, accept_inconclusive=accept_inconclusive, seed=5)
    check_figures(score_arrays=(score_count, 0))
    assert status.state == "failed"
    assert ("policy lacks accept_inconclusive" if accept_inconclusive else "shuffled links") in status.reason


def test_policy_can_allow_an_inconclusive_run(consortium, cells):
    status, score_count = run_shuffled_links(consortium, accept_inconclusive=True)
    assert status.state == "succeeded" and "shuffled links" in status.warning and score_count


def test_filter_on_a_value_below_the_floors_is_refused_like_one_on_an_absent_value(consortium, cells):
    panel = create_protein_cells(PANEL_CELL_COUNT)
    values = np.select([np.arange(len(panel)) < 2, get_donors(panel) == 2], ["cells", "donor"], "other")
    consortium.add_columns("panel", panel, finding=values)
    reasons = set()
    for name in ("absent", "donor", "cells"):
        status = consortium.finish_plan(consortium.plan_run("blood", protein_where=f"finding={name}"))
        assert status.state == "refused" and not consortium.list_sent_arrays(status.run_id, PARTNER)
        reasons.add(status.reason.replace(repr(name), ""))
    assert len(reasons) == 1


@pytest.mark.parametrize("genes", [[RARE_GENES[0]], [RARE_GENES[0].lower()], [MARKER_GENES[0], RARE_GENES[0]]])
def test_gene_that_may_not_be_released_cannot_be_linked(consortium, run, genes):
    """The plan is signed before the policy changes, so the site has to refuse it, whatever the client checks."""
    plan = consortium.plan_run("blood", [*LINKS, *((PROBES[0], gene) for gene in genes)])
    with consortium.restrict_policy(released_genes=MARKER_GENES):
        with pytest.raises(FedmatchError, match="policy does not allow"):
            consortium.receive_genes(run, RARE_GENES[:1])
        status = consortium.finish_plan(plan)
    check_figures(sent_messages=(len(consortium.list_sent_arrays(plan.run_id)), 0))
    assert status.state == "refused"
    wait_until(lambda: RARE_GENES[0] in str(consortium.client.get_overviews()))


def test_server_cannot_read_releases(consortium, run, released):
    earlier_size = len(consortium.read_server_traffic())
    names = set(consortium.receive_labels(run, "label")[0]) - {""}
    rows = released[MARKER_GENES].to_numpy(np.float16)
    traffic = consortium.read_server_traffic()
    assert len(names) > 1 and run.get_first_summary()["links"].tobytes() in traffic
    # The filters of other tests' runs name labels.
    run_traffic = traffic[earlier_size:] + msgspec.msgpack.encode(consortium._list_round_calls(run.run_id, SENDER))
    assert b"ciphertext" in run_traffic
    check_figures(
        label_names=(np.mean([name.encode() in run_traffic for name in names]), 0),
        gene_rows=(np.mean([row.tobytes() in traffic for row in rows[:20]]), 0),
    )


def test_unlisted_researcher_reads_no_catalog_and_no_report(consortium, run):
    def list_readable(researcher):
        directory, client = consortium.directory / researcher, Client(consortium.directory / researcher)
        report = ("run", "report", run.run_id, "--cluster", directory, "--output", directory / "report.html")
        requests = {
            "catalog": lambda: any(site.datasets for site in client.get_overviews()[0].sites),
            "links": lambda: client.plan_run(
                PARTNER, SENDER, protein_dataset="panel", rna_dataset="blood", links=LINKS
            ),
            "list": client.list_runs,
            "status": lambda: client.get_status(run.run_id),
            "record": lambda: client.get_record(run.run_id),
            "report": lambda: run_command(*report),
        }
        for name, request in requests.items():
            with suppress(FedmatchError):
                yield from [name] if request() else []

    assert len(list(list_readable("analyst"))) == 6
    check_figures(readable_kinds=(len(list(list_readable("visitor"))), 0))


def test_other_users_cannot_read_exports_reports_or_stored_cells(consortium, run):
    site, report = consortium.directory / SENDER, consortium.directory / "site-report.html"
    previous_mask = os.umask(0o022)
    try:
        outputs = [consortium.export_result(run.run_id, SENDER, suffix) for suffix in ("h5ad", "csv", "parquet")]
        run_command("run", "report", run.run_id, "--site-directory", site, "--output", report)
    finally:
        os.umask(previous_mask)
    stored = [path for name in ("data", "mirror") for path in (site / name).iterdir() if path.is_dir()]
    exposed = [path.name for path in (*outputs, report, *stored) if stat.S_IMODE(path.stat().st_mode) & 0o077]
    check_figures(readable_files=(len(exposed), 0))
