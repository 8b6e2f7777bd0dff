"""Passes the export gate without an export, for sites that have no cells."""

from fedmatch.site.governance.export_gate import ExportGate


def check_result_is_current(layout, run_id, *, is_offline=False):
    ExportGate(layout, is_offline=is_offline).check_run(run_id)
