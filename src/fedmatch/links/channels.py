"""Identification of the marker in a channel name.

A name identifies a marker only if all of it is accounted for: by the marker's names, tags, a clone, a description, or
an affix that the panel shares. Any other text may denote another protein, so the channel stays unidentified.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from functools import cache, lru_cache
from typing import NamedTuple

from fedmatch.links.table import (
    Marker,
    get_marker,
    index_genes,
    is_gene_symbol,
    join_words,
    load_markers,
    normalize_letters,
)
from fedmatch.links.tags import has_metal, is_isotype_control, normalize_cadmium, remove_tags

MIN_FAMILY_SIZE = 3
"""The number of different markers that must share an affix for it to be a naming convention."""

_FIELD_SEPARATOR = re.compile(r"\s+-+\s+|_-_|\.{3}|::|[|()\[\]<>;]")
_WORD = re.compile(r"([^A-Z0-9]*)([A-Z0-9]+)")
_CD_NAME = re.compile(r"CD\d+[A-Z]{0,2}\d?")
# A state of the protein that RNA does not show, or no binding at all.
_STATE = re.compile(
    r"PHOSPHO\w*|PHOS|CLEAVED\w*|ACTIVE|ACETYL|P[STY]\d+|P?(SER|THR|TYR)\d*|CONTROL|CTRL|FMO|"
    # Reagents that are named after the ligand of the receptor which they detect.
    r"(TETRA|DEXTRA|PENTA|MULTI)MER|PBS57|CAR"
)
_SITE = re.compile(r"[STY]\d{2,4}")
# Directly beside a name, these words make it the name of another protein.
_RELATIVE = re.compile(r"RECEPTOR|LIGAND|LIKE|BINDING|BP\d?|[RL][ABG]?\d?|P|PRO|I{2,3}|IV")
# Before another name, Er and Pr are erbium and praseodymium, however their mass is written, and no hormone receptors.
_ELEMENT_HOMONYM = re.compile(r"^[\W\d_]*[EP]r[\W\d_]+(?=[A-Za-z])")
_MAX_NAME_WORD_COUNT = 8
_ABSEQ_NAME = re.compile(r"([^|]+)[-_.]A[HM][SM]\d{4}[-_.]pAbO")


class _Word(NamedTuple):
    separator: str
    text: str


class Channel(NamedTuple):
    marker: Marker | None
    core: str
    """The normalised name without `affix`."""
    affix: str
    """The words around the core that this name shares with others of its panel, such as "* Z" for CD3_z."""


def _split_words(name: str) -> list[_Word]:
    return [_Word(*match) for match in _WORD.findall(normalize_letters(name))]


def _join(words: Sequence[_Word]) -> str:
    return join_words(word.text for word in words)


def _match_marker(words: Sequence[_Word]) -> tuple[Marker | None, int]:
    """Return the marker with the longest name at the start of `words`, and the number of words in that name."""
    for word_count in range(min(len(words), _MAX_NAME_WORD_COUNT), 0, -1):
        if marker := load_markers().get(_join(words[:word_count])):
            return marker, word_count
    return None, 0


def _share_genes(first: Marker, second: Marker) -> bool:
    return not {*first.genes, *first.mouse_genes}.isdisjoint({*second.genes, *second.mouse_genes})


@cache
def _get_family_names() -> frozenset[str]:
    """Return the names that a number turns into another protein's, such as KERATIN and ARGINASE."""
    return frozenset(match[1] for name in load_markers() if (match := re.fullmatch(r"(.*[A-Z])\d+", name)))


def _is_relative(name: str, following: _Word) -> bool:
    """Whether the marker `name` and the word `following` it may denote a paralog, a receptor or a second marker."""
    is_family_member = name in _get_family_names() and re.fullmatch(r"\d\d?([A-Z]\d?)?", following.text) is not None
    return (
        "/" in following.separator
        or (is_family_member and not _CD_NAME.fullmatch(name) and "__" not in following.separator)
        or _RELATIVE.fullmatch(following.text) is not None
    )


def _is_clone(name: str, words: Sequence[_Word]) -> bool:
    """Whether `words`, which follow the marker `name`, are a clone, a lot, a wavelength or a replicate number."""
    text = "".join(word.text for word in words)
    if _is_relative(name, words[0]) or any(_CD_NAME.fullmatch(word.text) for word in words):
        return False
    if text.isdigit():
        return name[-1].isdigit() or bool(_CD_NAME.fullmatch(name)) or len(text) > 2 or words[0].separator[0] in "_."
    if _CD_NAME.fullmatch(name):
        other_marker, _ = _match_marker(words)
        return re.search(r"\d", text) is not None and (other_marker is None or other_marker.name == "PGP9.5")
    is_separate = words[0].separator[0] in "_:" and not _SITE.fullmatch(words[0].text)
    return is_separate and len(text) > 2 and re.search(r"\d", text) is not None and not _match_marker(words)[0]


def _parse_field(words: Sequence[_Word]) -> Marker | None:
    """Return the marker if `words` are one or more of its names, optionally followed by a clone."""
    marker, word_count = _match_marker(words)
    if marker is None or word_count == len(words):
        return marker
    second_marker = _parse_field(words[word_count:])
    if second_marker and _share_genes(marker, second_marker):
        return marker
    return marker if _is_clone(_join(words[:word_count]), words[word_count:]) else None


def names_state(name: str) -> bool:
    """Whether `name` denotes a modified protein or a control antibody."""
    return is_isotype_control(name) or any(_STATE.fullmatch(word.text) for word in _split_words(name))


