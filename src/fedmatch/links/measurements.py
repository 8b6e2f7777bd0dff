"""The grammar of measurement names: a channel, with qualifiers for compartment, statistic and transformation."""

import re
from typing import NamedTuple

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
    r"(?<=\w)[\W_]+((normalized|raw)[\W_]counts|optical[\W_]density).*|\s*[(\[](a\.?u\.?|counts|gr[ae]y levels?)[)\]]$",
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
    channel, found = _CODEX_CYCLE.sub("", _UNIT.sub("", name)), set()
    while not get_marker(channel) and (match := next(filter(None, (a.fullmatch(channel) for a in _AFFIXES)), None)):
        channel = match["rest"]
        found.add(next(qualifier for qualifier, pattern in _QUALIFIERS.items() if pattern.fullmatch(match["word"])))
    if found and (match := _ENCLOSED.fullmatch(channel)):
        channel = match[1]
    # "Intensity Mean" is a mean, and "Mean Max" no usable statistic.
    statistics = [statistic for statistic in reversed(STATISTICS) if statistic in found]
    return Measurement(
        channel,
        next((compartment for compartment in reversed(COMPARTMENTS) if compartment in found), None),
        min(statistics, key=lambda statistic: statistic == "intensity", default=None),
        next((transformation for transformation in reversed(TRANSFORMATIONS) if transformation in found), None),
    )
