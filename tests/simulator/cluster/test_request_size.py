import pytest
from msgspec.structs import replace

from fedmatch.errors import InputError
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import MAX_LINK_COUNT, Link
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import simulate_scenario
from tests.simulator.method import create_spec


def test_oversized_request_is_refused_with_its_remedy():
    async def execute_schedule(scenario):
        spec = replace(create_spec(0), links=(Link("marker", ("g" * 18,) * 16),) * MAX_LINK_COUNT)
        with pytest.raises(InputError, match="the limit is 131,072; use fewer links"):
            await scenario.call_client("_sign_statement", RunRequest("", "researcher", *SITES[:2], spec))

    simulate_scenario(execute_schedule, 1)
