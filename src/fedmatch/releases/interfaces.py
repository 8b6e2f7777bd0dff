"""What a kind of release implements, and what the sending and the receiving site provide to it."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.floors import PooledFeatures
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.releases.gene_quality import MIN_CHECKED_VERSION, USABLE, GeneQuality
from fedmatch.releases.selection import NO_SELECTION, FeatureSelection

_Result = TypeVar("_Result")

REFUSAL_CAUSES = (
    "it is absent, it describes donors, too few neighbouring cells and donors share the values, "
    "or it has been edited since a run used the same filter and needs a new name"
)


def describe_refusal(column: str) -> str:
    """Return the only reason given for refusing `column` or a filter on it. Naming the cause would reveal data."""
    return f"column {column!r} cannot be used: {REFUSAL_CAUSES}"


class ReleaseError(InputError):
    """The release cannot be provided. The message leaves the site, so it holds no path and no value of a cell."""


class Permissions(Protocol):
    """The site's rules for the run's dataset. Each method raises `PolicyError` if they forbid its argument."""

    def check_column(self, column: str) -> None: ...
    def check_gene(self, gene: str) -> None: ...
    def select_allowed_names(self, key: str, names: Sequence[str]) -> tuple[str, ...]:
        """Return those of `names` that the list `key` allows. It is forbidden if there are none."""


class LabelledColumn(NamedTuple):
    """An annotation column and the labels of it that may leave. Arrays hold indices into `values`."""

    values: tuple[str, ...]
    """Sorted. Only values that meet the floors; the index `len(values)` stands for all others and for missing ones."""
    cell_codes: Array
    """[cell], in stored order. It never leaves."""
    metacell_codes: Array
    """int32[shared meta-cell]; -1 if no label meets the floors."""
    is_selectable: Array
    """bool[value]: a filter may name it, because it is a meta-cell's label or no donor has too large a share of it."""


class Sender(Protocol):
    """A dataset's source, which is read only if a call needs it."""

    def label_column(self, column: str) -> LabelledColumn: ...
    def pool_genes(self, genes: Sequence[str]) -> PooledFeatures:
        """The values are the pooled means that a link to each gene would read."""

    def map_pooled_features(self, function: Callable[[PooledFeatures], _Result], names: Sequence[str]) -> list[_Result]:
        """Return `function` of each gene or marker. It runs on several threads, and only its results are kept."""

    def summarize_features(
        self, key: str, summarize: Callable[[PooledFeatures], bytes], names: Sequence[str]
    ) -> list[bytes]:
        """Like `map_pooled_features`, but cached under `key` until the dataset is removed or loses a donor."""


class ReceivedRelease(NamedTuple):
    request: ReleaseRequest
    read_content: Callable[[], ReleaseContent]


class CellChunk(Protocol):
    """Exported cells of the receiver's result, in the order of the dataset, which keeps similar cells together."""

    @property
    def rows(self) -> Array:
        """The cells' rows in the export."""

    @property
    def pairs(self) -> Array: ...
    @property
    def scores(self) -> Array: ...
    @property
    def metacells(self) -> Array: ...
    @property
    def embedding(self) -> Array: ...
    def select_cells(self, selection: Array) -> "CellChunk":
        """`selection` is a mask or ascending indices."""


class ReceiverCells(Protocol):
    """All exported cells of the receiver's result."""

    row_count: int

    @property
    def neighbors(self) -> Array:
        """int32[meta-cell, rank]"""

    @property
    def pair_counts(self) -> Array:
        """The number of cells of each pair."""

    def iterate_chunks(self) -> Iterator[CellChunk]: ...
    def map_chunks(self, function: Callable[[CellChunk], _Result]) -> Iterator[_Result]:
        """Yield the result for each chunk in order. `function` runs on several threads."""


class LabelField(NamedTuple):
    names: tuple[str, ...]
    read_codes: Callable[[CellChunk], Array]
    """Returns an index into `names` for each cell, or -1."""
    compute_scores: Callable[[CellChunk], Array]
    is_version_1: bool = False
    """The release is exported as it was by version 1, without fields of its own."""


class Imputer(NamedTuple):
    """At most about 100 columns of the imputed values, so that those of a block of cells fit into memory."""

    names: Sequence[str]
    impute: Callable[[Array, Array], Array]
    """Maps the pairs and the embedding of any cells to float32[cell, name]. One thread calls it."""


@dataclass
class ReleasedFields:
    """What received releases add to an export."""

    selection: FeatureSelection = NO_SELECTION
    """What the export asks for."""
    labels: dict[str, LabelField] = field(default_factory=dict)
    """The label fields by the sender's column, newest first."""
    imputers: list[Imputer] = field(default_factory=list)
    gene_qualities: dict[str, GeneQuality] = field(default_factory=dict)
    """The qualities by the name of the imputed column."""
    profile_qualities: dict[str, GeneQuality] = field(default_factory=dict)
    """The qualities by the name of each gene or marker with a profile, whether it is selected or not."""
    missing_set_members: dict[str, list[str]] = field(default_factory=dict)
    """By the column of each gene set, its genes without a profile."""
    unchecked_names: list[str] = field(default_factory=list)
    """The imputed columns that are usable by a content version whose flags missed distorted populations."""

    def add_quality(self, name: str, quality: GeneQuality, content_version: int) -> None:
        self.gene_qualities[name] = quality
        if quality.status == USABLE and content_version < MIN_CHECKED_VERSION:
            self.unchecked_names.append(name)


class Kind(Protocol):
    """A module that implements one kind of release."""

    POLICY_KEYS: tuple[str, ...]
    """The keys of policy.toml that it reads besides the parties and the floors. The first one forbids by default."""
    IS_ORDERED: bool
    """Whether an export depends on which release of this kind is the newest."""

    @property
    def Request(self) -> type[msgspec.Struct]:
        """The values that it accepts for `sender`, `names` and any later field of a `ReleaseRequest`."""

    def get_column(self, request: ReleaseRequest) -> str | None:
        """Return the annotation column that the release reads, if any."""

    def authorize_release(
        self, request: ReleaseRequest, permissions: Permissions, dataset: PreparedDataset
    ) -> ReleaseRequest:
        """Return the request for `compute_release`, which names all that may leave, or raise `PolicyError`."""

    def is_large(self, request: ReleaseRequest) -> bool:
        """Return whether the computation should give way to smaller ones of its kind."""

    def compute_release(
        self, request: ReleaseRequest, sender: Sender, dataset: PreparedDataset, result: Arrays
    ) -> ReleaseContent:
        """Return the content for the sender's stored `result`, or raise `ReleaseError`."""

    def is_valid_content(self, request: ReleaseRequest, content: ReleaseContent, pair_count: int) -> bool:
        """Return whether `content` has exactly the requested form. Both the sender and the receiver check it."""

    def apply_releases(self, releases: Sequence[ReceivedRelease], cells: ReceiverCells, fields: ReleasedFields) -> None:
        """Add the `releases` of this kind, which are ordered newest first, to `fields`."""
