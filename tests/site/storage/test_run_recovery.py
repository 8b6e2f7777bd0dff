from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.transport.config import NodeConfig


def test_start_deletes_the_temporary_files_of_a_killed_site(tmp_path):
    kinds = (f"checkpoints/{'a' * 24}", f"releases/{'a' * 24}", "results", "records", "columns/0", "")
    paths = [tmp_path / disk / kind / ".version.0.tmp" for disk in ("data", "mirror") for kind in kinds]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"cell-level data")
    RunStorage(SiteLayout(tmp_path, NodeConfig(mirror_directory="mirror"))).recover_files()
    assert [path for path in paths if path.exists()] == []
