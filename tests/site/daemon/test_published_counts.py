"""Cell counts that must not leave a site."""

import asyncio

import pytest

from fedmatch.deploy.nodes import write_open_policy
from fedmatch.protocol.spec import CellFilter
from fedmatch.site.daemon import release_jobs
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.release_jobs import JobQueues, QueueKey
from fedmatch.site.daemon.workers.jobs import FilterJob
from tests.datasets.preparation.fixtures import generate_counts
from tests.site.sites import create_site, prepare_counts


def test_pending_job_does_not_report_the_blocks_of_its_source(tmp_path, monkeypatch):
    monkeypatch.setattr(release_jobs, "_WAIT_SECONDS", 0.001)
    layout, (counts, labels) = create_site(tmp_path), generate_counts(300)
    info = prepare_counts(layout, "cells", counts, None, label=labels.astype(str)).info

    async def collect_fractions():
        queues, fractions = JobQueues(layout.directory), set()
        job = FilterJob(info.name, info.digest, CellFilter("label", ("0",)))
        while pending := await queues.poll_job(job, QueueKey("filters")):
            fractions.add(pending.progress)
        return fractions

    assert asyncio.run(collect_fractions()) == {0}


@pytest.mark.parametrize(("cell_count", "expected_count"), [(347, 340), (1000, 1000), (1099, 1000)])
def test_catalog_has_two_digits_of_the_cell_count(tmp_path, cell_count, expected_count):
    layout = create_site(tmp_path)
    write_open_policy(layout.directory, min_metacell_donors=1)
    assert prepare_counts(layout, "cells", generate_counts(cell_count)[0], None).info.cell_count == cell_count
    (info,) = DatasetRegistry(layout, "north", 1).get_catalog().datasets
    assert info.cell_count == expected_count
