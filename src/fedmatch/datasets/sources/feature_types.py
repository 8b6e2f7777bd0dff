"""Which features of one matrix are genes, antibodies or neither: by their declared types, or else by their names."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.cell_file import Column, list_names
from fedmatch.datasets.sources.vocabulary import find_control_reason, is_annotation_among_genes
from fedmatch.delimited import MISSING_VALUES
from fedmatch.errors import InputError
from fedmatch.links.channels import MIN_FAMILY_SIZE, find_marker, is_antibody_only
from fedmatch.links.table import (
    find_homologous_pair,
    get_marker,
    index_genes,
    is_gene_symbol,
    normalize_gene_name,
    normalize_marker_name,
)
from fedmatch.links.tags import has_antibody_tag, is_isotype_control
from fedmatch.protocol.spec import Side

GENE_TYPE, ANTIBODY_TYPE = "Gene Expression", "Antibody Capture"
OTHER_TYPES = _PEAK_TYPE, _HASHTAG_TYPE = "Peaks", "Multiplexing Capture"
_TENX_TYPES = frozenset({GENE_TYPE, ANTIBODY_TYPE, "Protein Expression"})
_SIDES: dict[str, Side] = {
    **dict.fromkeys(("gene expression", "gex", "rna", "mrna", "gene"), "rna"),
    **dict.fromkeys(("antibody capture", "adt", "protein expression", "protein", "prot", "antibody", "ab"), "protein"),
}
TYPE_HEADER = re.compile(r"feature[\W_]?types?(-\d+)?|modality", re.IGNORECASE)
_SAMPLE_NAME = re.compile(r"(donor|patient|subject|sample)", re.IGNORECASE)
_MIN_HASHTAG_SHARE, _MIN_SINGLET_SHARE, _MIN_SAMPLE_SHARE = 0.75, 0.7, 0.02
"""Of a singlet's counts of unknown antibodies in its hashtag; of all cells in the singlets; and in one sample."""
_PEAK_NAME = re.compile(r"(chr\w+|[A-Z]{2}\d{6}\.\d|\d\d?|[XY]|MT)[-:_.]\d+[-_.]\d+")


def get_feature_side(feature_type: str) -> Side | None:
    return _SIDES.get(feature_type.lower())


def is_type_column(name: str, values: Collection[str]) -> bool:
    """Whether the feature annotation `name`, with the distinct `values`, declares feature types."""
    sides = {_SIDES[value] for value in _SIDES.keys() & map(str.lower, values)}
    return len(sides) == 2 or not _TENX_TYPES.isdisjoint(values) or bool(sides and TYPE_HEADER.fullmatch(name))


def merge_types(columns: Sequence[Sequence[str]], feature_count: int) -> list[str]:
    """Return each feature's first type in `columns`. A concatenation can leave one column for each sample."""
    rows = zip(*columns, [""] * feature_count, strict=True)
    return [next((value for value in row if value not in MISSING_VALUES), "") for row in rows]


def correct_type(feature_type: str, *names: str) -> str:
    """Cell Ranger counts hashtags as antibodies. Their `names`, a name and an id, are a product's or a sample's."""
    is_hashtag = feature_type == ANTIBODY_TYPE and any(
        (_SAMPLE_NAME.match(name) or find_control_reason(name) == "sample barcode") and not find_marker(name)
        for name in names
    )
    return _HASHTAG_TYPE if is_hashtag else feature_type


def complete_feature_types(columns: Sequence[Column], are_genes: Callable[[Sequence[Column]], bool]) -> list[Column]:
    """Return `columns` with types for peaks, and for features that an outer join left without one.

    Beside antibodies, a name that a gene and an antibody share, such as CD19, can remain without a type.
    """
    sides = {get_feature_side(column.feature_type) for column in columns} - {None}
    antibodies = [column.name for column in columns if get_feature_side(column.feature_type) == "protein"]
    markers, are_tagged = set(map(find_marker, antibodies)), all(map(has_antibody_tag, antibodies))
    has_genes = "rna" in sides or (sides and are_genes([item for item in columns if not item.feature_type]))

    def infer_type(name: str) -> str:
        if _PEAK_NAME.fullmatch(name):
            return _PEAK_TYPE
        if not sides or is_annotation_among_genes(name, is_table=False):
            return ""
        if has_antibody_tag(name) or not has_genes:
            return ANTIBODY_TYPE
        if are_tagged:
            return GENE_TYPE
        if is_antibody_only(name):
            return ANTIBODY_TYPE
        marker = find_marker(name) if is_gene_symbol(name) else None
        return "" if marker and marker.name.upper() == name.upper() and marker not in markers else GENE_TYPE

    return [
        item._replace(feature_type=value) if not item.feature_type and (value := infer_type(item.name)) else item
        for item in columns
    ]


