"""The form in which a path from the command line is stored."""

from pathlib import Path


def make_absolute(path: Path) -> Path:
    """Return a path that does not pass through the working directory to leave it again, so that may be renamed.

    Only the part up to the last `..` is resolved. Later symbolic links keep their names, and may get other targets.
    """
    parts = path.absolute().parts
    length = max((index for index, part in enumerate(parts, 1) if part == ".."), default=1)
    return Path(*parts[:length]).resolve().joinpath(*parts[length:])
