"""Each release starts the retention period of its run again, at both sites."""

import time
from functools import partial

from msgspec.structs import replace

from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.retention import expire_runs

DAY = 86_400


def test_repeated_release_renews_the_run(sites):
    def is_expired(site, day):
        policy = replace(load_policy(site.layout.policy_path), retention_days=30)
        return sites.read_record().run_id in expire_runs(site.layout, policy, now + day * DAY)

    now, both_sites = time.time(), (sites.protein, sites.rna)
    for day in (0, 29):
        for site in both_sites:
            site.releases._read_clock = partial(float, now + day * DAY)
        assert sites.deliver_release("labels", "label") is None
    assert [is_expired(site, day) for day in (58, 60) for site in both_sites] == [False, False, True, True]