def compare_spellings(names: Iterable[str]) -> list[bool]:
    """For each marker in `names` whose spelling tells, return whether it is its gene's: MS4A1 rather than CD20."""
    symbols = index_genes("human").keys() | index_genes("mouse").keys()
    return [
        normalize_gene_name(name) in symbols
        for name in names
        if (marker := get_marker(name))
        and (normalize_marker_name(name) != normalize_marker_name(marker.name) or marker.name not in symbols)
    ]


def find_genes_among_antibodies(names: Mapping[int, str]) -> list[int]:
    """Return the gene symbols among the untyped `names` of a panel, if it names its antibodies in another way.

    Real panels mix both spellings, but they neither tag only some antibodies nor have both CD20 and MS4A1.
    """
    antibodies = {name for name in names.values() if has_antibody_tag(name) or not is_gene_symbol(name)}
    symbols = {index: name for index, name in names.items() if name not in antibodies}
    has_tags = any(map(has_antibody_tag, antibodies)) and sum(compare_spellings(symbols.values())) >= MIN_FAMILY_SIZE
    repeated_markers = set(map(get_marker, antibodies)).intersection(map(get_marker, symbols.values())) - {None}
    return list(symbols) if has_tags or len(repeated_markers) > 1 else []


def check_genes(names: Sequence[str]) -> None:
    """Raise InputError if the features `names` of the RNA side include antibodies, or the genes of two species."""
    if len(antibodies := list(filter(is_antibody_only, names))) >= MIN_FAMILY_SIZE:
        raise InputError(
            f"its genes include the antibodies {list_names(antibodies)}, so a name such as CD4 can be either. Check "
            f"that it is the RNA file, and set var['feature_types'] to {GENE_TYPE!r} or {ANTIBODY_TYPE!r}, or pass "
            "--drop-feature for every antibody, or --keep-feature if these are genes"
        )
    if pair := find_homologous_pair(names):
        raise InputError(
            f"it has human and mouse genes, such as {pair[0]!r} and {pair[1]!r}; pass --drop-feature for the species "
            "that is not to be matched, as in 'mm10*'"
        )


def _names_antibody(name: str) -> bool:
    return bool(find_marker(name) or is_gene_symbol(name) or is_isotype_control(name))


def find_named_hashtags(names: Mapping[int, str], sample_columns: Callable[[list[int]], Array]) -> list[int]:
    """Return those antibody `names` of no known protein of which nearly every cell has exactly one."""
    indices = [index for index, name in names.items() if not (_names_antibody(name) or re.match(r"CD\d", name))]
    if len(indices) < 2 or not any(map(find_marker, names.values())):
        return []
    values = np.maximum(np.nan_to_num(sample_columns(indices)), 0)
    shares = np.mean(values > _MIN_HASHTAG_SHARE * values.sum(axis=1, keepdims=True), axis=0)
    tags = [index for index, share in zip(indices, shares, strict=True) if share >= _MIN_SAMPLE_SHARE]
    return tags if len(tags) > 1 and shares.sum() >= _MIN_SINGLET_SHARE else []


def find_sample_tags(names: Sequence[str]) -> list[str]:
    """Return those antibody `names` that form a numbered series of no protein, as hashtags named P1 and P2 do."""
    stems = {
        name: match[1]
        for name in names
        if (match := re.fullmatch(r"(?!CD\d)([A-Za-z]+)[\W_]?\d+", name)) and not _names_antibody(name)
    }
    counts = Counter(stems.values())
    return [name for name, stem in stems.items() if counts[stem] > 1] if any(map(find_marker, names)) else []
