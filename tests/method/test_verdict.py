import dataclasses

import anndata
import msgspec
import numpy as np
import pytest

from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.method.shard import verdict
from fedmatch.protocol.spec import Link
from tests.method.harness import run_in_process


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


def test_shuffled_links_fail_the_fit_test(site_only_case, spec):
    reports = [run_in_process(*site_only_case.datasets, shuffle_links(spec, seed)).reports[-1] for seed in range(5)]
    assert all(report.failure and report.is_final for report in reports)
    assert any("fit" in report.metrics for report in reports)


def test_a_site_without_populations_fails(site_only_case, spec, tmp_path):
    protein, rna = site_only_case.datasets
    cells = anndata.read_h5ad(protein.source_path)
    cells.X = np.random.default_rng(0).permuted(cells.X, axis=0)
    cells.write_h5ad(tmp_path / "noise.h5ad")
    noise = prepare_dataset(tmp_path / "noise.h5ad", tmp_path / "noise", protein.options, thread_count=1)
    assert_failed_in_first_round(run_in_process(noise, rna, spec), "no populations")


def test_a_close_fit_accepts_links_that_are_not_significant(site_only_case, spec, monkeypatch):
    monkeypatch.setattr(verdict, "_MAX_P_VALUES", ((0, 0.0),))
    reports = run_in_process(*site_only_case.datasets, spec).reports
    p_value, max_p_value = reports[-1].metrics["verdict_p_value"]
    assert p_value > max_p_value
    assert "fit" in reports[-2].metrics
    assert reports[-1].failure is None


@pytest.mark.parametrize(("noise_scale", "reason"), [(0, "no populations"), (1, "no better than shuffled links")])
def test_constant_or_unrelated_genes_fail(small_case, spec, noise_scale, reason):
    protein, rna = small_case.datasets
    values = noise_scale * np.random.default_rng(0).random(rna.linkable_values.shape, np.float32)
    assert_failed_in_first_round(
        run_in_process(protein, dataclasses.replace(rna, linkable_values=values), spec), reason
    )


@pytest.mark.parametrize("link_count", [5, 8, 12])
def test_few_correct_links_pass(small_case, spec, link_count):
    run = run_in_process(*small_case.datasets, msgspec.structs.replace(spec, links=spec.links[:link_count]))
    assert run.reports[-1].failure is None
