"""The roles of the numeric columns of a protein file.

A column is a marker only by the marker table, by the file's metadata, or by the header convention of the known markers.
Its position and its values never make it one. Without evidence for any role, or against it, its role is "unknown".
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
    may_name_control,
    split_words,
)
from fedmatch.errors import InputError
from fedmatch.links.channels import MIN_FAMILY_SIZE, Channel, find_marker, identify_channels, names_state, names_variant
from fedmatch.links.measurements import COMPARTMENTS, Measurement, parse_header, parse_measurement
from fedmatch.links.table import get_marker, is_gene_symbol
from fedmatch.links.tags import (
    has_barcoding_metal,
    has_control_metal,
    has_fluorophore,
    has_reporter,
    has_unconjugated_metal,
    is_isotype_control,
    is_metal,
    remove_tags,
)

_MIN_SAMPLE_SIZE = 30
_MIN_KNOWN_MARKER_COUNT = 2
"""With fewer known markers, there is nothing to compare an unknown column with."""
_MAX_GATE_LEVEL_COUNT = 4
_MIN_BARCODE_CHANNEL_COUNT = 3
_BARCODE_CARRIERS = frozenset({"PTPRC", "ATP1B3", "B2M", "HLA-A", "ITGB1", "SLC3A2"})
"""The genes of the ubiquitous surface proteins that live-cell barcodes bind."""
_GATE_NAME = re.compile(r"[^\W_]\s?\+|[^\W_]\s?-$|(?<![a-z])(pos|neg|hi|lo|high|low|gated?)(itive|ative)?\W*$", re.I)
_PULSE_SHAPE = re.compile(r"[-._ ]([HW]|Height|Width)(?=$|\s*::)")
_PULSE_AREA = re.compile(r"[-._ ](A|Area)(?=$|\s*::)")
_PULSE_SUFFIX = re.compile(r"-[AHW](?=$|\s*::)")
_SYMBOL_WORD = re.compile(r"(?<!\S)[A-Z]{2}[A-Z\d]+(?!\S)")
_PLACEHOLDER_NAME = re.compile(
    r"(marker|protein|prot|antibody|ab|adt|antigen|target|feature|ch(annel)?)[\W_]?\d+", re.I
)
_OTHER_MEASUREMENT = "other measurement"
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
    is_integral: bool
    has_shared_levels: bool
    """Whether the cells share a few values, as those of their samples. A rare marker has one, and many single ones."""


def _summarize_values(values: Array) -> _Profile:
    values = values[np.isfinite(values)]
    _, frequencies = np.unique(values, return_counts=True)
    is_shared = len(values) - frequencies.max(initial=0) > 10 * len(frequencies) >= 20 * np.sum(frequencies == 1)
    is_integral = np.array_equal(values, np.rint(values))
    return _Profile(len(values), len(frequencies), int(np.count_nonzero(values)), is_integral, bool(is_shared))


@dataclass
class _Candidate:
    column: Column
    measurement: Measurement
    channel: Channel
    values: _Profile
    is_known: bool
    """Whether its name identifies a marker of the table, and nothing else."""


class _Panel:
    """What the known markers of a file have in common, as the reference for its other columns."""

    def __init__(self, candidates: Sequence[_Candidate], is_table: bool) -> None:
        known = [item for item in candidates if item.is_known and not _GATE_NAME.search(item.column.label)]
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
        self._is_tagged = bool(known) and all(remove_tags(item.column.label) != item.column.label for item in known)
        self._has_stains = sum(item.column.has_stain for item in known) > len(known) / 2
        self._has_pulses = sum(bool(_PULSE_SUFFIX.search(item.column.label)) for item in known) > len(known) / 2
        self._has_reporters = any(has_reporter(item.column.label) for item in known)
        self._has_detectors = sum(has_reporter(item.column.detector) for item in known) > len(known) / 2
        self._is_fractional = sum(not item.values.is_integral for item in varying) > len(varying) * 2 / 3
        self._is_continuous = sum(item.values.distinct_count > item.values.nonzero_count / 2 for item in varying) > (
            len(varying) * 2 / 3
        )
        self._labels = {item.column.label.lower() for item in candidates}
        # A matrix that holds areas or coordinates was converted from a table without selecting its columns.
        labels = [item.column.label for item in candidates if not item.is_known and not item.column.label.isdigit()]
        self._is_table = is_table or any(is_annotation_name(name) and not find_control_reason(name) for name in labels)

    def _is_gate(self, item: _Candidate) -> bool:
        """Whether the name of a column with a few integers is that of a gate, or unlike the measurements'."""
        is_named = _GATE_NAME.search(item.column.label) or (self._is_qualified and not item.measurement.qualifiers)
        return bool(is_named) and item.values.is_integral and item.values.distinct_count <= _MAX_GATE_LEVEL_COUNT

    def _has_codes(self, values: _Profile) -> bool:
        """Whether `values` are integers, which a measurement with the known markers' fractions cannot give."""
        return (
            self._is_fractional and values.is_integral and values.size >= _MIN_SAMPLE_SIZE and values.nonzero_count > 0
        )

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
        if names_variant(item.column.label) and "/" not in item.column.label:
            return "variant of a known marker"
        # "Iso" alone names no antibody, and may as well be a gate's threshold.
        return "isotype control" if is_isotype_control(item.column.label) and len(item.column.label) > 3 else None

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

    def _assign_annotation_role(self, item: _Candidate, name: str) -> Assignment:
        """`name` has a word for annotations, as some proteins have too: "Surface IgM", "CD138 plasma cells"."""
        words = {*split_words(remove_tags(name)), *re.split(r"[\s_]+", name.lower()), item.measurement.channel.lower()}
        markers = set(filter(None, map(get_marker, words)))
        is_derived = markers & self._markers or (words - {item.column.label.lower()}) & self._labels
        if has_unknown_word(remove_tags(name)) and not is_derived and not self._has_codes(item.values):
            is_measured = item.measurement.compartment and item.measurement.statistic and name != item.column.label
            if is_measured or (self._is_tagged and has_reporter(item.column.label)):
                return Assignment("feature", name, "named like the known markers")
            has_symbol = markers or not all(map(is_annotation_name, _SYMBOL_WORD.findall(name)))
            if self._shares_convention(item) or (has_symbol and not self._is_qualified):
                return Assignment("unknown", name, "named like an annotation, but also like a marker")
        return Assignment("annotation", item.column.label, "named like an annotation")

    def _may_be_control_image(self, name: str) -> bool:
        """Whether `name` has a dye and no protein, although no known marker's name has a dye: "Cy5_N1"."""
        if not self._has_reference or self._has_reporters or not has_fluorophore(name) or names_state(name):
            return False
        rest = remove_tags(name).strip(" _-.()")
        return bool(rest) and not is_gene_symbol(rest)

    def _assign_known_role(self, item: _Candidate, name: str) -> Assignment:
        if self._is_gate(item):
            return Assignment("annotation", item.column.label, "gate")
        # BC96 is also a clone of CD25.
        is_carrier = item.channel.marker is not None and not _BARCODE_CARRIERS.isdisjoint(item.channel.marker.genes)
        if is_carrier and find_control_reason(name) == "sample barcode" and not item.column.feature_type:
            return Assignment("ignore", name, "sample barcode")
        # A gate, a serum level or a pathologist's score is named after its protein too.
        is_measured = item.measurement.statistic or item.column.detector or item.column.feature_type
        is_gate = self._has_codes(item.values) and 1 < item.values.distinct_count <= _MAX_GATE_LEVEL_COUNT
        if not is_measured and (is_gate or (self._is_continuous and item.values.has_shared_levels)):
            return Assignment("unknown", name, "few distinct values")
        return Assignment("feature", name, "known marker")

    def _describe_mismatch(self, item: _Candidate, name: str) -> str | None:
        """Return which of the reporter, the name and the values of `item` is unlike a marker's, or None."""
        if has_control_metal(f"{name} {item.column.detector}"):
            return "unknown name, with an isotope that few antibodies carry"
        if may_name_control(name):
            return "may be a control channel"
        is_discrete = self._has_codes(item.values) or (self._is_continuous and item.values.has_shared_levels)
        return "integers or few distinct values" if is_discrete else None

    def assign_role(self, item: _Candidate) -> Assignment:
        assignment = self._propose_role(item)
        is_declared = item.is_known or item.column.feature_type or _PLACEHOLDER_NAME.fullmatch(assignment.name)
        if assignment.role != "feature" or is_declared or not (self._is_table and self._has_reference):
            return assignment
        reason = self._describe_mismatch(item, assignment.name)
        return Assignment("unknown", assignment.name, reason) if reason else assignment

    def _propose_role(self, item: _Candidate) -> Assignment:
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
            return self._assign_annotation_role(item, name)
        if self._is_gate(item) and not _PLACEHOLDER_NAME.fullmatch(label):
            return Assignment("annotation", label, "gate or code")
        if (is_qualified or not self._is_qualified) and (reason := self._describe_convention(item)):
            if self._may_be_control_image(name) and not item.column.feature_type:
                return Assignment("unknown", name, "named after a dye, unlike the known markers")
            return Assignment("feature", name, reason)
        if self._is_qualified:
            return Assignment("annotation", label, "not named like the known markers")
        if not self._is_table:
            return Assignment("feature", name, "variable of the matrix")
        return Assignment("unknown", name, "not in the marker table")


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
            assignments[index] = Assignment("ignore", candidates[index].column.label, _OTHER_MEASUREMENT)
    if compartment and not selections:
        raise InputError(f"it has no measurements of the compartment {compartment!r}")
    return selections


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
                assignments[index] = Assignment("ignore", candidates[index].column.label, _OTHER_MEASUREMENT)


