"""The filters of a list of runs."""

from datetime import datetime

import pytest
from msgspec.structs import replace

from fedmatch.errors import InputError
from fedmatch.protocol.api import MAX_LIST_COUNT
from fedmatch.replication.client import IncompleteListError
from fedmatch.replication.list_gaps import ListedRuns
from fedmatch.replication.search import RunQuery, search_runs
from tests.report.samples import create_status

START_TIME = 1_700_000_000
STATUSES = [
    create_status(
        "failed" if index % 100 == 99 else "succeeded",
        index,
        seed=index,
        submitted_at=START_TIME - index,
        name=f"run-{index}" if index % 2 else None,
        rna_site=f"rna-{index % 3}",
        researcher="ada" if index in (5, 700) else "researcher",
    )
    for index in range(MAX_LIST_COUNT + 1)
]


def list_runs(size):
    return ListedRuns(STATUSES[:size], cutoff_time=STATUSES[size - 1].submitted_at)


def get_time(index):
    return datetime.fromtimestamp(START_TIME - index)


@pytest.mark.parametrize(
    ("query", "expected_seeds", "max_size"),
    [
        (RunQuery(name="run-1?"), [11, 13], 20),
        (RunQuery(researcher="ada"), [5, 700], 2000),
        (RunQuery(site="rna-2", state="failed"), [299, 599], 2000),
        (RunQuery(until=get_time(3)), [4, 5], 20),
        (RunQuery(researcher="ada", since=get_time(5)), [5], 20),
    ],
)
def test_filters_apply_before_the_count_and_read_no_older_runs_than_needed(query, expected_seeds, max_size):
    sizes = []
    statuses = search_runs(lambda size: sizes.append(size) or list_runs(size), query, 2)
    assert ([status.seed for status in statuses], sizes[-1]) == (expected_seeds, max_size)


def test_search_that_ends_at_the_limit_warns():
    with pytest.warns(UserWarning, match="only the newest 10,000 runs were searched"):
        assert len(search_runs(list_runs, RunQuery(researcher="ada"), 3)) == 2


def test_unknown_state_is_refused():
    with pytest.raises(InputError, match="state must be one of queued, running"):
        search_runs(pytest.fail, RunQuery(state="done"), 1)


@pytest.mark.parametrize("is_complete", [True, False])
def test_older_unfinished_runs_follow_the_newest_selected_ones(is_complete):
    def list_with_unfinished(size):
        unfinished = [replace(STATUSES[index], state="queued") for index in (500, 501, 503)]
        if not is_complete:
            raise IncompleteListError("a site is absent", [*list_runs(3), *unfinished])
        return ListedRuns([*list_runs(size), *unfinished], cutoff_time=list_runs(size).cutoff_time)

    try:
        statuses = search_runs(list_with_unfinished, RunQuery(site="rna-2"), 1, include_unfinished=True)
    except IncompleteListError as error:
        statuses = error.statuses
    assert [status.seed for status in statuses] == [2, 500, 503]
