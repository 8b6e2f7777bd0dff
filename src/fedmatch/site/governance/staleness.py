"""Keeps a site's commands from using directories that may lack later erasures and corrections."""

from fedmatch.errors import UnavailableError
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.restores import is_restored


def check_site_is_current(layout: SiteLayout) -> None:
    if is_restored(layout):
        raise UnavailableError(
            "this site was restored or copied and has not caught up with its servers, so it may hold a withdrawn "
            "donor's cells, removed runs or outdated labels; run `fedmatch site serve`, then repeat this. If a server "
            "stays unreachable, see `fedmatch site confirm-withdrawals`"
        )
