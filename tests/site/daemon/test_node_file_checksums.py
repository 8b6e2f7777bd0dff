"""Each bit of the TOML files that a site writes itself."""

from contextlib import suppress

from msgspec.structs import replace

from fedmatch.errors import InputError
from fedmatch.pki.signatures import sign_as_authority
from fedmatch.protocol.messages import Membership
from fedmatch.site.daemon.restrictions import POLICY_KEY_FILE, RestrictionTracker
from fedmatch.site.storage.layout import load_layout
from fedmatch.transport.membership import MEMBERSHIP_FILE, MembershipStore


def flip_each_bit(path):
    content = path.read_bytes()
    for index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << index).to_bytes(len(content)))
        yield


def test_corrupt_list_of_servers_is_reported(archive):
    layout, membership = load_layout(archive.get_node_directory("rna")), Membership(2, {"server-1": "https://hub:1"})
    signature = sign_as_authority(archive.directory / "authority", membership.encode_body())
    MembershipStore(layout.directory, layout.config).adopt_membership(
        expected := replace(membership, signature=signature)
    )
    assert MembershipStore(layout.directory, layout.config).membership == expected
    for _ in flip_each_bit(layout.directory / MEMBERSHIP_FILE):
        with suppress(InputError):
            assert MembershipStore(layout.directory, layout.config).membership == expected


def test_corrupt_policy_key_is_replaced_by_that_of_the_servers(archive):
    layout = load_layout(archive.get_node_directory("rna"))
    (first := RestrictionTracker(layout, lambda: None)).follow_files(is_caught_up=True, is_confirmed=False)
    for _ in flip_each_bit(layout.directory / POLICY_KEY_FILE):
        (tracker := RestrictionTracker(layout, lambda: None)).add_reported_restrictions(first.local_restrictions)
        assert (tracker.local_restrictions, tracker.is_policy_outdated) == (first.local_restrictions, False)
