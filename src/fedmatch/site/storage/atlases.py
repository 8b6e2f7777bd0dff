"""A site's parts of atlases: one mirrored file for each version, named by its key."""

from fedmatch.protocol.atlas import AtlasRecord
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.mirror import MirroredStore, create_content_store


def create_atlas_store(layout: SiteLayout) -> MirroredStore[AtlasRecord]:
    return create_content_store(layout, "atlases", AtlasRecord, pattern="[0-9a-z]*", merge_copies=AtlasRecord.merge)


def list_atlas_parts(layout: SiteLayout, pattern: str | None = None) -> list[AtlasRecord]:
    """Return the intact parts whose key matches the glob `pattern` and that are not removed, in the order of keys."""
    store = create_atlas_store(layout)
    parts = filter(None, map(store.read_file, store.list_names(pattern)))
    return [part for part in parts if "remove" not in part.actions]
