"""Releases: values that one site of a succeeded run sends to the other. `fedmatch.releases.kinds` lists the kinds."""

import re
from typing import Annotated

import msgspec

from fedmatch.errors import InputError
from fedmatch.protocol.records import Digest, RunId, RunRecord, Signed
from fedmatch.protocol.spec import Side
from fedmatch.protocol.versions import compute_digest

MAX_GENE_COUNT = 100
"""The most names of a request. It keeps the genes of 500,000 pairs within the message size limit."""

CONTENT_VERSION = 5
"""Fixes how a stored release is exported. Releases up to 0.4.0 stored no version."""

ReleaseKind = Annotated[str, msgspec.Meta(pattern=r"^[\w-]{1,64}\Z")]
RequestedName = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]


class ReleaseRequest(msgspec.Struct, frozen=True, tag="release", omit_defaults=True):
    """The statement that the run's researcher signs. Only the sites know the kinds, and what each accepts.

    Append a field with a default. The encoding omits it at that value, so the digests that name stored releases stay.
    """

    run_id: RunId
    version: Digest | None
    """The run's final version, which fixes the pairs. None if it is signed before the run; see `bind_version`."""
    sender: Side
    kind: ReleaseKind
    names: tuple[str, ...]
    annotation_digest: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """Set by an atlas, so that all partners get the same labels: the sender refuses if its annotations have changed."""

    def bind_version(self, record: RunRecord) -> "ReleaseRequest":
        """Return the request with a version. Each site takes it from its own `record`, and the encryption covers it."""
        return self if self.version else msgspec.structs.replace(self, version=record.commits[-1].version)

    @property
    def digest(self) -> str:
        return compute_digest(msgspec.msgpack.encode(self))


class ReleaseContent(msgspec.Struct, frozen=True, tag=True):
    """The plaintext of a release."""

    arrays: bytes
    """The module of each kind in `fedmatch.releases` describes its arrays."""
    label_names: tuple[str, ...] = ()
    version: int = 3
    feature_names: tuple[str, ...] = ()
    """The genes or markers, if the request does not name them."""


def create_release_request(
    run_id: str, version: str | None, sender: Side, kind: ReleaseKind, names: tuple[str, ...]
) -> ReleaseRequest:
    """Return the request, or raise `InputError` if a field is invalid."""
    if len(names) > MAX_GENE_COUNT:
        raise InputError(f"a request names at most {MAX_GENE_COUNT} genes, got {len(names)}")
    fields = {"run_id": run_id, "version": version, "sender": sender, "kind": kind, "names": names}
    try:
        return msgspec.convert(fields, ReleaseRequest)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid release request: {error}") from error


def is_unknown_kind_error(reply: bytes) -> bool:
    """Return whether `reply` is the error of a server of release 0.4.0, which decodes only two kinds."""
    return re.search(rb"Invalid enum value '\w+' - at `\$\.kind`", reply) is not None


def decode_release_request(signed_release: Signed) -> ReleaseRequest:
    return msgspec.msgpack.decode(signed_release.body, type=ReleaseRequest)
