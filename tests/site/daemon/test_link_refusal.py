import pytest

from fedmatch.errors import PolicyError
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import Parameters, Spec
from fedmatch.site.daemon.registry import _check_links


def test_refusal_of_too_few_links_names_the_partners_policy_too():
    request = RunRequest("0" * 32, "analyst", "north", "south", Spec("a" * 64, "b" * 64, (), Parameters(0, None)))
    with pytest.raises(PolicyError, match=r"0 usable links.*linkable_features of north.*south"):
        _check_links(request, "protein", ("CD3",))
