"""Rules that confirm a column outside the marker table, and a probe of them; see input-columns.md.

The names are model-written. Each is tried in five conventions, between and after eight known markers.
"""

import re
from collections import Counter
from itertools import product

import numpy as np

from fedmatch.datasets.sources import markers
from fedmatch.datasets.sources.cell_file import Column
from fedmatch.links.table import load_markers

MARKER_NAMES = (
    "AMACR AREG APP ITLN1 Rad51 pSTAT5 pERK H3K27ac Nephrin Reelin SATB2 Ter119 IkBa NFkB cPARP gH2AX TFAM VDAC1 "
    "CytC Tau Notch1 SPARC LAMP5 GLUT3 ATP5A CS PNAd Lumican NeuroD1 mTOR Bax BIM AQP2 SFTPC Hepar1 Gata6 WGA Syk"
)
CONTROL_NAMES = (
    "G B Y UV Cis_2 BAR Pal3 Xenon Argon Lead Spare Free Unstained Nuc Mem Brightfield BF PH DIC TL Red Green "
    "FarRed Mock Ref Spike Norm Calib Fiducial Junk Test Tmp1 Unk Filler Oxide Spill PBS Amine Phalloidin TOPRO3"
)
KNOWN_NAMES = ("CD3", "CD4", "CD8", "CD19", "CD14", "CD56", "CD45", "CD68")
TEMPLATES = ("{}", "Mean.{}", "{}: Cell: Mean", "152Sm_{}", "Comp-PE-A :: {}")
describe_mismatch, may_name_control = markers._Panel._describe_mismatch, markers.may_name_control


def has_protein_name(name):
    text = markers.remove_tags(name).strip(" _-.:()")
    symbol = re.compile(rf"{markers._SYMBOL.pattern}|[A-Z][a-z]{{1,4}}[A-Z]{{1,2}}[a-z]?")
    return markers.names_state(name) or any(
        markers.get_marker(word)
        or (len(word) >= 3 and symbol.fullmatch(word))
        or (len(word) >= 6 and any(known.startswith(word.upper()) for known in load_markers()))
        for word in (text, *re.findall(r"[^\W_]+", text), *re.split(r"[\s_:()]+", text))
    )


def has_numbered_symbol(name):
    text = markers.remove_tags(name).strip(" _-.:()")
    words = [text, *re.findall(r"[^\W_]+", text)]
    return markers.names_state(name) or any(markers.get_marker(w) or markers._PROTEIN_NAME.fullmatch(w) for w in words)


def compare_values(panel, item, name):
    return describe_mismatch(panel, item, name) if panel._resembles_markers(item.values) else "dim or not skewed"


DESIGNS = {
    "convention": (lambda *_: None, has_protein_name),
    "any_name": (describe_mismatch, lambda _: True),
    "chosen": (describe_mismatch, lambda name: not may_name_control(name)),
    "protein_name": (describe_mismatch, has_protein_name),
    "no_acronym": (describe_mismatch, has_numbered_symbol),
    "similar_values": (compare_values, has_protein_name),
}


def select_design(name):
    markers._Panel._describe_mismatch, is_accepted = DESIGNS[name]
    markers.may_name_control = lambda text: not is_accepted(text)


def count_roles(names):
    values, roles = np.random.default_rng(0).lognormal(3, 1, (300, len(KNOWN_NAMES) + 1)), Counter()
    for name, template, index in product(names.split(), TEMPLATES, (4, len(KNOWN_NAMES))):
        columns = [Column(template.format(item)) for item in (*KNOWN_NAMES[:index], name, *KNOWN_NAMES[index:])]
        roles[markers.classify_markers(columns, values, True, None)[0][index].role] += 1
    return dict(roles)


if __name__ == "__main__":
    for design in DESIGNS:
        select_design(design)
        print(design, "markers", count_roles(MARKER_NAMES), "controls", count_roles(CONTROL_NAMES))
