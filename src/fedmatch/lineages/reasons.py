"""Why a cell is unmatched: the values of a stored result's `cell_reason`. Append only."""

REASON_NAMES = ("matched", "no_counterpart", "missing_lineage", "unclear_lineage", "lineage_conflict", "filtered")
MATCHED, NO_COUNTERPART, MISSING_LINEAGE, UNCLEAR_LINEAGE, LINEAGE_CONFLICT, FILTERED = range(len(REASON_NAMES))
