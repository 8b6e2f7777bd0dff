import shutil
import time

from fedmatch.storage.continuity import has_valid_stamp, write_stamp


def test_stamp_survives_a_rename_but_no_copy(tmp_path):
    (tmp_path / "original").mkdir()
    assert not has_valid_stamp(tmp_path / "original")
    write_stamp(tmp_path / "original")
    time.sleep(0.02)  # Longer than the resolution of file times.
    assert not has_valid_stamp(shutil.copytree(tmp_path / "original", tmp_path / "copy"))
    assert has_valid_stamp((tmp_path / "original").rename(tmp_path / "renamed"))
