import shutil
import time

from fedmatch.storage.continuity import has_valid_ctime_marker, write_ctime_marker


def test_ctime_marker_survives_a_rename_but_no_copy(tmp_path):
    (tmp_path / "original").mkdir()
    assert not has_valid_ctime_marker(tmp_path / "original")
    write_ctime_marker(tmp_path / "original")
    time.sleep(0.02)  # Longer than the resolution of file times.
    assert not has_valid_ctime_marker(shutil.copytree(tmp_path / "original", tmp_path / "copy"))
    assert has_valid_ctime_marker((tmp_path / "original").rename(tmp_path / "renamed"))
