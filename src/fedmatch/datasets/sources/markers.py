"""The roles of the numeric columns of a protein file.

A column is a marker only on evidence: a name in the marker table, the format's own declaration, or else the known
markers' naming convention or position, which in a table its name, reporter and values must not contradict. Without
evidence for any role, its role is "unknown".
"""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import Compartment, Role
from fedmatch.datasets.sources.cell_file import Column
from fedmatch.datasets.sources.vocabulary import (
    find_control_reason,
    has_unknown_word,
    is_annotation_name,
    is_cell_type_name,
    may_name_control,
    split_words,
)
from fedmatch.errors import InputError
from fedmatch.links.channels import MIN_FAMILY_SIZE, Channel, find_marker, identify_channels, names_state
from fedmatch.links.measurements import COMPARTMENTS, Measurement, parse_header, parse_measurement
from fedmatch.links.table import get_marker, is_gene_symbol
from fedmatch.links.tags import (
    has_barcoding_metal,
    has_control_metal,
    has_fluorophore,
    has_reporter,
    has_unconjugated_metal,
    is_metal,
    remove_tags,
)

_MIN_SAMPLE_SIZE = 30
_MIN_KNOWN_MARKER_COUNT = 2
"""With fewer known markers, there is nothing to compare an unknown column with."""
_MAX_GATE_LEVEL_COUNT = 4
_MAX_NAME_WORD_COUNT = 4
_MIN_BARCODE_CHANNEL_COUNT = 3
_BARCODE_CARRIERS = frozenset({"PTPRC", "ATP1B3", "B2M", "HLA-A", "ITGB1", "SLC3A2"})
"""The genes of the ubiquitous surface proteins that live-cell barcodes bind."""
_GATE_NAME = re.compile(r"[^\W_]\s?\+|[^\W_]\s?-$|(?<![a-z])(pos|neg|hi|lo|high|low|gated?)(itive|ative)?\W*$", re.I)
_PULSE_SHAPE = re.compile(r"[-._ ]([HW]|Height|Width)(?=$|\s*::)")
_PULSE_AREA = re.compile(r"[-._ ](A|Area)(?=$|\s*::)")
_PULSE_SUFFIX = re.compile(r"-[AHW](?=$|\s*::)")
_NUMBERED_SYMBOL = re.compile(r"([A-Z]{2,6}|[A-Z][a-z]{2,4})-?\d+[A-Za-z]?\d*|[A-Z]{3,6}-[A-Z]")
# A numbered symbol (ITLN1, Olig2, CENP-A), a phosphoprotein, a histone mark, a receptor, or a protein's suffix.
_PROTEIN_NAME = re.compile(
    rf"{_NUMBERED_SYMBOL.pattern}|"
    r"p[-._]?[A-Z][A-Za-z\d]{1,4}|H\d[A-Z]\d+[a-z]+\d?|[A-Z][A-Z\d-]+[- ]R[abg]?\d?|"
    r"(?i:.*[a-z]{3}(in|ins|ase|gen|kine|can|globulin|receptor|factor)([-._ ]\w{1,4})?)"
)
# Also acronyms and other names with a digit, as scores and covariates have too: AMACR, EMT, G2M.
_SYMBOL = re.compile(
    rf"{_PROTEIN_NAME.pattern}|[A-Za-z]*[A-Z][A-Za-z]*[-._ ]?\d.*|[a-z]{{1,6}}\d[a-z\d]*|"
    r"[a-z]?[-._]?(?![A-Za-z]{9})[A-Z]{2}[A-Za-z\d._/-]*( \S{1,3})*"
)
_MAX_DIMMING_FACTOR = 10
"""How far the maximum of an unknown marker may lie below that of the dimmest known one."""
_PLACEHOLDER_NAME = re.compile(
    r"(marker|protein|prot|antibody|ab|adt|antigen|target|feature|ch(annel)?)[\W_]?\d+", re.I
)
_UNLISTED_SYMBOL_REASON = "a symbol of no gene, outside the range of the markers"
_STATISTIC_ORDER = ("mean", "intensity", None, "median", "sum")
_TRANSFORMATION_ORDER = (None, "raw", "transformed")


class Assignment(NamedTuple):
    role: Role
    name: str
    """The name of the feature, or the name that it would have."""
    reason: str = ""


