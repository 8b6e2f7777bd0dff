from typing import NamedTuple

import numpy as np
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.protocol.spec import SIDES, Link, Parameters, Spec
from fedmatch.synthetic.sites import describe_pair
from fedmatch.synthetic.truth import generate_labels, get_links
from fedmatch.synthetic.writer import write_site
from tests.method.harness import run_in_process
from tests.method.tissues import Tissues


class Case(NamedTuple):
    """Two prepared datasets, and their cells' labels in stored order, each as (protein, rna)."""

    datasets: tuple
    labels: tuple


def prepare_case(directory, scenario, cell_count, seed):
    datasets, labels = [], []
    for site in describe_pair(cell_count, seed, scenario):
        write_site(site, directory / f"{site.side}.h5ad", thread_count=1)
        options = PrepareOptions(side=site.side, extra_genes=tuple(gene for _, gene in get_links()))
        datasets.append(
            prepare_dataset(directory / f"{site.side}.h5ad", directory / site.side, options, thread_count=1)
        )
        labels.append(generate_labels(site)[datasets[-1].cell_order])
    return Case(tuple(datasets), tuple(labels))


@pytest.fixture(scope="session")
def spec():
    return Spec("", "", tuple(Link(protein, (gene,)) for protein, gene in get_links()), Parameters(sample_size=1000))


@pytest.fixture(scope="session")
def small_case(tmp_path_factory):
    return prepare_case(tmp_path_factory.mktemp("small"), "balanced", 2000, seed=1)


@pytest.fixture(scope="session")
def small_run(small_case, spec):
    return run_in_process(*small_case.datasets, spec)


@pytest.fixture(scope="session")
def site_only_case(tmp_path_factory):
    case = prepare_case(tmp_path_factory.mktemp("site_only"), "site-only", 15_000, seed=1)
    assert all(np.setdiff1d(case.labels[index], case.labels[1 - index]).size for index in range(len(SIDES)))
    return case


@pytest.fixture(scope="session")
def tissues(shared_data, tmp_path_factory):
    return Tissues(shared_data, tmp_path_factory)
