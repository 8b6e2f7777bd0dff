# The promises of release 0.5.0, and what checks each

A model that wrote none of the product's code took these statements from the manual. It then read the recorded load
and the checks, to see whether a broken promise would show. Checks are functions in `tests/faults/checks/`, without their `check_` prefix.
Paths are below `tests/`. [Another entry](promise-checks.md) has the mechanisms. [The fault model](../docs/guarantees.md#the-fault-model) limits all of them.

## Checked on the record of `make faults`

| | Promise | Checks |
|---|---|---|
| 1 | A round is committed only when a server has stored it and both sites have acknowledged its version | `commits_are_acknowledged`, `servers_commit_after_both_acknowledgements`, `servers_store_commits_before_using_them`, `each_round_has_one_version` |
| 2 | What a node confirms is flushed, and survives a restart or a power loss | `checkpoints_are_flushed`, `ledgers_are_flushed`, `logged_records_are_flushed`, `results_and_releases_are_flushed`, `announced_records_survive_restarts` |
| 3 | Results come only from the last commit of a succeeded run | `results_come_from_the_last_commit`, `exports_come_from_succeeded_runs` |
| 4 | A matching comes from one round, a rejoining site gets no stale scores, and both sites hold parts of one solution | `solves_use_one_round`, `sites_get_scores_of_their_round`, `sites_hold_parts_of_one_solution` |
| 5 | A run resumes from its last commit, and gives the bytes of an uninterrupted one | `runs_resume_from_the_last_commit`, `runs_equal_their_references`, `exports_equal_their_references`, `every_run_ends` |
| 6 | A site that is absent past the round deadline pauses its runs, and the status names it | `absent_sites_pause_their_runs`, `pauses_name_a_node` |
| 7 | A frozen disk or a failing shard stalls no run that other nodes could complete | `frozen_volumes_stall_no_run`, `hung_solves_move`, `failing_shards_are_avoided` |
| 8 | No raw value or cell index leaves a site, and a site hears only of its own runs | `sites_send_only_aggregates`, `only_participants_hear_of_a_run` |
| 9 | Each message follows two flushed copies of its audit entry, and each removal has an entry | `audit_logs_list_every_message`, `audit_logs_list_every_removal` |
| 10 | A reported outcome never changes, and all servers end with it | `outcomes_never_change`, `servers_agree_in_the_end` |
| 11 | A request is confirmed only by a quorum, and only a run's holders store it | `requests_are_confirmed_by_a_quorum`, `confirmed_requests_have_two_copies`, `confirmed_cancellations_have_two_copies`, `only_holders_store_a_run` |
| 12 | No status or list lacks a confirmed request or goes back, also after an old or empty disk. A list names the sites whose runs it may lack | `answers_are_current`, `round_counts_never_decrease`, `statuses_keep_cancellations_and_notices`, `lists_are_complete`, `plans_never_return_to_a_superseded_dataset` |
| 13 | A cancellation stops the work | `cancellations_take_effect`, `cancellations_stop_the_work` |
| 14 | A change of servers loses no record, and the sites learn of it | `changes_of_servers_keep_every_copy`, `sites_learn_memberships_from_their_servers` |
| 15 | A full disk or a damaged file ends no process. One damaged copy is reported and repaired | `processes_keep_running`, `damage_is_reported`, `single_copies_are_repaired` |
| 16 | Every succeeded run exports, with every delivered release and the newest labels | `every_result_is_exported`, `releases_are_delivered_and_kept`, `corrected_labels_replace_earlier_ones` |
| 17 | An edited filter is refused | `edited_filters_are_refused` |
| 18 | A removal survives a kill and a restore, and leaves no file | `removals_are_complete`, `no_unlisted_files_remain` |
| 19 | After a withdrawal, the dataset sends nothing and no export has the donor, also after a restore | `withdrawals_succeed`, `withdrawn_datasets_send_nothing`, `withdrawn_donors_are_not_exported` |
| 20 | A restored site waits for its steward only if too few servers are complete for its withdrawals | `stewards_confirm_only_after_the_loss_of_a_quorum`, `restored_sites_use_complete_servers` |
| 21 | A serving node can be backed up, and the backup restored | `backups_are_written_and_restored` |
| 22 | A worker's crash, pause or partition changes no result, and delays no step beyond the round deadline | Those of 5, whose references use no remote worker; `worker_faults_stall_no_step` |
| 23 | A remote worker gets no name of a cell or donor, and writes no file | `workers_get_no_names`, `workers_write_no_file` |
| 24 | A remote worker reads nothing of a withdrawn dataset, and clears its memory | `workers_read_no_withdrawn_data`, `workers_clear_withdrawn_data` |
| 25 | An atlas ends without its client, and exports nothing from a partial set of runs. Its exports and its map are the same after any fault | `atlases_keep_their_promises` |
| 26 | No status or list of atlases lacks a confirmed submit, update, cancellation or removal | The same |
| 27 | Each release of an atlas has an audit entry | `audit_logs_list_every_atlas_release` |
| 28 | A site regains an ended atlas after the loss of its disks, and `atlas remove` deletes its results and alignments | `atlases_outlast_later_faults` |
| 29 | An atlas's runs keep promises 1, 2, 4, 8 and 9, also with remote workers | The same checks, on the cluster `atlases` |

## Checked only by tests

These tests use few nodes and no overlapping faults. The model confirmed that each subject has tests, and did not review them all.

| | Promise | Tests |
|---|---|---|
| 30 | A withdrawal ends an atlas's releases, also after a snapshot | `faults/test_atlas_withdrawal.py`, `atlas/test_map.py` |
| 31 | An absent site pauses only its runs of an atlas, and a change of servers moves the atlas | `atlas/test_faults.py`, `atlas/test_servers.py` |
| 32 | Only the site's steward admits a remote worker, and a worker verifies the blocks in its memory | `site/daemon/workers` |
| 33 | Whatever the policy does not list is forbidden, an edit applies to the next message, and a restore does not undo it | `site/governance/test_egress.py`, `test_policy.py`, `simulator/cluster/test_restrictions.py` |
| 34 | Outgoing values keep the floors, the caps and the noise, and hold no encoded index | `privacy`, `faults/test_site_defects.py`, `faults/test_privacy.py` |
| 35 | Profiles and genes give no second value, and no server can read or forge a release | `releases`, `privacy/test_profiles.py`, `system/test_profiles.py` |
| 36 | Only a run's researcher commands it, and a researcher sees only what the policies allow | `faults/test_access.py`, `server/test_cluster.py` |
| 37 | Every link uses mutual TLS. Renewal and revocation need no restart | `transport`, `system/test_revocation.py` |
| 38 | A withdrawal erases exactly the declared person from every file | `site/governance`, `site/donors` |
| 39 | A killed import continues, and a dataset appears atomically | `site/commands` |
| 40 | Runs expire only as the policy says | `site/governance/test_retention.py`, `simulator/cluster/test_expiry.py` |
| 41 | Many runs queue instead of exhausting memory, and a slow site delays only its own | `faults/test_memory.py`, `faults/test_failures.py` |
| 42 | A result does not depend on the CPU, the threads or a library's version | `method/test_threads.py`, `assignment/test_determinism.py`, `make portability` |
| 43 | An inconclusive run fails, and the final assignment is certified | `method`, `assignment`, `make accuracy` |
| 44 | Inputs are read as declared or refused, and an export replaces only an unchanged file of its own | `datasets/sources`, `results`, `site/test_export_targets.py` |
| 45 | Stored data of all releases opens, a killed migration continues, and nodes upgrade singly from 0.4.0 | `archives`, `site/migration`, `make rolling-upgrade` |

## Gaps that the comparison found

| Gap | Now |
|---|---|
| An atlas's runs have no recorded plan, so the checks of 1, 4 and 8 were left out for them | The checker takes their sites from the signed request |
| Nothing was read of an atlas after its end, so neither a later loss nor an incomplete removal could show | Promise 28 |
| No atlas ran with remote workers | Two of that cluster's four sites have them |
| No test combined an atlas, a withdrawal and an old disk | Promise 30. It is still not in the recorded load |

None of them hid a bug. The first record with the added checks had 27 reports, all from applying a check unchanged:

- 22 named floating-point arrays. An atlas's summary has these by design, so they are accepted in that message, if no axis is longer than 64.
- 5 named a steward's export of a run without a client's status. That part is now a check of its own, for runs with a plan.

## Review of the deletion of a killed withdrawal's temporary file

`site withdraw` was killed before each of its first 331 file operations, and then repeated. 142 kills left a temporary file, and after
the repetition none with the donor's id remained. A file whose writer holds the lock stays, and the next sweep deletes it.

Eight kills during the creation of the site's secret left a temporary copy of the secret or of its digest, which nothing deletes. It has
mode 0600, and lies beside the secret itself.