class _Profile(NamedTuple):
    """A summary of the sampled values of a column."""

    size: int
    distinct_count: int
    nonzero_count: int
    nonmodal_count: int
    """The number of values other than the most frequent one."""
    change_count: int
    singleton_count: int
    """The number of values that occur once."""
    spike_count: int
    """The number of values that exceed two equal neighbours."""
    is_integral: bool
    is_increasing: bool
    is_skewed: bool
    """Whether the upper tail is the longer one, as that of a marker usually is."""
    minimum: float
    maximum: float


def _summarize_values(values: Array) -> _Profile:
    values = values[np.isfinite(values)]
    if len(values) == 0:
        return _Profile(0, 0, 0, 0, 0, 0, 0, False, False, False, 0, 0)
    lower, median, upper = np.sort(values)[[len(values) // 50, len(values) // 2, -1 - len(values) // 50]]
    _, frequencies = np.unique(values, return_counts=True)
    return _Profile(
        len(values),
        len(frequencies),
        int(np.count_nonzero(values)),
        len(values) - int(frequencies.max()),
        int(np.count_nonzero(np.diff(values))),
        int(np.count_nonzero(frequencies == 1)),
        int(np.count_nonzero((values[:-2] == values[2:]) & (values[1:-1] > values[2:]))),
        np.array_equal(values, np.rint(values)),
        bool(np.count_nonzero(np.diff(values) > 0) > 0.95 * len(values)),
        bool(upper - median > 1.5 * (median - lower)),
        float(values.min()),
        float(values.max()),
    )


def _remove_number(name: str) -> str:
    return re.sub(r"[\W_]?\d+$", "", name)


def _remove_annotation_words(name: str) -> str:
    words = re.findall(r"[^\s_:.]+", remove_tags(name))
    return " ".join(word for word in words if word.isdigit() or not is_annotation_name(word))


@dataclass
class _Candidate:
    column: Column
    measurement: Measurement
    channel: Channel
    values: _Profile
    is_known: bool
    """Whether its name identifies a marker of the table, and nothing else."""

    @property
    def convention(self) -> tuple[str, str]:
        return self.measurement.qualifiers, self.channel.affix


class _Panel:
    """What the known markers of a file have in common, as the reference for its other columns."""

    def __init__(self, candidates: Sequence[_Candidate], is_table: bool) -> None:
        is_reference = [item.is_known and not _GATE_NAME.search(item.column.label) for item in candidates]
        self._positions = np.flatnonzero(is_reference).tolist()
        known = [candidates[index] for index in self._positions]
        self._markers = {item.channel.marker for item in known}
        self._has_reference = len(self._markers) >= _MIN_KNOWN_MARKER_COUNT
        reference = known if self._has_reference else candidates
        self.qualifiers = {item.measurement.qualifiers for item in known} - {""}
        if not self._has_reference:
            counts = Counter(item.measurement.qualifiers for item in candidates if item.measurement.statistic)
            self.qualifiers |= {qualifiers for qualifiers, count in counts.items() if count > 1}
        # A number alone, as in CD4-1, also ends the names of most results.
        self._affixes = {item.channel.affix for item in known if re.search("[A-Z]", item.channel.affix)}
        varying = [item for item in reference if item.values.distinct_count > 2]
        qualified = {item.measurement.channel for item in reference if item.measurement.qualifiers in self.qualifiers}
        plain = [item for item in known if not item.measurement.qualifiers and item.values.distinct_count > 2]
        self._is_qualified = len(qualified) >= MIN_FAMILY_SIZE and not plain
        self._is_affixed = bool(known) and all(item.channel.affix for item in known)
        self._is_tagged = bool(known) and all(remove_tags(item.column.label) != item.column.label for item in known)
        self._has_stains = sum(item.column.has_stain for item in known) > len(known) / 2
        self._has_pulses = sum(bool(_PULSE_SUFFIX.search(item.column.label)) for item in known) > len(known) / 2
        self._has_reporters = any(has_reporter(item.column.label) for item in known)
        self._has_detectors = sum(has_reporter(item.column.detector) for item in known) > len(known) / 2
        self._is_fractional = sum(not item.values.is_integral for item in varying) > len(varying) * 2 / 3
        self._is_continuous = sum(item.values.distinct_count > item.values.nonzero_count / 2 for item in varying) > (
            len(varying) * 2 / 3
        )
        self._is_skewed = sum(item.values.is_skewed for item in varying) > len(varying) * 2 / 3
        self._channels = {item.measurement.channel.lower() for item in candidates}
        self._minimum = min((item.values.minimum for item in reference), default=0)
        self._maximum = max((item.values.maximum for item in reference), default=0)
        self._lowest_maximum = min((item.values.maximum for item in varying), default=0)
        # A matrix that holds areas or coordinates was converted from a table without selecting its columns.
        self._annotation_positions = [
            position
            for position, item in enumerate(candidates)
            if not item.is_known
            and is_annotation_name(item.column.label)
            and not find_control_reason(item.column.label)
        ]
        self._is_table = is_table or bool(self._annotation_positions)
        labels = [item.column.label for item in candidates if not item.is_known]
        self._stems = Counter(map(_remove_number, labels))
        stems = Counter(_remove_number(label) for label in labels if re.search(r"\D[012]$", label))
        self._series = {stem for stem, count in stems.items() if count > 1}

    def _is_gate(self, item: _Candidate) -> bool:
        values = item.values
        if not values.is_integral or values.distinct_count > _MAX_GATE_LEVEL_COUNT:
            return False
        if _GATE_NAME.search(item.column.label) or (self._is_qualified and not item.measurement.qualifiers):
            return True
        is_measured = item.measurement.statistic or item.column.detector or item.column.feature_type
        return self._is_fractional and values.distinct_count > 1 and values.size >= _MIN_SAMPLE_SIZE and not is_measured

    def _describe_codes(self, values: _Profile) -> str | None:
        """Return why `values` cannot be a measurement like those of the known markers, or None."""
        if values.size < _MIN_SAMPLE_SIZE or values.nonzero_count == 0:
            return None
        if values.is_increasing:
            return "increasing values"
        if values.change_count < values.nonzero_count / 20 and values.nonzero_count > values.size / 4:
            return "constant in consecutive rows"
        if self._is_fractional and values.is_integral:
            return "integers among fractional intensities"
        if self._is_continuous and values.distinct_count < values.nonzero_count / 10:
            return "few distinct values"
        return None

    def _shares_convention(self, item: _Candidate) -> bool:
        is_tagged = self._is_tagged and remove_tags(item.column.label) != item.column.label
        return is_tagged or item.measurement.qualifiers in self.qualifiers or item.channel.affix in self._affixes

    def _describe_convention(self, item: _Candidate) -> str | None:
        """Return the evidence that the file itself presents `item` as a marker, or None."""
        if self._shares_convention(item):
            return "named like the known markers"
        if _PLACEHOLDER_NAME.fullmatch(item.column.label):
            return "named as a marker"
        if item.column.feature_type:
            return f"feature type {item.column.feature_type}"
        is_stained = self._has_stains and item.column.has_stain
        has_pulse = self._has_pulses and _PULSE_SUFFIX.search(item.column.label)
        if is_stained or has_pulse or has_reporter(item.column.detector) or has_reporter(item.column.label):
            return "labelled channel"
        # "Iso" or "FMO" alone names no antibody, and may as well be a gate's threshold.
        is_antibody = names_state(item.column.label) and not re.fullmatch(r"[A-Za-z]{,3}", item.column.label)
        return "modified protein or isotype control" if is_antibody else None

    def _is_empty_channel(self, item: _Candidate, name: str) -> bool:
        """Whether `name` is only a detector's, while other channels are named for a marker."""
        if not self._markers:
            return False
        if is_metal(name):
            return True
        if self._has_stains and item.column.detector == name and _PULSE_SUFFIX.search(name):
            return True
        # Beside "CD3 PB450-A", a single word with the suffix of a pulse shape is a detector, whatever its laser or dye.
        if self._has_pulses and _PULSE_SUFFIX.search(name) and not has_reporter(name):
            return len(re.findall(r"[^\W\d_]{2,}", name)) < 2 and item.channel.affix not in self._affixes
        is_dye = has_reporter(name) and not re.search(r"[^\W\d_][^\W_]", remove_tags(name)) and not item.channel.marker
        if name == item.column.detector and self._has_detectors:
            return is_dye
        return is_dye and len(self._markers) >= MIN_FAMILY_SIZE and "opal" not in name.lower()

    def _is_derived(self, name: str) -> bool:
        """Whether `name` joins a marker that has its own column to an ordinary word, as CD4_high does."""
        has_marker = any(get_marker(word) in self._markers for word in split_words(name))
        return has_marker and re.search(r"(?<![A-Za-z])[a-z]+$|^[a-z]+(?![A-Za-z])", name) is not None

    def _may_name_protein(self, name: str) -> bool:
        """Whether `name`, although it has a word for annotations, may be a protein's, as "Surface IgM" is."""
        words = split_words(remove_tags(name))
        parts = [*words, _remove_annotation_words(name).lower()]
        is_derived = any(part in self._channels or get_marker(part) in self._markers for part in parts)
        return len(words) <= _MAX_NAME_WORD_COUNT and has_unknown_word(name) and not is_derived

    def _may_describe_marker(self, name: str) -> bool:
        """Whether `name` joins a cell type to a protein without a column of its own, as "CD138 plasma cells" does."""
        markers = set(filter(None, map(get_marker, [*split_words(name), *re.split(r"[\s_]+", name)])))
        has_protein = bool(markers - self._markers) if markers else _PROTEIN_NAME.fullmatch(name.partition(" ")[0])
        return bool(has_protein) and is_cell_type_name(name)

    def _is_adjacent(self, position: int) -> bool:
        """Whether no annotation lies between the column at `position` and the range of the known markers."""
        start, stop = min(position, self._positions[-1]), max(position, self._positions[0])
        return not any(start < other < stop for other in self._annotation_positions)

    def _is_positioned_as_marker(self, position: int, name: str) -> bool:
        """Whether the column lies between two known markers, or beside them with a symbol in its `name`."""
        if {position - 1, position + 1} <= set(self._positions):
            return True
        rest = _remove_annotation_words(name)
        has_symbol = bool(get_marker(rest) or _SYMBOL.fullmatch(rest))
        return has_symbol and self._has_reference and not self._is_qualified and self._is_adjacent(position)

    def _resembles_markers(self, values: _Profile) -> bool:
        """Whether `values` have the known markers' long upper tail, if those have one, and are not far smaller."""
        is_bright = values.maximum * _MAX_DIMMING_FACTOR >= self._lowest_maximum
        return is_bright and (values.is_skewed or not self._is_skewed)

    def _may_be_control_image(self, name: str) -> bool:
        """Whether `name` has a dye and no protein, although no known marker's name has a dye: "Cy5_N1"."""
        if not self._has_reference or self._has_reporters or not has_fluorophore(name) or names_state(name):
            return False
        rest = remove_tags(name).strip(" _-.()")
        return bool(rest) and not _PROTEIN_NAME.fullmatch(rest)

    def _assign_known_role(self, item: _Candidate, name: str) -> Assignment:
        values = item.values
        if self._is_gate(item):
            return Assignment("annotation", item.column.label, "gate")
        # BC96 is also a clone of CD25.
        is_carrier = item.channel.marker is not None and not _BARCODE_CARRIERS.isdisjoint(item.channel.marker.genes)
        if is_carrier and find_control_reason(name) == "sample barcode" and not item.column.feature_type:
            return Assignment("ignore", name, "sample barcode")
        # A serum level or a pathologist's score is named after its protein too. The zeros of a rare marker also have
        # one value for each sample if each was normalised separately, but its positive cells interrupt them.
        if self._is_continuous and values.singleton_count <= values.distinct_count / 2:
            if 10 * values.spike_count < values.change_count < values.nonmodal_count / 10:
                return Assignment("annotation", item.column.label, "constant in consecutive rows")
            if values.minimum > 0 and values.distinct_count < values.nonmodal_count / 50:
                return Assignment("unknown", name, "few distinct values")
        return Assignment("feature", name, "known marker")

    def _describe_mismatch(self, item: _Candidate, name: str) -> str | None:
        """Return which of the reporter, the name and the values of `item` is unlike a marker's, or None."""
        if has_control_metal(f"{name} {item.column.detector}"):
            return "unknown name, with an isotope that few antibodies carry"
        if may_name_control(name):
            return "may be a control channel"
        return self._describe_codes(item.values)

    def assign_role(self, position: int, item: _Candidate) -> Assignment:
        assignment = self._propose_role(position, item)
        is_declared = item.is_known or item.column.feature_type or _PLACEHOLDER_NAME.fullmatch(assignment.name)
        if assignment.role != "feature" or is_declared or not (self._is_table and self._has_reference):
            return assignment
        reason = self._describe_mismatch(item, assignment.name)
        return Assignment("unknown", assignment.name, reason) if reason else assignment

    def _propose_role(self, position: int, item: _Candidate) -> Assignment:
        label = item.column.label
        is_qualified = item.is_known or item.measurement.qualifiers in self.qualifiers
        name = item.measurement.channel if is_qualified or not item.measurement.qualifiers else label
        # Unlike CD112, the unused cadmium channel Cd112 is named after its detector.
        is_detector = is_metal(name) and item.column.detector.startswith(name)
        if item.is_known and not is_detector:
            return self._assign_known_role(item, name)
        if reason := find_control_reason(name):
            return Assignment("ignore", name, reason)
        if has_unconjugated_metal(f"{name} {item.column.detector}"):
            return Assignment("ignore", name, "element channel")
        if self._is_empty_channel(item, name):
            return Assignment("ignore", name, "channel without a marker")
        # Only the text before a description counts: "Foo - T cell subsets".
        is_declared = item.column.feature_type or (has_reporter(item.column.detector) and item.column.has_stain)
        is_numbered = name.isdigit() and (is_qualified or not self._is_table or not self._has_reference)
        if is_annotation_name(name.partition(" - ")[0]) and not is_declared and not is_numbered:
            if self._may_name_protein(name) and self._resembles_markers(item.values):
                is_measured = is_qualified and item.measurement.compartment and item.measurement.statistic
                if is_measured or (self._is_tagged and has_reporter(label)):
                    return Assignment("feature", name, "named like the known markers")
                is_possible = self._shares_convention(item) or self._is_positioned_as_marker(position, name)
                if is_possible and not self._describe_codes(item.values):
                    return Assignment("unknown", name, "named like an annotation, but otherwise like a marker")
            if self._may_describe_marker(name) and not self._is_gate(item) and not self._describe_codes(item.values):
                return Assignment("unknown", name, "a marker with its cell type, or a score of that cell type")
            return Assignment("annotation", label, "named like an annotation")
        is_placeholder = _PLACEHOLDER_NAME.fullmatch(label)
        if self._is_gate(item) and not is_placeholder and (self._is_table or _GATE_NAME.search(label)):
            return Assignment("annotation", label, "gate or code")
        if (is_qualified or not self._is_qualified) and (reason := self._describe_convention(item)):
            if self._may_be_control_image(name) and not item.column.feature_type:
                return Assignment("unknown", name, "named after a dye, unlike the known markers")
            return Assignment("feature", name, reason)
        return self._compare_with_markers(position, item, name)

    def _compare_with_markers(self, position: int, item: _Candidate, name: str) -> Assignment:
        values, is_symbol = item.values, _SYMBOL.fullmatch(name) is not None
        is_between = self._has_reference and self._positions[0] < position < self._positions[-1]
        if self._is_qualified or ((self._is_affixed or self._has_detectors) and not is_symbol and not is_between):
            return Assignment("annotation", item.column.label, "not named like the known markers")
        if (self._is_table or (self._has_reference and not is_symbol)) and (reason := self._describe_codes(values)):
            is_doubtful = is_symbol and values.distinct_count > 50 and not values.is_increasing
            return Assignment("unknown" if is_doubtful else "annotation", name, reason)
        if not self._is_table:
            return Assignment("feature", name, "numeric column")
        if self._is_derived(name):
            return Assignment("unknown", name, "may be derived from a marker")
        if _remove_number(name) in self._series and values.minimum < 0 and self._has_reference:
            return Assignment("unknown", name, "may be an axis of an embedding")
        if not self._has_reference:
            if (is_symbol and (len(name) > 3 or values.is_skewed)) or self._stems[
                _remove_number(name)
            ] >= MIN_FAMILY_SIZE:
                return Assignment("feature", name, "named like a protein, or numbered like other columns")
            return Assignment("unknown", name, "unknown name, and too few known markers to compare it with")
        if values.minimum < 0 <= self._minimum:
            return Assignment("unknown", name, "negative values, unlike the known markers")
        # Scores are appended to the markers, so outside their range an acronym or a numbered series is no evidence.
        is_protein = _PROTEIN_NAME.fullmatch(name) and _remove_number(name) not in self._series
        if is_symbol if is_between else is_protein and self._is_adjacent(position) and self._resembles_markers(values):
            if not is_between and _NUMBERED_SYMBOL.fullmatch(name) and not is_gene_symbol(name):
                return Assignment("unknown", name, _UNLISTED_SYMBOL_REASON)
            return Assignment("feature", name, "named like a protein")
        is_count_like = values.is_integral and values.distinct_count <= 50
        if is_between and values.maximum <= 3 * self._maximum and not is_count_like:
            return Assignment("feature", name, "between known markers, with similar values")
        return Assignment("unknown", name, "unknown name")


def describe_measurement(column: Column) -> dict[str, str]:
    """Return what the name and the detector of `column` state about the kind of its values."""
    _, compartment, statistic, transformation = parse_measurement(column.label)
    pulse = _PULSE_SUFFIX.search(column.detector)
    fields = {
        "compartment": compartment,
        "statistic": None if statistic == "intensity" else statistic,
        "transformation": transformation,
        "pulse parameter": pulse[0][1:] if pulse else None,
    }
    return {kind: value for kind, value in fields.items() if value}


def _find_pulse_shapes(candidates: Sequence[_Candidate], assignments: Sequence[Assignment]) -> set[int]:
    """Return the columns whose label is that of a pulse's height or width.

    H and W also end the names of proteins (Granzyme H), so they must follow a reporter or a known marker, unless most
    markers have a pulse parameter.
    """
    labels = [item.column.label for item in candidates]
    features = [label for label, item in zip(labels, assignments, strict=True) if item.role == "feature"]
    pulse_count = sum(bool(_PULSE_AREA.search(label) or _PULSE_SHAPE.search(label)) for label in features)
    has_pulses = pulse_count > 0.75 * len(features)
    return {
        index
        for index, label in enumerate(labels)
        if (match := _PULSE_SHAPE.search(label))
        and (has_pulses or len(match[1]) > 1 or has_reporter(label) or get_marker(label[: match.start()]))
    }


def _rank_measurement(item: _Candidate, unknown_affixes: set[str], is_pulse_shape: bool) -> tuple[int, ...]:
    """Return the order of preference among the columns of one marker; lower is better."""
    _, compartment, statistic, transformation = item.measurement
    names = item.column.label, item.column.detector
    return (
        item.values.size == 0 or (item.values.size >= _MIN_SAMPLE_SIZE and item.values.distinct_count == 1),
        item.channel.affix in unknown_affixes,
        statistic == "sum",
        list(COMPARTMENTS).index(compartment or "cell"),
        _STATISTIC_ORDER.index(statistic),
        compartment is not None,
        _TRANSFORMATION_ORDER.index(transformation),
        is_pulse_shape or (item.column.has_stain and _PULSE_SHAPE.search(item.column.detector) is not None),
        not any(re.match(r"(?i)(fj)?comp[\W_]", name) for name in names),
    )


def _group_channels(
    candidates: Sequence[_Candidate], assignments: Sequence[Assignment], pulse_shapes: set[int]
) -> list[list[int]]:
    """Return the columns of each channel. A pulse's height and width belong to its area, whatever the dye is called."""
    groups: dict[object, list[int]] = defaultdict(list)
    channels = {assignment.name: item.channel for item, assignment in zip(candidates, assignments, strict=True)}
    for index, (item, (role, name, _)) in enumerate(zip(candidates, assignments, strict=True)):
        if role in ("feature", "ignore"):
            area_name = name
            if index in pulse_shapes:
                area_name = _PULSE_SHAPE.sub(lambda match: match[0][0] + ("Area" if match[1][1:] else "A"), name)
            channel = item.channel if area_name == name else channels.get(area_name, item.channel)
            core = channel.core if re.search("[A-Z]{2}", channel.core) else ""
            groups[role, channel.marker or core or area_name].append(index)
    return list(groups.values())


def _select_measurements(
    candidates: Sequence[_Candidate], assignments: list[Assignment], compartment: Compartment | None
) -> list[list[int]]:
    """Mark all but the best columns of each channel as ignored, and return the best ones of each marker."""
    unknown_affixes = {
        item.channel.affix for item in candidates if find_marker(item.measurement.channel) != item.channel.marker
    }
    selections, pulse_shapes = [], _find_pulse_shapes(candidates, assignments)
    for indices in _group_channels(candidates, assignments, pulse_shapes):
        ranks = {
            index: _rank_measurement(candidates[index], unknown_affixes, index in pulse_shapes)
            for index in indices
            if candidates[index].measurement.statistic in _STATISTIC_ORDER
            and compartment in (None, candidates[index].measurement.compartment)
        }
        selected = [index for index, rank in ranks.items() if rank == min(ranks.values())]
        if selected and assignments[selected[0]].role == "feature":
            selections.append(selected)
        for index in set(indices) - set(selected):
            assignments[index] = Assignment("ignore", candidates[index].column.label, "other measurement")
    if compartment and not selections:
        raise InputError(f"it has no measurements of the compartment {compartment!r}")
    return selections


def _resolve_unlisted_symbols(assignments: list[Assignment]) -> None:
    """A symbol of no gene, such as ERTR7, is a marker if it lies between two markers, known or not."""
    indices = [index for index, item in enumerate(assignments) if item.role == "feature"]
    for index in range(indices[0], indices[-1]) if indices else ():
        if assignments[index].reason == _UNLISTED_SYMBOL_REASON:
            assignments[index] = Assignment("feature", assignments[index].name, "named like a protein")


def _resolve_repetitions(
    candidates: Sequence[_Candidate], assignments: list[Assignment], selections: list[list[int]]
) -> None:
    """A few markers may have two antibodies. If most have several columns, those are versions of one measurement."""
    repeated = [indices for indices in selections if len(indices) > 1]
    if len(repeated) < max(2, len(selections) / 2):
        return
    for indices in repeated:
        plain = [index for index in indices if not candidates[index].channel.affix]
        for index in indices:
            if len(plain) != 1:
                assignments[index] = Assignment("unknown", assignments[index].name, "several columns for one marker")
            elif index != plain[0]:
                assignments[index] = Assignment("ignore", candidates[index].column.label, "other measurement")


def _resolve_barcodes(candidates: Sequence[_Candidate], assignments: list[Assignment], indices: list[int]) -> None:
    """Many channels of one ubiquitous marker, the columns `indices`, encode the sample."""
    indices = [index for index in indices if assignments[index].role == "feature"]
    marker = candidates[indices[0]].channel.marker if len(indices) >= _MIN_BARCODE_CHANNEL_COUNT else None
    if marker is None or _BARCODE_CARRIERS.isdisjoint(marker.genes):
        return
    columns = {index: candidates[index].column for index in indices}
    barcodes = {index for index, column in columns.items() if has_barcoding_metal(f"{column.label} {column.detector}")}
    for index in indices:
        if index in barcodes:
            assignments[index] = Assignment("ignore", assignments[index].name, "sample barcode")
        elif len(indices) - len(barcodes) > 1:
            assignments[index] = Assignment("unknown", assignments[index].name, "may be a sample barcode")


def classify_markers(
    columns: Sequence[Column], sample: Array, is_table: bool, compartment: Compartment | None
) -> tuple[list[Assignment], str]:
    """Return the assignment of each of the numeric `columns`, and the qualifiers of the selected measurements."""
    measurements = parse_header([column.label for column in columns])
    channels = identify_channels([measurement.channel for measurement in measurements])
    candidates = [
        _Candidate(
            column,
            measurement,
            channel,
            _summarize_values(values),
            channel.marker is not None
            and (find_marker(measurement.channel) is not None or not is_annotation_name(measurement.channel)),
        )
        for column, measurement, channel, values in zip(columns, measurements, channels, sample.T, strict=True)
    ]
    for position, item in enumerate(candidates):
        # AR is the androgen receptor among markers, and the aspect ratio among shapes.
        neighbors = candidates[max(position - 1, 0) : position + 2]
        if item.column.label == "AR" and any(is_annotation_name(n.column.label) for n in neighbors if n is not item):
            item.is_known = sum(neighbor.is_known for neighbor in neighbors) > 1
    panel = _Panel(candidates, is_table)
    assignments = [panel.assign_role(position, item) for position, item in enumerate(candidates)]
    _resolve_unlisted_symbols(assignments)
    for item, assignment in zip(candidates, assignments, strict=True):
        if assignment.name == item.column.label:  # Its qualifiers, if any, are part of its name.
            item.measurement = Measurement(assignment.name)
    selections = _select_measurements(candidates, assignments, compartment)
    _resolve_repetitions(candidates, assignments, selections)
    for indices in selections:
        _resolve_barcodes(candidates, assignments, indices)
    selected = (item for item, assignment in zip(candidates, assignments, strict=True) if assignment.role == "feature")
    return assignments, ", ".join(filter(None, dict.fromkeys(item.measurement.qualifiers for item in selected)))
