"""A site's parts of atlases and their alignments: one mirrored file of each kind for each version, named by its key."""

from fedmatch.protocol.atlas import AtlasAlignment, AtlasRecord, get_decisions
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import MirroredStore, create_content_store
from fedmatch.site.storage.layout import SiteLayout


def create_atlas_store(layout: SiteLayout) -> MirroredStore[AtlasRecord]:
    return create_content_store(layout, kinds.ATLASES, AtlasRecord, AtlasRecord.merge)


def create_alignment_store(layout: SiteLayout) -> MirroredStore[AtlasAlignment]:
    """An alignment can be computed again only while every site of its version can still send its summary."""
    return create_content_store(layout, kinds.ALIGNMENTS, AtlasAlignment)


def read_atlas_parts(layout: SiteLayout, pattern: str | None = None) -> list[AtlasRecord]:
    """Return the intact parts whose key matches the glob `pattern`, in the order of keys."""
    store = create_atlas_store(layout)
    return list(filter(None, map(store.read_file, store.list_names(pattern))))


def list_atlas_parts(layout: SiteLayout, pattern: str | None = None) -> list[AtlasRecord]:
    """Like `read_atlas_parts`, without the versions that have not started or have been removed."""
    parts = read_atlas_parts(layout, pattern)
    return [
        part for part in parts if (decisions := get_decisions(part)).is_started and "remove" not in decisions.actions
    ]
