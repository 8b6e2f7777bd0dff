import numpy as np

from fedmatch.matching.self_test import _FEATURES, _create_dataset
from fedmatch.protocol.spec import Link, Parameters, Spec
from tests.matching.harness import run_in_process


def test_noisy_copies_of_a_dataset_match_their_own_metacells():
    spec = Spec("", "", tuple(Link(name, (name,)) for name in _FEATURES), Parameters())
    run = run_in_process(_create_dataset("protein"), _create_dataset("rna"), spec)
    protein, rna = (run.models[side].get_pair_metacells(run.states[side]) for side in run.models)
    assert np.mean(protein == rna) > 0.7
