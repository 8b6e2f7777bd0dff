# One table of the messages that a site sends and answers

**Problem.** The egress function matched the four types that hold data and passed every other member of `SiteToServer`. A new
struct in that union would have left without a policy check or an audit entry, and a new request missing from a second union
would have skipped the catch-up check. Reading the code also showed that `Pull` and `Membership` never passed the function: the
code that sends them is shared with the servers.

| Option | Result |
|---|---|
| An exhaustive `match` with `assert_never` | mypy finds a missing type, but the catch-up requirement and the policy keys stay elsewhere |
| Class attributes on the messages | The protocol package would have to know the site's policy, and a subclass would inherit a permission |
| **A dictionary by exact type** | Chosen. A missing row raises, and one test compares the keys with both unions |

The row's `audit_kind` selects the check. Its `policy_keys` could have become a comment that nothing verifies, so the tests
forbid each key in turn and expect a refusal. A site's connections now pass each of their calls through the egress function.