def _resolve_copies(candidates: Sequence[_Candidate], assignments: list[Assignment]) -> None:
    """Ignore an unlisted marker's columns that extend its name as the known markers' unused ones do: "NAME_lag"."""
    known = [(item, assignment) for item, assignment in zip(candidates, assignments, strict=True) if item.is_known]
    used_labels = {item.channel.marker: item.column.label for item, (role, _, _) in known if role == "feature"}
    templates = Counter(
        item.column.label.partition(label)[::2]
        for item, (_, _, reason) in known
        if reason == _OTHER_MEASUREMENT
        and (label := used_labels.get(item.channel.marker))
        and label in item.column.label
    )
    copies = {
        prefix + item.column.label + suffix
        for (prefix, suffix), count in templates.items()
        for item, (role, _, _) in zip(candidates, assignments, strict=True)
        if count >= MIN_FAMILY_SIZE and role in ("feature", "unknown") and (prefix or suffix)
    }
    for index, item in enumerate(candidates):
        if not item.is_known and item.column.label in copies:
            assignments[index] = Assignment("ignore", item.column.label, _OTHER_MEASUREMENT)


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
    assignments = [panel.assign_role(item) for item in candidates]
    for item, assignment in zip(candidates, assignments, strict=True):
        if assignment.name == item.column.label:  # Its qualifiers, if any, are part of its name.
            item.measurement = Measurement(assignment.name)
    selections = _select_measurements(candidates, assignments, compartment)
    _resolve_repetitions(candidates, assignments, selections)
    _resolve_copies(candidates, assignments)
    for indices in selections:
        _resolve_barcodes(candidates, assignments, indices)
    selected = (item for item, assignment in zip(candidates, assignments, strict=True) if assignment.role == "feature")
    return assignments, ", ".join(filter(None, dict.fromkeys(item.measurement.qualifiers for item in selected)))
