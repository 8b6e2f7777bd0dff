# The reports and the dashboard misled in five places

**Found by** an independent test of the pages.

**Symptom.** The caption of an atlas's agreement gave 58.9% where the table had 84.3%. The dashboard showed a paused atlas's
run as succeeded. The report of `match` advised an option of another command. Labels that the label map drops counted as
withheld by the floors. The composition did not say that local cells are missing from it.

**Cause.** The captions omitted the weights and the cause, and the dashboard read only runs, which succeed before their
labels are released.

**Fix.** The captions say what is computed. The composition has rows for the unlabelled and the dropped share, and names the
local cells beside it; their number stays at the site. The dashboard also reads the researcher's atlases, and warns before it
cancels one of their runs or repeats a run's name. Long labels wrap in the atlas's tables.

**Tests.** The last two tests of each of `tests/atlas/test_report.py`, `tests/report/test_report_page.py` and
`tests/report/test_dashboard.py`.

**Cost.** An open dashboard reads the atlases every 3 s. `AtlasReport.withheld` no longer counts dropped labels;
`dropped_shares` has them.
