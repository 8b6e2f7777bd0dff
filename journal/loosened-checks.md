# Review of the checks that 0.5.0 loosened

A reviewer who wrote none of the changes compared them between 4aa17ec and c0600fc5, and read their state during the work on 0.6.0.
Paths are below `tests/`. A verdict rests on reading alone unless it says "Run". No fault experiment, simulator or accuracy
benchmark was run, so no seed that failed earlier was repeated.

| Verdict | Changes |
|---|---|
| Hiding a bug, at least in part | 6 |
| Justified by a stated limit | 7 |
| As strict as before, or restored | 6 |

## Hiding a bug

**The steward of the fault check** (`faults/steward.py`, `confirm_withdrawals_of_idle_sites`) also confirms withdrawals during the
final exports and in a scenario. This hides the stall of a site that is restored without its mirror while two servers restart.
The xfail `test_restored_site_needs_no_steward_if_two_servers_only_restarted` shows it, and two checks in `faults/checks/withdrawals.py`
reject a confirmation in any other situation. Restoring needs a restarted server that can prove that its disk is no snapshot; then
remove both calls and repeat seeds 811 and 1217.

**Filters** (`method/test_filters.py`). Run: the nine cases on myeloid partners, the quadrant and the minority type.

- The limit of 0.85 for myeloid partners was a non-strict xfail, which cannot fail. It passed in 0.5.0, and then hid a fall from 0.850 to 0.773
  in cb4e6754, which leaves out undeclared granulocytes: 52% of the neutrophils get a myeloid partner instead of 93%. **The limit is restored** with
  declared granulocytes, and the undeclared case is a strict xfail. Its margin is under 0.01, because half of the pDCs stay unmatched.
- `test_a_filter_without_a_minority_type_leaves_it_unmatched_at_the_partner[True]` matches 99.8% of the partner's T cells, against a
  limit of 25% that 0.4.0 met. The region keeps unlabelled T cells, so not every one of these matches need be wrong.
- `test_a_quadrant_without_its_t_cells_leaves_the_tumour_of_the_partner_matched[False]` matches 48%, against 90%. The same cells pass as a declared region.

Restoring the last two needs evidence from the data for an omitted type, which the declaration of a region has replaced.

**Lineage checks** (`method/test_lineage_checks.py`). Run: both tests. `test_ambient_transcripts_do_not_stand_for_a_local_tumour` refuses, without mixing, a run that
0.4.0 matched correctly; with `accept_inconclusive`, and with the default mixing, it meets the old limit. Restoring needs a check that tells a lineage that
is local at the partner from an absent one. `test_a_missing_lineage_with_only_a_marker_of_some_subtypes_makes_the_run_inconclusive` expects a refusal
where 0.4.0 had to leave the tumour unmatched, and no xfail keeps that earlier demand. Restoring needs such a marker to identify the lineage
again. Both are needless refusals, not wrong answers.

**Site-only cells** (`method/test_accuracy.py`). Run: the four tests. The old limit of 0.7 for one seed is unchanged, and the limit for shared cells now
covers 16 seeds, so no assertion became weaker. But that one seed does not notice the rise from 1 to 4 failing seeds, and neither does a strict
xfail on the worst seed. The count was not measured again. Restoring needs a support that separates these cells with every seed; until then, only the
limit of 0.75 on the mean bounds a further loss.

