"""The grammar of measurement names: a channel, with qualifiers for compartment, statistic and transformation."""

import re
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from fedmatch.links.channels import MIN_FAMILY_SIZE, find_marker
from fedmatch.links.table import get_marker

# In each table, the qualifiers are in order of preference. A space stands for an optional separator.
COMPARTMENTS = {
    "cell": r"(entire|whole) cell|cell( ring)?( mask)?|cells|mp cell",
    "region": r"(roi|circle|square)\W[^:]*?per pixel",
    "nucleus": r"nucle(us|i|ar)( ring)?( mask)?|nuc",
    "cytoplasm": r"cytoplasm(ic)?( ring)?( mask)?|cyto?( ring)?( mask)?|ring( mask)?",
    "membrane": r"membrane( mask)?|memb?",
}
STATISTICS = {
    "mean": r"(mean|average|avg|ave)( pixel)?( intensity| int| expression)?|mfi",
    "intensity": r"intensity|intensities|expression|expr?|counts|signal|od",
    "median": r"median( pixel)?( intensity| int)?",
    "sum": r"(sum|total|integrated)( intensity| density)?|(raw )?intden",
    "other": (
        r"(min|max|minimum|maximum|std|stdev|std dev|stddev|sd|standard deviation|var|variance|range|mad|mode|cv|iqr|"
        r"(lower|upper) quartile|\d\d?(th)? (percentile|quantile)|(percentile|quantile)\W* [\d.]+|skew(ness)?|kurtosis|"
        r"entropy|gini( index)?|mass displacement)( intensity)?( edge)?|(mean|integrated) intensity edge"
    ),
}
TRANSFORMATIONS = {
    "raw": r"raw",
    "transformed": r"a(rc)?sinh|log(2|10|1p)?|norm(ali[sz]ed)?|scaled|z score(d)?|clr|dsb|transformed",
}
_QUALIFIERS = {
    name: re.compile(pattern.replace(" ", r"[\W_]?"), re.IGNORECASE)
    for name, pattern in (COMPARTMENTS | STATISTICS | TRANSFORMATIONS).items()
}
_QUALIFIER = "|".join(pattern.pattern for pattern in _QUALIFIERS.values())
_SEPARATOR = r"[\s:._/,-]+"
_AFFIXES = [
    re.compile(pattern, re.IGNORECASE)
    for pattern in (
        rf"(?P<rest>.+?){_SEPARATOR}(?P<word>{_QUALIFIER})\.*",
        rf"(?P<rest>.+?)\s*[(\[](?P<word>{_QUALIFIER})[)\]]",
        rf"(?P<word>{_QUALIFIER})(?:{_SEPARATOR}|(?=[(\[]))(?P<rest>.+)",
        rf"[(\[](?P<word>{_QUALIFIER})[)\]][\s:._/,-]*(?P<rest>.+)",
    )
]
_UNIT = re.compile(
    r"(?<=\w)[\W_]+((normalized|raw)[\W_]counts|optical[\W_]density).*|"
    r"\s*[(\[](a\.?u\.?|counts|gr[ae]y levels?|%)[)\]]$|"
    # The parameter of a segmentation: "Cells (distance 5 px)".
    r"\s*\([^()]*\d\s?(px|[uµμ]m)\)",
    re.IGNORECASE,
)
_CODEX_CYCLE = re.compile(r"^cyc\d+_ch\d+[:.]|[:.]cyc_\d+_ch_\d+$", re.IGNORECASE)
_ENCLOSED = re.compile(r"\((([^()]|\([^()]*\))*)\)")


class Measurement(NamedTuple):
    channel: str
    compartment: str | None = None
    statistic: str | None = None
    transformation: str | None = None

    @property
    def qualifiers(self) -> str:
        return " ".join(filter(None, self[1:]))


def parse_measurement(name: str) -> Measurement:
    """Split names such as "CD3: Cell: Mean", "Nucleus CD3 Mean (Normalized Counts)" and "CD3_cellMask"."""
    channel = _CODEX_CYCLE.sub("", _UNIT.sub("", name))
    found: dict[str, int] = {}  # The position of each qualifier in the name.
    while not get_marker(channel) and (match := next(filter(None, (a.fullmatch(channel) for a in _AFFIXES)), None)):
        qualifier = next(qualifier for qualifier, pattern in _QUALIFIERS.items() if pattern.fullmatch(match["word"]))
        found.setdefault(qualifier, name.find(channel) + match.start("word"))
        channel = match["rest"]
    if found and (match := _ENCLOSED.fullmatch(channel)):
        channel = match[1]
    # "Intensity Mean" is a mean, and "Mean Max" no usable statistic.
    statistics = [statistic for statistic in reversed(STATISTICS) if statistic in found]
    return Measurement(
        channel,
        # Of two compartments, the first is the object's or the antibody's: "CD20 Cytoplasmic Cell Exp".
        max(found.keys() & COMPARTMENTS, key=found.__getitem__, default=None),
        min(statistics, key=lambda statistic: statistic == "intensity", default=None),
        next((transformation for transformation in reversed(TRANSFORMATIONS) if transformation in found), None),
    )


def parse_header(names: Sequence[str]) -> list[Measurement]:
    """Parse `names`, using the known markers' templates for the rest: "Cell: Total ERK: Mean" is no sum of ERK."""
    measurements = list(map(parse_measurement, names))
    examples: dict[tuple[str, str], list[Measurement]] = defaultdict(list)
    for name, measurement in zip(names, measurements, strict=True):
        if measurement.qualifiers and find_marker(measurement.channel):
            prefix, _, suffix = name.partition(measurement.channel)
            examples[prefix, suffix].append(measurement)
    templates = [template for template, members in examples.items() if len(members) >= MIN_FAMILY_SIZE]
    templates.sort(key=lambda template: -len("".join(template)))

    def apply_template(name: str, measurement: Measurement) -> Measurement:
        for prefix, suffix in () if find_marker(measurement.channel) else templates:
            channel = name[len(prefix) : len(name) - len(suffix)]
            if channel and name == prefix + channel + suffix:
                # A separator in the remainder means a further qualifier, as in "Cell: Foo: Max: Mean".
                is_name = re.fullmatch(r"[^:_]+", channel) is not None
                return examples[prefix, suffix][0]._replace(channel=channel) if is_name else measurement
        return measurement

    return list(map(apply_template, names, measurements))
