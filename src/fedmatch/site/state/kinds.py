"""Every kind of file in a site's data and mirror directories. Scrubbing, backup and removal iterate over `KINDS`."""

from pathlib import Path
from typing import Literal, NamedTuple, Protocol

Directory = Literal["data", "mirror", "node"]
_DATA: tuple[Directory, ...] = ("data",)
_BOTH: tuple[Directory, ...] = ("data", "mirror")
_ALL: tuple[Directory, ...] = ("data", "mirror", "node")
CONTENT_VERSION = 3
"""The format version of the checksummed structs of `content.py`."""


class Directories(Protocol):
    @property
    def directory(self) -> Path: ...

    @property
    def data_directory(self) -> Path: ...

    @property
    def mirror_directory(self) -> Path: ...


class StoredKind(NamedTuple):
    name: str
    """The name of the kind's subdirectory in each of `copies`."""
    copies: tuple[Directory, ...]
    """The directories in the order of their writes."""
    owner: Literal["site", "commands"]
    """Who writes it in normal operation. A starting site deletes the temporary files of its own kinds."""
    format_version: int | None
    """None for a marker, whose loss only repeats some work."""
    erasure: Literal["run", "dataset", "atlas", "obsolete", "never"]
    """What a file is deleted with. The name of a run's file starts with the run id."""
    is_scrubbed: bool = False
    """Whether `list_stores` has it. Datasets and cells have monitors of their own, and the rest is recomputed."""
    pattern: str = "[0-9a-f]*"
    """The glob pattern of its files. It must not match temporary ones, which start with a dot."""
    description: str = ""
    """A plural noun for messages, if `name` is none."""

    def get_roots(self, layout: Directories) -> tuple[Path, ...]:
        attributes = {"data": "data_directory", "mirror": "mirror_directory", "node": "directory"}
        return tuple(getattr(layout, attributes[copy]) / self.name for copy in self.copies)

    def get_lock_path(self, layout: Directories) -> Path:
        """Return the lock file of the kind's store. Every write of a scrubbed kind holds it."""
        return layout.directory / f"{self.name}.lock"


TOMBSTONES = StoredKind("tombstones", _BOTH, "commands", 1, "never", True)
"""This kind has a subdirectory for each type, whose first copy is directly in the node directory."""
SECRETS = StoredKind("secrets", _ALL, "commands", CONTENT_VERSION, "never", True, "site")
"""The third copy lets the site prepare its datasets again after the loss of both disks."""
CATALOG = StoredKind("catalog", ("node", "mirror"), "commands", 5, "dataset", True, "[!.]*.json")
COLUMNS = StoredKind("columns", _ALL, "site", CONTENT_VERSION, "dataset", True, "[0-9a-f]*/[dm]*")
"""For each dataset digest, `donors`, the `masks-*` of its filters and the `digest-*` of its atlases' columns."""
RECORDS = StoredKind("records", ("mirror",), "site", CONTENT_VERSION, "never", True, description="run records")
"""The ledger has the other copy."""
AUDIT = StoredKind("audit", _BOTH, "site", 1, "never", True, "*.jsonl", "audit segments")
ATLASES = StoredKind("atlases", _BOTH, "site", CONTENT_VERSION, "atlas", True, "[0-9a-z]*")
ALIGNMENTS = StoredKind("alignments", _ALL, "site", CONTENT_VERSION, "atlas", True, "[0-9a-z]*")
"""The third copy survives the loss of both disks. After an update or a withdrawal, no node could compute it again."""
RELEASES = StoredKind("releases", _BOTH, "site", CONTENT_VERSION, "run", True, "[0-9a-f]*/[0-9a-f]*")
RESULTS = StoredKind("results", _BOTH, "site", CONTENT_VERSION, "run", True)
SELECTIONS = StoredKind("selections", _ALL, "site", CONTENT_VERSION, "run", True)
"""The meta-cell mask of each filtered run. The third copy permits a replay after the loss of both disks."""
DATASETS = StoredKind("datasets", _BOTH, "commands", 3, "dataset")
CELLS = StoredKind("cells", _BOTH, "commands", 1, "dataset", pattern="*/[0-9a-f]*")
LOG = StoredKind("log", _BOTH, "site", 1, "obsolete", pattern="[0-9]*.wal")
"""The removal of a run, and a withdrawal, overwrite its checkpoints in there."""
CHECKPOINTS = StoredKind("checkpoints", _BOTH, "site", CONTENT_VERSION, "run")
"""Only a final one is in the mirror."""
ADMISSION_MARKS = StoredKind("admitted-runs", _BOTH, "site", None, "run")
REPLAY_REQUESTS = StoredKind("replay-requests", _DATA, "commands", None, "obsolete")
FAILED_PREPARATIONS = StoredKind("failed-preparations", _DATA, "site", None, "obsolete")
COMPLETED_SEARCHES = StoredKind("completed-searches", _DATA, "site", None, "obsolete")
VERIFIED_SOURCES = StoredKind("verified-sources", _DATA, "commands", None, "obsolete")
UNVERIFIED_SOURCES = StoredKind("unverified-sources", _DATA, "commands", None, "obsolete")

KINDS = tuple(value for value in globals().values() if isinstance(value, StoredKind))
"""The least replaceable first."""
RUN_KINDS = tuple(kind for kind in KINDS if kind.erasure == "run")