**The accuracy reference** (`benchmarks/accuracy/reference.csv`) was replaced in e4953c97 after three misses of 0.011 to 0.014, against a
tolerance of 0.01. [One is a real loss and one was not traced](accuracy-benchmark.md#figures-of-release-050). Each replacement permits another such loss. Restoring
needs the file of that commit's parent, and either the lost recall or three targets that are reported as missed. The rows were not compared.

**Deleted tests.** Only the names of the 20 deleted files were read. The cluster `shard-links` went with the links between shards (e0e9ceb8), and the
tests of guessed scales with the guessing. `SECOND_OUTCOME_SEEDS` in `simulator/test_seeds.py` now excuses one seed instead of three, which is stricter.
The tests of the withdrawal's search went with a protection: a copy of a donor's cells under an undeclared id escapes a withdrawal, which the manual
states as an assumption. Restoring needs the cases of `test_withdrawal_coverage.py` and `test_withdrawal_certainty.py` of 4aa17ec, ported to expect an erasure or a
refusal. Which of them `site/donors/test_copies.py` now covers was not checked.

## Justified by a stated limit

| Check | Limit | What remains unchecked |
|---|---|---|
| `faults/fault_model.py` defers a loss of disks | [A write survives while one confirming copy does](../docs/guarantees.md#the-fault-model) | The rule is wider than the limit: any fault of a server counts as a missing copy, also for 10 s afterwards. The manual states no such period |
| `check_lists_are_complete`, and `list_runs` and `remove_run` in `simulator/cluster/checker.py` | [A list names unknown sites](../docs/replication.md#lists); a stored removal can exit with 3 | Neither checker asks whether a named site lacked a quorum, so naming a healthy one passes. The simulator requires a complete final list; the fault check does not. The removal is stricter: it must hold despite the error |
| `check_sites_send_only_aggregates` accepts floats in `AtlasSummary` | [An atlas's summary](../docs/privacy.md#what-leaves-a-site) has each population's scores | Other messages are checked as before. Shapes cannot show that 64 rows are populations |
| `test_run_below_a_raised_floor_is_refused_before_any_array_leaves_that_site` | The partner's own policy allows the run, and the changelog states the disclosure | Nothing: the partner may send exactly `lineage_header`, and the refusing site no array |
| `note_checkpoint_loss` and `_may_have_lost_records` in `simulator/` | Two copies protect against one loss | An excuse needs damage to both disks, or a crash that left one copy and damage to the other. It then covers every logged record and checkpoint of the site, not only the damaged ones |
| `test_directions_are_accurate_and_unselected_rows_hold_no_data` | Directions take 2 bits since 6635909b, so 5 is exactly half a step. A new test bounds the error for every peak. Run: the file | The cost in accuracy, which only the benchmark shows |
| `test_signed_or_dense_genes_need_a_declaration_under_a_donor_floor`, `test_backup_of_format_1_is_refused_without_a_declaration`, `test_snapshot_without_servers_exports_a_removed_run_only_offline`, `test_withdrawal_in_a_copy_leaves_the_site_unchanged` | The input is ambiguous or the servers are absent, so the default refuses. The manual names each option | With a false declaration, the earlier fault remains. Of the last two, only the names were read |

## As strict as before

| Check | Reason |
|---|---|
| `check_servers_commit_after_both_acknowledgements` skips an `Accept` below a learnt round | The record holds only a run's last commit, so a replay was a false alarm. The server has received a later commit, and `check_each_round_has_one_version` rejects an acknowledgement of another version |
| `test_planted_names_and_values_are_in_no_message_and_no_coordinator_file` | Names and 8-byte values fail at once, and a short form if it recurs with other values and another secret. That holds for a systematic leak; one that depends on the secret or on timing can now pass, at the gain of no chance failures in about 1% of runs |
| `check_cells` in `method/test_cells.py` | The reference follows a new choice of candidates, so the old assertion has no direct counterpart. The tolerances of 0.002 and 0.005 are below the unchanged limit of 0.01 on the loss, and `test_cells_lose_little_by_few_candidates_and_an_estimated_length` bounds the loss against the whole pool. That the choice itself [costs recall](speed-candidates.md#a-loss-that-the-release-check-found) shows only in the benchmark. Run: the file |
| `test_no_row_describes_one_donor`, `test_clone_of_one_donor_is_not_recovered` | **Restored** to count every cell. Run: all 3,200 cells contribute in both, so the mask had excused nothing. `test_server_cannot_read_releases` still seeks label names in the release's traffic and the run's rounds only, because other tests' filters name labels |
| `test_cancellation_holds_and_shows_while_sites_are_down` | The wait did hide a stall in 0.5.0. The test now cancels and reads the status before it waits |
| `faults/test_short_experiment.py` and the doctored records | The live experiment is still checked against every promise, and the doctored records test only the checker; they were not read. The window of a held message ends, while the message is still held, when the target has stopped or the fault has ended, and the assertion is new. It shows only that the fault overlaps that window. The end time before the failed run was not read |
