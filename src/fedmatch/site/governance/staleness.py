"""Keeps a site's commands from using directories that may lack later erasures and corrections."""

from fedmatch.errors import UnavailableError
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.restores import is_restored, may_lack_tombstones
from fedmatch.storage.continuity import has_valid_stamp


def check_site_is_current(layout: SiteLayout) -> None:
    # A copy may lack the data directory. The steward's confirmation then stamps only the node directory.
    if is_restored(layout) or (may_lack_tombstones(layout) and not has_valid_stamp(layout.directory)):
        raise UnavailableError(
            "this site was restored or copied and has not caught up with its servers, so it may hold a withdrawn "
            "donor's cells, removed runs or outdated labels; run `fedmatch site serve`, then repeat this. If a server "
            "stays unreachable, see `fedmatch site confirm-withdrawals`"
        )
