"""What a serving site holds in memory after an erasure."""

import asyncio
import multiprocessing
import weakref
from concurrent.futures import ProcessPoolExecutor

import pytest

import fedmatch
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.verified import VerifiedDataset
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.spec import SIDES
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.daemon import computation
from fedmatch.site.daemon.computation import create_model
from fedmatch.site.daemon.runs import RunQueue
from fedmatch.site.daemon.service import serve_site
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.files import lock_directory
from fedmatch.synthetic.writer import simulate_pair
from fedmatch.transport.config import NodeConfig
from tests.system.commands import run_command, wait_until


def track_objects():
    """Return weak references to what the site loads for a run. The run stays open, as if its server had stalled."""
    references, create_view = weakref.WeakValueDictionary(), VerifiedDataset.create_view

    def track_model(dataset, *arguments):
        model = create_model(dataset, *arguments)
        references[f"model {id(model)}" if "model" in references else "model"] = model
        references.update(masses=dataset.metacell_masses, components=dataset.metacell_components)
        return model

    def track_view(dataset):
        references[f"manifest {id(dataset)}"] = dataset
        return create_view(dataset)

    computation.create_model, VerifiedDataset.create_view = track_model, track_view
    RunQueue.release_leases = lambda *arguments: None
    return references


def serve_and_erase(tmp_path, erasure):
    """Serve the RNA site in this process, so that its objects can be tracked."""
    simulate_pair(tmp_path / "data", 3000, 1, "balanced", thread_count=1)
    cluster = LocalCluster.create(tmp_path / "cluster", SIDES, 1, 1, NodeConfig())
    for side in SIDES:
        layout, source = load_layout(get_node_directory(cluster.directory, side)), tmp_path / "data" / f"{side}.h5ad"
        options = PrepareOptions(side, min_metacell_donors=3, donor_column="donor")
        digest = register_dataset(layout, "cells", str(source), options, thread_count=1).info.digest
    donor, directory_option = open_dataset(layout, digest).donor_names[0], ("--directory", layout.directory)
    references = track_objects()

    def check_erasure():
        cluster.wait_until_ready()
        client = fedmatch.Client(cluster.directory)
        run_id = client.wait_for_run(client.submit_run(*SIDES).run_id).run_id
        assert {"model", "masses", "components"} < set(references)
        if erasure == "withdrawal":
            run_command("site", "withdraw", "--dataset", "cells", "--donor", donor, *directory_option)
        else:
            run_command("site", "remove-run", run_id, *directory_option)
            run_command("site", "remove-dataset", "cells", *directory_option)
        wait_until(lambda: not references, 30)

    async def serve_during_check():
        task = asyncio.create_task(serve_site(layout.directory))
        await asyncio.to_thread(check_erasure)
        task.cancel()

    lock_directory(layout.directory)  # The commands tell by this lock that the site serves.
    cluster.start_processes(["server-1", "shard-1", "protein"])
    try:
        asyncio.run(serve_during_check())
    finally:
        cluster.stop_processes()


@pytest.mark.parametrize("erasure", ["withdrawal", "removal"])
def test_erasure_frees_the_dataset(tmp_path, erasure):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:  # A site's threads never end.
        executor.submit(serve_and_erase, tmp_path, erasure).result()
