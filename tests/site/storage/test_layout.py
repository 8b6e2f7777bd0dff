import pytest

from fedmatch.cli.node import create_node
from fedmatch.errors import InputError
from fedmatch.pki.authority import create_authority, issue_node
from fedmatch.site.storage.layout import load_layout


@pytest.mark.parametrize("has_certificate", [False, True])
def test_directory_of_another_role_is_refused(tmp_path, has_certificate):
    create_node("server", tmp_path / "hub", "hub", port=8443)
    if has_certificate:
        create_authority(tmp_path / "authority")
        issue_node(tmp_path / "authority", tmp_path / "hub", "hub", "server")
    with pytest.raises(InputError, match="server hub, expected a site"):
        load_layout(tmp_path / "hub")
