"""Reads the annotations of the cells that a site used in a run, for its report."""

from collections.abc import Callable, Iterable
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import TYPE_CHECKING

from fedmatch.errors import PolicyError
from fedmatch.results.stored import StoredResult
from fedmatch.site.governance.policy import Policy, load_policy
from fedmatch.site.storage.catalog import Registration, find_run_registration, list_all_registrations
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.layout import SiteLayout, load_readable_layout
from fedmatch.site.storage.results import load_stored_result

if TYPE_CHECKING:
    import pandas as pd

_MAX_TESTED_VALUE_COUNT = 100_000


def find_result_registration(layout: SiteLayout, result: StoredResult) -> Registration:
    """Return the registration whose cells the run of `result` used at this site."""
    try:
        policy = load_policy(layout.policy_path)
    except PolicyError:
        policy = Policy()
    versions = list_all_registrations(layout)
    return find_run_registration(versions, result.record.request, result.dataset.side, policy.is_published)


def read_annotations(
    directory: Path,
    run_id: str,
    select_columns: Callable[[Iterable[str]], Iterable[str]],
    is_relevant: Callable[["pd.Series"], bool] | None = None,
) -> dict[str, "pd.Series"]:
    """Return the selected columns, for the rows of the run's export.

    With `is_relevant`, omit the columns that it rejects, and those with very many values.
    """
    import pandas as pd

    from fedmatch.datasets.store.columns import MAX_VALUE_COUNT, TooManyValuesError

    layout, result, columns = load_readable_layout(directory), load_stored_result(directory, run_id), {}
    with open_version_cells(layout, find_result_registration(layout, result)) as cells:
        for name in select_columns(cells.column_names):
            with suppress(TooManyValuesError) if is_relevant else nullcontext():
                values = cells.read_column(name, _MAX_TESTED_VALUE_COUNT if is_relevant else MAX_VALUE_COUNT)
                column = pd.Series(values, name=name, copy=False)
                if is_relevant is None or is_relevant(column):
                    columns[name] = column
    return columns
