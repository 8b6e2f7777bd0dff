import numpy as np
import pytest

from fedmatch.errors import InputError
from fedmatch.method.in_process import run_rounds
from fedmatch.method.schema import FINAL_ROUND_INDEX, check_message
from tests.method.harness import create_models


@pytest.fixture(scope="module")
def steps(small_case, spec):
    """The arguments of `check_message` for each message of the protein site."""
    steps = []

    def record_step(side, round_index, step_index, message):
        if side == "protein":
            steps.append((message.arrays, round_index, step_index, message.is_summary))

    run_rounds(create_models(*small_case.datasets, spec), spec.parameters, record_step)
    return steps


@pytest.fixture
def limits(small_case, spec):
    return {"metacell_count": small_case.datasets[0].metacell_count, "link_count": len(spec.links)}


def test_every_message_has_its_schema(steps, limits):
    assert steps[-1][1] == FINAL_ROUND_INDEX
    for step in steps:
        check_message(*step, **limits)


def test_any_change_of_a_type_a_shape_or_a_name_is_refused(steps, limits):
    for arrays, *position in steps:
        for name, array in arrays.items():
            changes = {name: array.astype(np.float32)}, {name: array[..., None]}, {name + "_copy": array}
            for change in (*changes, {name: np.concatenate([array] * 20)}):
                with pytest.raises(InputError):
                    check_message(arrays | change, *position, **limits)


def test_a_summary_is_refused_as_a_message_to_the_partner(steps, limits):
    arrays, round_index, step_index, _ = steps[-1]
    with pytest.raises(InputError, match="is_summary=False"):
        check_message(arrays, round_index, step_index, False, **limits)
