"""Every kind of release has all its parts, and no later field of a request renames a stored release."""

import inspect
import pkgutil
from importlib import import_module
from pathlib import Path

import msgspec
import pytest

from fedmatch import releases
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.releases import ReleaseRequest, create_release_request
from fedmatch.releases.interfaces import Kind
from fedmatch.releases.kinds import KINDS, validate_request
from fedmatch.site.governance.message_rules import MESSAGE_RULES, PlainRelease
from fedmatch.site.governance.policy import POLICY_TEMPLATE, Rules

DOCUMENTS = Path(__file__).parents[2] / "docs"
RUN_ID, VERSION = "0" * 24, "1" * 64


def test_registry_has_every_module_that_computes_a_release():
    modules = [import_module(f"{releases.__name__}.{item.name}") for item in pkgutil.iter_modules(releases.__path__)]
    assert {module for module in modules if hasattr(module, "POLICY_KEYS")} == set(KINDS.values())
    assert all(module.__name__.endswith(f".{name}") for name, module in KINDS.items())


@pytest.mark.parametrize("name", KINDS)
def test_kind_has_every_member_of_the_interface(name):
    for member in (*Kind.__annotations__, *(member for member in vars(Kind) if not member.startswith("_"))):
        implementation, declaration = getattr(KINDS[name], member), getattr(Kind, member, None)
        if inspect.isfunction(declaration):
            assert ["self", *inspect.signature(implementation).parameters] == [
                *inspect.signature(declaration).parameters
            ]
    assert KINDS[name].Request.__struct_config__.forbid_unknown_fields


@pytest.mark.parametrize("name", KINDS)
def test_kind_has_its_own_documented_policy_key_that_forbids_by_default(name):
    keys = KINDS[name].POLICY_KEYS
    assert [kind for kind in KINDS.values() if keys[0] in kind.POLICY_KEYS] == [KINDS[name]]
    for key in keys:
        assert not getattr(Rules(), key) and not msgspec.toml.decode(POLICY_TEMPLATE)[key]
        assert key in MESSAGE_RULES[PlainRelease].policy_keys
        assert f"`{key}`" in (DOCUMENTS / "governance.md").read_text()
    assert f"`{name}`" in (DOCUMENTS / "privacy.md").read_text()


@pytest.mark.parametrize(
    ("sender", "kind", "names", "message"),
    [
        ("rna", "Cells", (), "Cells is no kind of release; this site knows labels, genes"),
        ("protein", "genes", ("CD4",), "the protein site of a run sends no genes"),
        ("rna", "genes", (), "invalid request for genes: .*names"),
        ("rna", "labels", ("type", "subtype"), "invalid request for labels: .*names"),
    ],
)
def test_request_that_its_kind_does_not_accept_is_rejected(sender, kind, names, message):
    with pytest.raises(RejectionError, match=message):
        validate_request(create_release_request(RUN_ID, VERSION, sender, kind, names))


def test_appended_field_keeps_the_digest_of_release_0_4_and_is_rejected_by_other_kinds():
    class LaterRequest(ReleaseRequest, frozen=True):
        rank: int = 0

    fields = RUN_ID, VERSION, "rna", "genes", ("CD4",)
    expected = "f5639aa3afeafc98f3aae676721f487f2e3b3f7193904097caea3a90f022b64d"
    assert LaterRequest(*fields).digest == ReleaseRequest(*fields).digest == expected
    validate_request(LaterRequest(*fields))
    assert LaterRequest(*fields, rank=1).digest != ReleaseRequest(*fields).digest
    with pytest.raises(RejectionError, match="unknown field `rank`"):
        validate_request(LaterRequest(*fields, rank=1))
