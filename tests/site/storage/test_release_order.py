from fedmatch.site.export import load_result
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import find_releases, write_release
from tests.archives.archive import extract_archive


def test_repeated_column_becomes_match_label_and_outdates_a_backup_only_then(tmp_path):
    archive = extract_archive(tmp_path, "0.3.0")
    layout, run_id = load_layout(archive.get_node_directory("protein")), archive.run_ids["released"]
    releases = {h.request.names: (h, r) for h, r in find_releases(layout, run_id, archive.versions["released"]).items()}
    for column in ("gaps", "label", "gaps"):
        header, release = releases[column,]
        repetition = write_release(layout, header.request, release.read_content())
        assert repetition.received_at > header.received_at
        assert write_release(layout, header.request, release.read_content()) == repetition
        assert load_result(layout.directory, run_id).uns["match"]["label_column"] == column
