"""Whether a site's directories come from a backup or a copy, and may therefore lack later erasures."""

from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.continuity import has_anchor, has_valid_stamp, is_copy


def is_restored(layout: SiteLayout) -> bool:
    """Return whether the site was restored or copied, and has neither caught up nor been confirmed by its steward.

    `fedmatch restore` leaves an anchor in the node directory, and `site confirm-withdrawals` stamps that.
    """
    is_from_backup = has_anchor(layout.directory) and not has_valid_stamp(layout.directory)
    return is_from_backup or is_copy(layout.data_directory)


def may_lack_tombstones(layout: SiteLayout) -> bool:
    """Return whether the site has a restored or copied directory, and none that it has used without interruption."""
    try:
        if has_valid_stamp(layout.data_directory) or has_valid_stamp(layout.mirror_directory):
            return False
        return is_restored(layout) or is_copy(layout.mirror_directory)
    except OSError:  # An unreadable mirror must not prevent the start.
        return is_restored(layout)