def is_antibody_only(name: str) -> bool:
    """Whether `name` is an isotype control, or a marker's CD number that is no gene's symbol, as CD45RA and CD56."""
    if not re.match(r"CD\d", name):
        return "isotype" in name.lower()
    name = re.sub(r"[-.]\d$", "", name)  # The suffix of a duplicate.
    return get_marker(name) is not None and not is_gene_symbol(name) and name.upper() not in index_genes("human")


def _find_abseq_marker(name: str) -> Marker | None:
    """Return the marker of BD's TARGET:CLONE|GENE after R replaced the "|" by a separator that both may contain."""
    for separator in reversed(list(re.finditer(r"[-_.]", name))):
        target, gene = name[: separator.start()], name[separator.end() :]
        if (is_gene_symbol(gene) or get_marker(gene)) and (marker := find_marker(f"{target}|{gene}")):
            return marker
    return None


def names_variant(name: str) -> bool:
    """Whether `name` is a known marker's with one word for a modification or a relative: "EGFR_pY1068", "GM-CSF Ra"."""
    words = _split_words(remove_tags(name))
    if len(words) < 2:
        return False
    if _STATE.fullmatch(words[0].text):
        return _join(words[1:]) in load_markers()
    stem = _join(words[:-1])
    return stem in load_markers() and bool(_STATE.fullmatch(words[-1].text) or _is_relative(stem, words[-1]))


@lru_cache(maxsize=2**12)
def find_marker(name: str) -> Marker | None:
    """Return the marker of the channel `name`; None for unknown markers, controls and mixtures of markers."""
    if marker := get_marker(name):
        return marker
    if names_state(name):
        return None
    if (match := _ABSEQ_NAME.fullmatch(name)) and (marker := _find_abseq_marker(match[1])):
        return marker
    text = _ELEMENT_HOMONYM.sub("", remove_tags(name))
    fields = [words for field in _FIELD_SEPARATOR.split(text) if (words := _split_words(field))]
    if "::" in name:  # FlowJo writes "detector :: stain".
        return find_marker(name.rpartition("::")[2].strip())
    fields = [words for words in fields if not _join(words).isdigit()]
    if not fields:
        return None
    if marker := load_markers().get(_join([word for words in fields for word in words])):
        return marker
    marker, others = _parse_field(fields[0]), [(_join(words), _parse_field(words)) for words in fields[1:]]
    if not _CD_NAME.fullmatch(_join(fields[0])):
        is_modified = any(_SITE.match(text) or _RELATIVE.fullmatch(text) for text, _ in others)
        return None if is_modified else marker
    if marker is None:  # A CD number outside the table, with a known name beside it.
        return next((other for text, other in others if other and not _CD_NAME.fullmatch(text)), None)
    is_mixture = any(other and _CD_NAME.fullmatch(text) and not _share_genes(marker, other) for text, other in others)
    return None if is_mixture else marker


def _generalize(words: Sequence[_Word]) -> tuple[str, ...]:
    return tuple(re.sub(r"\d+", "#", word.text) for word in words)


_Affix = tuple[tuple[str, ...], tuple[str, ...]]


def _find_shared_affixes(panel: Sequence[list[_Word]]) -> list[_Affix]:
    """Return the prefixes and suffixes that surround several different markers, the longest first."""
    markers: dict[_Affix, set[Marker]] = defaultdict(set)
    for words in panel:
        for start in range(len(words)):
            marker, word_count = _match_marker(words[start:])
            if marker:
                markers[_generalize(words[:start]), _generalize(words[start + word_count :])].add(marker)
    affixes = [affix for affix, members in markers.items() if len(members) >= MIN_FAMILY_SIZE and any(affix)]
    return sorted(affixes, key=lambda affix: -len(affix[0]) - len(affix[1]))


def _identify_channel(name: str, words: list[_Word], affixes: Sequence[_Affix]) -> Channel:
    for prefix, suffix in () if names_state(name) else affixes:
        start, stop = len(prefix), len(words) - len(suffix)
        if start >= stop or (_generalize(words[:start]), _generalize(words[stop:])) != (prefix, suffix):
            continue
        core = _join(words[start:stop])
        if (start and words[start - 1].text in ("P", "PRO")) or (suffix and _is_relative(core, words[stop])):
            continue
        # Beside CD4-1 and CD8-1, PD-1 and CD16.2 keep their numbers.
        if suffix == ("#",) and _join(words[start:]) in load_markers():
            continue
        # Beside CD4_z and CD8_z, CD3_z is CD3 and not CD3 zeta.
        if core in load_markers() or get_marker(name) is None:
            return Channel(load_markers().get(core) or find_marker(name), core, " ".join([*prefix, "*", *suffix]))
    return Channel(find_marker(name), _join(words), "")


def identify_channels(names: Sequence[str]) -> list[Channel]:
    """Identify the marker of each of a panel's `names`, also where all carry text that `find_marker` does not know."""
    # If most markers are named with an isotope, that of CD116_ITLN2 is cadmium.
    is_tagged = [has_metal(name) for name in names if find_marker(name) and normalize_cadmium(name) == name]
    if sum(is_tagged) > len(is_tagged) / 2:
        names = list(map(normalize_cadmium, names))
    panel = [_split_words(remove_tags(name)) for name in names]
    affixes = _find_shared_affixes(panel)
    return [_identify_channel(name, words, affixes) for name, words in zip(names, panel, strict=True)]
