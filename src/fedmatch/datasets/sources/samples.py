"""Sources of several files, with annotations from their names or from a sample sheet."""

import os
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from fedmatch.datasets.sources.base import Sample
from fedmatch.delimited import read_records
from fedmatch.errors import InputError
from fedmatch.storage.paths import make_absolute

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


class _Row(NamedTuple):
    line_number: int
    name: str
    path: Path
    annotations: dict[str, str]


def _read_rows(sheet_path: Path) -> Iterator[_Row]:
    for line_number, record in read_records(sheet_path, (_FILE_COLUMN,)):
        name = record.pop(next(key for key in record if key.lower() == _FILE_COLUMN)).replace("\\", "/")
        yield _Row(line_number, name, make_absolute(sheet_path.parent / name), record)


def _match_paths(row: _Row, paths: Sequence[Path], is_repeated: bool) -> list[Path]:
    """A row that denotes an existing file describes no other file of that name, such as another batch's."""
    if row.path in paths or not paths:
        return [row.path]
    matches = [path for path in paths if path.as_posix().endswith(f"/{row.name}")]
    return [path for path in matches if is_repeated or not row.path.exists() or path.resolve() == row.path.resolve()]


def _read_sample_sheet(sheet_path: Path, paths: Sequence[Path], is_repeated: bool) -> dict[Path, dict[str, str]]:
    """Return the annotations of the listed `paths`, or of every file in the sheet if there are no `paths`."""
    rows: dict[Path, dict[str, str]] = {}
    for row in _read_rows(sheet_path):
        location, matches = f"{sheet_path}, line {row.line_number}", _match_paths(row, paths, is_repeated)
        if not row.name:
            raise InputError(f"{location}: the {_FILE_COLUMN} field is empty")
        if len(matches) > 1 or not rows.keys().isdisjoint(matches):
            raise InputError(f"{location}: {row.name!r} is listed twice or denotes several files")
        rows |= dict.fromkeys(matches, row.annotations)
    return rows


def collect_samples(
    paths: Sequence[Path], sheet_path: Path | None = None, name_pattern: str | None = None, *, is_repeated: bool = False
) -> tuple[Path, tuple[Sample, ...]]:
    """Return the absolute path of the source that `paths` form, and its `SourceOptions.samples`.

    `is_repeated` states that an earlier import has already applied the sheet to `paths`.
    """
    if len(paths) == 1 and sheet_path is None and name_pattern is None:
        return make_absolute(paths[0]), ()
    # Symbolic links keep their own names. Sorting makes the dataset independent of the shell's locale.
    paths = sorted(map(make_absolute, paths))
    annotations = _read_sample_sheet(sheet_path, paths, is_repeated) if sheet_path else {path: {} for path in paths}
    if missing := [path for path in paths if path not in annotations]:
        raise InputError(
            f"{sheet_path} has no row for {missing[0]} ({len(missing)} files are missing in all); "
            "its paths are relative to itself"
        )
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
