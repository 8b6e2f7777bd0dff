import pytest

from fedmatch.errors import InputError
from fedmatch.protocol.sizes import check_summary_size
from fedmatch.protocol.spec import Link, Parameters, Spec


def create_spec(link_count, sample_size):
    links = tuple(Link(f"marker-{index}", (f"gene-{index}",)) for index in range(link_count))
    return Spec("a" * 64, "b" * 64, links, Parameters(sample_size=sample_size))


def test_oversized_round_is_refused_with_a_sample_size_that_fits():
    with pytest.raises(InputError, match=r"--sample-size of at most \d+$") as raised:
        check_summary_size(create_spec(512, None), (265_000, 2000))
    check_summary_size(create_spec(512, int(str(raised.value).split()[-1])), (1_000_000, 1_000_000))


def test_all_of_a_million_metacells_fit_with_a_usual_panel():
    check_summary_size(create_spec(60, None), (1_000_000, 1_000_000))
