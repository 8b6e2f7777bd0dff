"""The output of a repeated deployment can be copied to the hosts again."""

import shutil
from datetime import timedelta

import pytest

from fedmatch.deploy.deployment import Inventory, write_deployment
from fedmatch.deploy.nodes import Node
from fedmatch.errors import InputError
from fedmatch.pki.authority import create_authority, issue_node, list_certificates, revoke_node

INVENTORY = Inventory((Node("hub", "server", "hub.example", port=1), Node("north", "site", "north.example")))
IDENTITIES = [("nodes/north", "north", "site"), ("researcher", "researcher", "researcher")]


@pytest.fixture
def root(tmp_path):
    write_deployment(INVENTORY, tmp_path / "consortium")
    return tmp_path / "consortium"


def test_every_directory_gets_the_current_list(root):
    revoke_node(root / "authority", "north")
    write_deployment(INVENTORY, root)
    for name in (".", "researcher", "nodes/hub", "nodes/north"):
        assert (root / name / "crl.pem").read_bytes() == (root / "authority/crl.pem").read_bytes()


@pytest.mark.parametrize("file_name", ["certificate.pem", "key.pem"])
def test_revoked_node_is_not_certified_again(root, file_name, caplog):
    revoke_node(root / "authority", "north")
    (root / "nodes/north" / file_name).unlink()
    write_deployment(INVENTORY, root)
    assert len(list_certificates(root / "authority", "north")) == 1
    assert "site north has no valid certificate" in caplog.text
    for path in (root / "nodes/north").glob("*.pem"):
        path.unlink()
    write_deployment(INVENTORY, root)
    first, second = list_certificates(root / "authority", "north")
    assert first.public_key() != second.public_key()


@pytest.mark.parametrize(("path", "name", "role"), IDENTITIES)
@pytest.mark.parametrize("is_key_replaced", [False, True])
def test_copy_keeps_a_renewal_or_a_new_key_of_the_host(root, tmp_path, path, name, role, is_key_replaced):
    host = shutil.copytree(root / path, tmp_path / "host")
    if is_key_replaced:
        revoke_node(root / "authority", name)
        (host / "key.pem").unlink()
    issue_node(root / "authority", host, name, role, timedelta(days=400))
    expected = {file: file.read_bytes() for file in host.glob("*.pem")}
    for _ in range(2):
        write_deployment(INVENTORY, root)
        shutil.copytree(root / path, host, dirs_exist_ok=True)
        assert {file: file.read_bytes() for file in host.glob("*.pem")} == expected


@pytest.mark.parametrize("has_other_authority", [False, True])
def test_deployment_needs_the_authority_of_the_existing_nodes(root, tmp_path, has_other_authority):
    (root / "authority").rename(tmp_path / "offline")
    if has_other_authority:
        create_authority(root / "authority")
    with pytest.raises(InputError, match="does not hold the CA"):
        write_deployment(Inventory((*INVENTORY.nodes, Node("south", "site", "south.example"))), root)
    assert not (root / "nodes/south").exists()
    assert (root / "authority").exists() == has_other_authority


def test_edited_unit_is_kept_without_a_record_of_the_generated_values(root, caplog):
    (root / "generated.json").unlink()  # Release 0.2.0 wrote none.
    path = root / "nodes/hub/fedmatch-hub.service"
    path.write_text(edited := path.read_text().replace("User=fedmatch", "User=steward"))
    for _ in range(2):
        write_deployment(INVENTORY, root)
        assert path.read_text() == edited
    assert "User=fedmatch" in caplog.text
