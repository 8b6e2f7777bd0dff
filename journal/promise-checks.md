# The mechanism and the checks of each promise

[Guarantees](../docs/guarantees.md) states the promises for users. This entry maps each to its mechanism and its checks, as of
0.5.0. The checks are functions in `tests/faults/checks/`, listed without their `check_` prefix.

## The five promises

| Promise | Mechanism | Checks |
|---|---|---|
| 1. A round is committed only when a server has durably recorded its version and both sites have acknowledged the same version. Results come only from committed rounds | Each site computes the version itself and flushes its checkpoint before it acknowledges. The server's ledger write after two equal acknowledgements is the commit. Export reads only the last commit of a succeeded run | `commits_are_acknowledged`, `servers_commit_after_both_acknowledgements`, `servers_store_commits_before_using_them`, `each_round_has_one_version`, `checkpoints_are_flushed`, `ledgers_are_flushed`, `logged_records_are_flushed`, `announced_records_survive_restarts`, `results_come_from_the_last_commit`, `exports_come_from_succeeded_runs` |
| 2. Every matching is computed from the summaries of one round | Every message carries the run, round, step and parent version, and one that does not fit is rejected. The version covers every array of the round | `solves_use_one_round`, `sites_get_scores_of_their_round`, `sites_hold_parts_of_one_solution` |
| 3. After crashes, a run resumes from its last committed round and gives exactly the matching of an uninterrupted run | A round is a pure function of the spec and the parent version, so repeating it gives the same bytes | `runs_equal_their_references`, `exports_equal_their_references`, `runs_resume_from_the_last_commit`, `every_run_ends` |
| 4. If a site stays unreachable past the round deadline, the run pauses. It is never completed with partial data | No step proceeds without both sites. The status names the absent site | `absent_sites_pause_their_runs`, and those of promise 1 |
| 5. Nothing that leaves a site contains raw values or private cell indices | One egress function admits only meta-cell-level arrays, in a secret order, and writes the audit entry first. See [privacy](../docs/privacy.md) | `sites_send_only_aggregates`, `audit_logs_list_every_message`, `test_privacy.py` and `test_disclosure.py` |

## Further guarantees

| Guarantee | Mechanism | Check, or test in `tests/faults` |
|---|---|---|
| A reported outcome never changes | The protein site decides it, and it is reported once both sites hold it. A cancellation can instead be [settled by all its servers and one site](../docs/architecture.md#cancellation) | `outcomes_never_change` |
| All nodes end with one outcome, whatever disks were lost | The earlier of two settled outcomes wins | `servers_agree_in_the_end`, and the simulator |
| A confirmed request shows in every later answer, also from a node with an old or empty disk or a volume snapshot | Writes and answers need [intersecting quorums](../docs/replication.md#the-catch-up-rule). Without one, the command exits with 3 and names the missing nodes. A [list](../docs/replication.md#lists) can instead name the sites whose runs it may lack | `requests_are_confirmed_by_a_quorum`, `answers_are_current`, `lists_are_complete`, `statuses_keep_cancellations_and_notices`, `tests/server/test_catch_up.py` |
| A change of servers loses no record | A server leaves only after its records have been [copied](../docs/replication.md#changes-of-servers) | `changes_of_servers_keep_every_copy`, `tests/server/test_membership.py`, the cluster simulator |
| A cancellation stops the work and survives restarts | It is a signed part of the run record | `cancellations_take_effect`, `cancellations_stop_the_work`, `test_cancelled_run_stays_cancelled_after_a_server_restart` |
| A full disk or a damaged file does not end a process | Errors pause the run, and corrupt files read as missing | `processes_keep_running`, `test_full_disk_pauses_the_run_until_there_is_space` |
| No round, result or release comes from a damaged dataset | Every read is verified in private memory, and falls back to the mirror. The site repairs either copy | `single_copies_are_repaired`, `damage_is_reported`, `test_damaged_dataset_changes_no_result_and_is_repaired`, `test_verified.py` |
| A removal or a withdrawal survives a kill and a restored backup | A [tombstone](../docs/governance.md#tombstones) in three directories, a signed notice in the run records, and a [key at the servers](../docs/replication.md#withdrawals) | `removals_are_complete`, `withdrawn_datasets_send_nothing`, `withdrawn_donors_are_not_exported`, `test_removal.py`, `test_withdrawal.py`, `test_custody.py`, `test_restrictions.py` |
| An absent or slow site delays only its own runs | A run with an absent site holds no capacity. One pair of sites gets at most two thirds of a site's capacity, and one site at most two thirds of a server's | `test_stopped_site_pauses_only_its_own_runs_and_is_named`, `test_slow_site_does_not_take_all_capacity_of_its_partner` |
| A frozen disk, or a shard that hangs or fails, stalls no run that other nodes could complete. Otherwise the status names it | [Timeouts](../docs/architecture.md#scheduling) on disk operations and solves | `frozen_volumes_stall_no_run`, `hung_solves_move`, `failing_shards_are_avoided`, `pauses_name_a_node` |
| A replay that cannot proceed delays no other | It goes to the end of the site's queue, and export reports its cause | `every_result_is_exported` |
| An atlas has the same exports and map after any crash, proceeds without its client, and gives nothing from a partial set of runs | The sites [drive it](../docs/atlas.md#what-is-stored-and-disclosed) from the signed record, and export only with all their labels and axes | `atlases_keep_their_promises`, `tests/atlas/test_faults.py` |
| Each release of an atlas has an audit entry | The same egress function as for a run | `audit_logs_list_every_atlas_release` |
| A worker's crash, pause or slowness changes no result | Workers only compute, and the site [repeats their calls](../docs/workers.md#scheduling-and-failures) | `runs_equal_their_references`, `tests/site/daemon/workers` |
| A researcher sees only the datasets and runs that the policies list them for | The servers [filter](../docs/architecture.md#visibility) every reply | `tests/server/test_cluster.py` |
| Many runs queue instead of exhausting memory | Sites and servers admit a fixed number of runs | `test_memory.py` |
| A site hears only of its own runs, and only a run's researcher can submit, cancel or remove it | Identity comes from the certificate. Servers and sites both verify the researcher's signature | `only_participants_hear_of_a_run`, `test_access.py` |
