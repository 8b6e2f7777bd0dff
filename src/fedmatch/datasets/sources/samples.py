"""Sources of several files, with annotations from their names or from a sample sheet."""

import os
import re
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from fedmatch.datasets.sources.base import Sample
from fedmatch.delimited import MISSING_VALUES, read_records
from fedmatch.errors import InputError

SAMPLE_COLUMN = "sample"
_FILE_COLUMN = "file"
_EXTENSION = re.compile(r"\.[A-Za-z][A-Za-z\d]*(\.gz)?$")


def _name_samples(paths: Sequence[Path]) -> list[str]:
    """Return the parts in which `paths` differ: s1 and s2 for s1/outs/matrix.h5 and s2/outs/matrix.h5."""
    parts = [list(path.parts) for path in paths]
    while len(paths) > 1 and all(len(part) > 1 for part in parts) and len({part[-1] for part in parts}) == 1:
        parts = [part[:-1] for part in parts]
    names = ["_".join(part) for part in parts]
    stems = [_EXTENSION.sub("", name) for name in names]
    return stems if len(set(stems)) == len(stems) else names


def _parse_file_name(pattern: str, path: Path) -> dict[str, str]:
    pieces = re.split(r"\{([^\W\d]\w*)\}", pattern)
    fields = pieces[1::2]
    if not fields or len(set(fields)) < len(fields):
        raise InputError(
            f"--name-pattern must name distinct columns in braces, as in '{{donor}}_*.csv'; got {pattern!r}"
        )
    shortest, longest = (
        re.fullmatch(
            "(?:.*/)?"
            + f"([^/]+{mode})".join(re.escape(piece).replace(r"\*", f"[^/]*{mode}") for piece in pieces[::2]),
            path.as_posix(),
        )
        for mode in ("?", "")
    )
    if shortest is None or longest is None:
        raise InputError(f"{path} does not match --name-pattern {pattern!r}")
    # The boundaries of every other match lie between those of the lazy and the greedy one.
    for group, field in enumerate(fields, 1):
        if shortest.span(group) != longest.span(group):
            raise InputError(
                f"--name-pattern {pattern!r} is ambiguous for {path}: {field} can be {shortest[group]!r} or "
                f"{longest[group]!r}; spell out more of the name in the pattern, or list the values with --samples"
            )
    return dict(zip(fields, shortest.groups(), strict=True))


def _read_sample_sheet(sheet_path: Path, paths: Sequence[Path]) -> dict[Path, dict[str, str]]:
    """Return the annotations of the listed `paths`, or of every file in the sheet if there are no `paths`."""
    rows: dict[Path, dict[str, str]] = {}
    for line_number, record in read_records(sheet_path, (_FILE_COLUMN,)):
        name = record.pop(next(key for key in record if key.lower() == _FILE_COLUMN)).replace("\\", "/")
        if name in MISSING_VALUES:
            raise InputError(f"{sheet_path}, line {line_number}: the {_FILE_COLUMN} field is empty")
        listed = Path(os.path.abspath(sheet_path.parent / name))  # noqa: PTH100
        matches = [path for path in paths if path.as_posix().endswith(f"/{name}")]
        if listed in paths or not paths:
            matches = [listed]
        if len(matches) > 1 or not rows.keys().isdisjoint(matches):
            raise InputError(f"{sheet_path}, line {line_number}: {name!r} is listed twice or denotes several files")
        for path in matches:
            rows[path] = {key: "" if value in MISSING_VALUES else value for key, value in record.items()}
    return rows


def read_sheet_column(sheet_path: Path, paths: Sequence[Path], column: str) -> tuple[dict[Path, str], set[str]]:
    """Return the value in `column` of each of `paths` that the sheet lists, and the values of all its rows."""
    if not sheet_path.is_file():  # Reading a pipe again would block.
        raise InputError(f"the sample sheet {sheet_path} is missing or not a regular file")
    values = {path: row[column] for path, row in _read_sample_sheet(sheet_path, paths).items() if column in row}
    return values, {record.get(column, "") for _, record in read_records(sheet_path, (_FILE_COLUMN,))}


def collect_samples(
    paths: Sequence[Path], sheet_path: Path | None = None, name_pattern: str | None = None
) -> tuple[Path, tuple[Sample, ...]]:
    """Return the absolute path of the source that `paths` form, and its `SourceOptions.samples`."""
    if len(paths) == 1 and sheet_path is None and name_pattern is None:
        return paths[0].absolute(), ()
    # Symbolic links keep their own names. Sorting makes the dataset independent of the shell's locale.
    paths = sorted(Path(os.path.abspath(path)) for path in paths)  # noqa: PTH100
    annotations = _read_sample_sheet(sheet_path, paths) if sheet_path else {path: {} for path in paths}
    if missing := [path for path in paths if path not in annotations]:
        raise InputError(f"{sheet_path} has no row for {missing[0]} ({len(missing)} files are missing in all)")
    paths = paths or sorted(annotations)
    if not paths:
        raise InputError("no file was given; pass FILE, or --samples with a sheet that lists the files")
    if repeated := [path for path, count in Counter(path.resolve() for path in paths).items() if count > 1]:
        raise InputError(f"{repeated[0]} was given twice")
    directory = Path(os.path.commonpath([path.parent for path in paths]))
    relative_paths = [path.relative_to(directory) for path in paths]
    return directory, tuple(
        Sample(str(relative), name, (_parse_file_name(name_pattern, path) if name_pattern else {}) | annotations[path])
        for path, relative, name in zip(paths, relative_paths, _name_samples(relative_paths), strict=True)
    )
