"""The link test on panels that measure every marker twice."""

import numpy as np
import pytest

from fedmatch.method.in_process import run_round
from fedmatch.method.shard.link_test import run_link_test
from fedmatch.method.shard.matching import decode_both
from fedmatch.method.wire import FRACTION_SCALE, LINK_SCALE
from fedmatch.protocol.spec import SIDES
from tests.method.harness import create_models


@pytest.fixture(scope="module")
def populations(site_only_case, spec):
    """Return the shares and the links of both sites' populations."""
    models, messages = create_models(*site_only_case.datasets, spec), []
    run_round(models, {side: {} for side in SIDES}, spec.parameters, [], lambda *step: messages.append(step[-1].arrays))
    summaries = messages[-2:]
    return decode_both(summaries, "population_shares", FRACTION_SCALE), decode_both(
        summaries, "population_links", LINK_SCALE
    )


@pytest.mark.parametrize(
    "noise_levels",
    [
        pytest.param((0.3, 0), id="two markers of one gene"),
        pytest.param((0, 0.3), id="two genes of one marker"),
        pytest.param((0.4, 0.4), id="correlated markers and genes"),
    ],
)
def test_only_the_right_links_pass_if_every_link_is_repeated(populations, noise_levels):
    (shares, (markers, genes)), generator = populations, np.random.default_rng(0)

    def passes_link_test(order):
        links = [np.repeat(values, 2, axis=1) for values in (markers, genes[:, order])]
        for values, level in zip(links, noise_levels, strict=True):
            values += level * values.std(axis=0) * generator.standard_normal(values.shape, np.float32)
        link_test = run_link_test(shares, links)
        return link_test.p_value <= link_test.max_p_value

    assert passes_link_test(slice(None))
    assert sum(passes_link_test(generator.permutation(genes.shape[1])) for _ in range(15)) <= 1


def test_links_that_all_repeat_one_link_fail(populations):
    shares, links = populations
    link_test = run_link_test(shares, [values[:, [0] * 10] for values in links])
    assert link_test.p_value == 1
    assert np.isfinite(link_test).all()
