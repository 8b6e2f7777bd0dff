import pytest

from fedmatch.cli.node import create_node
from fedmatch.errors import InputError
from fedmatch.site.governance.policy import POLICY_TEMPLATE, Policy, load_policy
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.scratch import create_scratch_directory, remove_scratch_directories

SERVERS = ["hub=https://127.0.0.1:8443"]


@pytest.fixture
def layout(tmp_path):
    create_node("site", tmp_path / "site", "north", SERVERS)
    return load_layout(tmp_path / "site")


def test_new_site_forbids_everything_and_documents_every_key(layout):
    assert load_policy(layout.policy_path) == Policy()
    assert all(f"\n{name} = " in POLICY_TEMPLATE for name in Policy.__struct_fields__ if name != "dataset")
    assert layout.config.servers[0].name == "hub"


def test_init_never_replaces_a_configuration(layout):
    with pytest.raises(InputError, match="already exists"):
        create_node("site", layout.directory, "south", SERVERS)


@pytest.mark.parametrize(
    ("role", "servers", "cause"),
    [
        ("site", None, "--server"),
        ("site", ["hub"], "NAME="),
        ("shard", ["hub=http://x"], "https"),
        ("server", None, "--port"),
    ],
)
def test_invalid_init_creates_nothing(tmp_path, role, servers, cause):
    with pytest.raises(InputError, match=cause):
        create_node(role, tmp_path / "node", "north", servers)
    assert not (tmp_path / "node").exists()


def test_only_abandoned_scratch_directories_are_removed(layout):
    abandoned_directory = layout.data_directory / f"preparing-{'0' * 32}"
    abandoned_directory.mkdir(parents=True)
    with create_scratch_directory(layout) as directory:
        remove_scratch_directories(layout)
        assert directory.exists()
        assert not abandoned_directory.exists()
