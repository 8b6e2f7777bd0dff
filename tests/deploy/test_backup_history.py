"""A backup from each step of a steward's history, with the files that it lists, restores what the site had then."""

import shutil
from pathlib import Path

import numpy as np

from fedmatch.cli.main import app
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.export import load_result
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.sender import DatasetSender
from tests.site.commands.steward import NAME, Steward, create_cells
from tests.site.donors.runs import store_run


def run_command(layout, *arguments):
    app(["site", *map(str, arguments), "--directory", str(layout.directory)], standalone_mode=False)


def read_outputs(layout):
    """Return each run's export, and each version's digest with the labels and means that it would release."""
    outputs = {}
    for record in list_runs(layout):
        result = load_result(layout.directory, record.run_id)
        outputs[record.run_id] = result.obs.to_csv(), [np.asarray(item).tobytes() for item in result.obsm.values()]
    for version in list_all_registrations(layout):
        outputs[version.key] = None
        if not list_withdrawals(layout, version.info.digest):
            sender = DatasetSender(layout, version, dataset := open_dataset(layout, version.info.digest))
            means = sender.pool_genes(dataset.feature_names[:3])
            outputs[version.key] = sender.label_column("type").values, [item.tobytes() for item in means]
    return outputs


def write_history(steward, sources):
    """Yield the name of each step after it."""

    def write_batch(first_donor):
        cells = create_cells(first_donor)
        cells.obs.pop("type").rename_axis("cell").to_csv(table_path := sources / f"types-{first_donor}.csv")
        return steward.write_source(cells, f"sources/counts/{first_donor}.h5ad"), table_path

    (sources / "counts").mkdir(parents=True)
    layout, (first_path, first_table) = steward.layout, write_batch(0)
    first = steward.prepare_files(first_path, metadata_path=first_table)
    run_id = store_run(layout, NAME, first.info.digest)
    yield "prepare with a table"
    second_path, second_table = write_batch(4)
    second = steward.add_files(second_path, metadata_path=second_table)
    store_run(layout, NAME, second.info.digest)
    yield "add a batch"
    run_command(layout, "withdraw", "--dataset", NAME, "--donor", "P5")
    yield "withdraw"
    first_table.unlink()
    yield "delete a table"
    run_command(layout, "remove-run", run_id)
    run_command(layout, "remove-dataset", first.info.digest)
    yield "remove a run and its version"
    run_command(layout, "detach-source", NAME)
    yield "detach"


def test_each_backup_restores_equal_exports_and_releases(tmp_path):
    steward, sources, steps = Steward(tmp_path), tmp_path / "sources", []
    for step in write_history(steward, sources):
        manifest = write_backup(steward.layout.directory, backup_path := tmp_path / f"{len(steps)}.zip")
        files = {path: Path(path).read_bytes() for path in manifest.omitted_sources}
        steps.append((step, backup_path, files, read_outputs(steward.layout)))
    assert [len(files) for _, _, files, _ in steps] == [2, 4, 4, 2, 2, 0]
    shutil.rmtree(steward.layout.directory)
    for step, backup_path, files, expected in steps:
        shutil.rmtree(sources, ignore_errors=True)
        for path, content in files.items():
            Path(path).parent.mkdir(parents=True, exist_ok=True)
            Path(path).write_bytes(content)
        root = tmp_path / step
        restore_backup(backup_path, root / "node", data_directory=root / "data", mirror_directory=root / "mirror")
        run_command(layout := load_layout(root / "node"), "confirm-withdrawals", "--yes")
        assert not list(repair_site_files(layout)), step
        assert read_outputs(layout) == expected, step
