import anndata
import msgspec
import numpy as np
import pytest

from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.lineages.overlap import Overlap, SiteLineages
from fedmatch.method.shard.link_test import LinkTest, run_link_test
from fedmatch.method.shard.matching import Matching
from fedmatch.method.shard.verdict import decide_verdict
from fedmatch.protocol.spec import SIDES, Link, Parameters
from tests.method.harness import replace_arrays, run_in_process

FULL_OVERLAP = Overlap(dict.fromkeys(SIDES, SiteLineages(("T",), True, True, {"T": 1.0}, {})))


def assert_failed_in_first_round(run, reason="no better than shuffled links"):
    (report,) = run.reports
    assert report.is_final
    assert reason in report.failure


def test_correct_links_pass(small_run, spec):
    report = small_run.reports[-1]
    assert report.failure is None
    agreement, null_agreement, required_agreement = report.metrics["verdict"]
    assert agreement > required_agreement > null_agreement
    assert len(report.metrics["link_agreement"]) == len(spec.links)


def shuffle_links(spec, seed):
    order = np.random.default_rng(seed).permutation(len(spec.links))
    links = tuple(Link(link.protein, spec.links[index].genes) for link, index in zip(spec.links, order, strict=True))
    return msgspec.structs.replace(spec, links=links)


@pytest.mark.parametrize("seed", range(10))
def test_shuffled_links_fail(small_case, spec, seed):
    assert_failed_in_first_round(run_in_process(*small_case.datasets, shuffle_links(spec, seed)))


def test_a_site_without_populations_fails(site_only_case, spec, tmp_path):
    protein, rna = site_only_case.datasets
    cells = anndata.read_h5ad(protein.source_path)
    cells.X = np.random.default_rng(0).permuted(cells.X, axis=0)
    cells.write_h5ad(tmp_path / "noise.h5ad")
    noise = prepare_dataset(tmp_path / "noise.h5ad", tmp_path / "noise", protein.options, thread_count=1)
    assert_failed_in_first_round(run_in_process(noise, rna, spec))


@pytest.mark.parametrize("noise_scale", [0, 1])
def test_constant_or_unrelated_genes_fail(small_case, spec, noise_scale):
    protein, rna = small_case.datasets
    values = noise_scale * np.random.default_rng(0).random(rna.linkable_values.shape, np.float32)
    assert_failed_in_first_round(run_in_process(protein, replace_arrays(rna, linkable_values=values), spec))


def test_links_that_agree_only_in_their_ranges_fail():
    generator = np.random.default_rng(0)
    ranges, shares = np.geomspace(0.002, 1, 30), np.full(64, 1 / 64, np.float32)
    links = [(ranges * generator.random((64, 30))).astype(np.float32) for _ in range(2)]
    link_test = run_link_test([shares, shares], links)
    assert link_test.p_value <= link_test.max_p_value
    assert "had no types" in decide_verdict(FULL_OVERLAP, link_test, Matching([], 10, 7, {}), False).failure


def test_twelve_correct_links_pass(small_case, spec):
    report = run_in_process(*small_case.datasets, msgspec.structs.replace(spec, links=spec.links[:12])).reports[-1]
    assert (report.failure, report.warning) == (None, None)


def test_an_inconclusive_run_fails_unless_it_is_accepted(small_case, spec):
    spec = shuffle_links(spec, 0)
    assert_failed_in_first_round(run_in_process(*small_case.datasets, spec), "--accept-inconclusive")
    accepting = msgspec.structs.replace(spec, parameters=Parameters(accept_inconclusive=True))
    *early_reports, report = run_in_process(*small_case.datasets, accepting).reports
    assert report.failure is None
    assert "inconclusive" in report.warning
    assert not any(report.warning for report in early_reports)


@pytest.mark.parametrize(
    ("pair_count", "doubtful_shares", "accept_inconclusive", "failure", "warning"),
    [
        (10, (0.1, 0.2), False, None, None),
        (10, (0.1, 0.6), False, "60% of the rna cells", None),
        (10, (0.6, 0.1), True, None, "60% of the protein cells"),
        (0, (0.0, 0.0), True, "nothing can be matched", None),
    ],
)
def test_the_verdict_after_a_passed_link_test(pair_count, doubtful_shares, accept_inconclusive, failure, warning):
    matching = Matching([], pair_count, pair_count, {}, doubtful_shares)
    verdict = decide_verdict(FULL_OVERLAP, LinkTest(5, 0, 2.5, 0.005, 0.0075, 8), matching, accept_inconclusive)
    for expected, actual in zip((failure, warning), verdict, strict=True):
        assert actual is None if expected is None else expected in actual
