"""The parts of a channel name that say how an antibody is labelled or sold, and not what it binds."""

import re

# Elements that instruments record without an antibody.
_TRACE_ISOTOPE_MASSES = {
    **{"Ar": "3[68]|40", "Sc": "45", "Ti": "4[6-9]|50", "Cr": "5[0234]", "Mn": "55", "Fe": "5[4678]", "Co": "59"},
    **{"Ni": "58|6[0124]", "Cu": "6[35]", "Zn": "6[4678]|70", "Ga": "69|71", "Ge": "7[02346]", "As": "75"},
    **{"Se": "7[4678]|8[02]", "Br": "79|81", "Kr": "78|8[02346]", "Rb": "8[57]", "Sr": "8[4678]", "Zr": "9[01246]"},
    **{"Nb": "93", "Mo": "9[245678]|100", "Hg": "19[689]|20[0124]", "Tl": "20[35]", "Th": "232", "U": "23[58]"},
}
_ISOTOPE_MASSES = {
    "Y": "89",
    **_TRACE_ISOTOPE_MASSES,
    "Ru": "9[689]|10[0-4]",
    "Rh": "103",
    "Pd": "10[24568]|110",
    "Ag": "10[79]",
    "In": "11[35]",
    "Sn": "11[2-9]|12[024]",
    "Sb": "12[13]",
    "Te": r"12\d|130",
    "I": "127",
    "Xe": "12[4689]|13[0-6]",
    "Cs": "133",
    "Ba": "13[0-8]",
    "La": "13[89]",
    "Ce": "13[68]|14[02]",
    "Pr": "141",
    "Nd": "14[2-8]|150",
    "Sm": "14[4789]|15[024]",
    "Eu": "15[13]",
    "Gd": "15[2-8]|160",
    "Tb": "159",
    "Dy": "15[68]|16[0-4]",
    "Ho": "165",
    "Er": "16[2-8]|170",
    "Tm": "169",
    "Yb": "168|17[0-6]",
    "Lu": "17[56]",
    "Hf": "17[4-9]|180",
    "Ta": "181",
    "W": "18[2-6]",
    "Re": "18[57]",
    "Os": r"18[6-9]|19[02]",
    "Ir": "19[13]",
    "Pt": "19[24568]",
    "Au": "197",
    "Pb": "20[4678]",
    "Bi": "209",
}
_UNCONJUGATED_ELEMENTS = ("ArAr", "Ru", "I", "Xe", "Cs", "Ba", "Os", "Ir", "Pb")
"""Contaminants and stains of nucleic acids, with which no antibody is labelled."""
_BARCODING_ELEMENTS = ("Pd", "Cd", "In", "Sn", "Te", "Pt")
_CONTROL_ELEMENTS = ("Rh", "Pd", "Sn", "Te", "Ce", "Ta", "Pt", "Au")
"""Barcodes, viability stains, beads and slide coatings. Few antibodies are labelled with them."""
_CADMIUM_MASSES = "10[68]|11[0-46]"
_UPPER_CASE_CADMIUM = re.compile(rf"(?<![A-Za-z0-9])CD(?=(?:{_CADMIUM_MASSES})(?:D[IiDd])?(?![A-Za-z0-9]))")
# Hyperion writes Er(170), and R puts an X before a leading digit.
_ISOTOPE = r"{symbol}(?:[ _.-]?(?:{mass})| ?[(\[](?:{mass})[)\]])|(?:^X)?(?:{mass})[ _.-]?{element}"
_ISOTOPES = {
    **{name: _ISOTOPE.format(symbol=name, element=name, mass=mass) for name, mass in _ISOTOPE_MASSES.items()},
    # CD111 is a marker, and Cd111 an isotope.
    "Cd": _ISOTOPE.format(symbol="(?-i:Cd)", element="Cd", mass=_CADMIUM_MASSES),
    "ArAr": "ArAr[ _.-]?80|80[ _.-]?ArAr",
}
_METAL, _UNCONJUGATED_METAL, _BARCODING_METAL, _CONTROL_METAL = (
    re.compile(rf"(?:{isotope})\)?D[id](?![a-z])|(?<![a-z0-9])(?:{isotope})(?![a-z0-9])", re.IGNORECASE)
    for elements in (_ISOTOPES, _UNCONJUGATED_ELEMENTS, _BARCODING_ELEMENTS, _CONTROL_ELEMENTS)
    for isotope in ["|".join(_ISOTOPES[element] for element in elements)]
)
_NUMBERED_DYES = (
    r"alexa(?:[\W_]?fluor)?|af|ax|a(?=[4-7]\d\d)|bv|buv|bb|ry|rb(?=[5-7]\d\d)|sb|super[\W_]?bright|e[\W_]?fluor|ef|"
    r"c[\W_]?fluor[\W_]?[a-z]{0,3}|brilliant[\W_]?(?:violet|ultra[\W_]?violet|blue)|opal(?:[\W_]?polaris)?|atto|"
    r"dylight|cf|spark[\W_]?[a-z]*|fire|dazzle|vio|nova[\W_]?fluor[\W_]?[a-z]*|qdot|qd|argo(?:[\W_]?fluor)?|"
    r"v(?=[4-8]\d\d)|r(?=[67]\d\d)|b(?=[5-7]\d\d)|yg|uv"
)
_DYE = (
    rf"(?:{_NUMBERED_DYES})[\W_]?\d{{3}}l?|fitc|tritc|pe|apc|percp|ecd|pc[57](?:\.5)?|amcyan|h7|"
    r"cy(?:anine)?[\W_]?[2357](?:[._-]5)?|pac(?:ific)?[\W_]?(?:blue|orange)|texas[\W_]?red|tx[\W_]?red|"
    r"vio[\W_]?(?:blue|green)|krome[\W_]?orange|biotin|fl[\W_]?\d\d?|[vbyr]l\d"
)
_FLUOROPHORE = re.compile(
    rf"(?<![a-z0-9])(?:(?:fj)?comp[\W_])?(?:(?:{_DYE})[\W_]?)*(?:{_DYE})(?:[-._ ][AHW])?(?![a-z0-9])|"
    # Any other dye, by its wavelength and pulse suffix after a stain: "CCR7 PB450-A".
    r"(?<=\w[ -])(?!cd\d)[a-z]{2,}[3-8]\d\d-[AHW]$",
    re.IGNORECASE,
)
_PRODUCT = re.compile(
    r"(?<![a-z0-9])(?:total[\W_]?seq(?:[\W_]?[a-d](?:[\W_]?\d{4})?)?|adt|cite|prot|protein(?=$)|(?<!tcr.)ab|abseq|pabo|"
    r"antibody|a[hm][sm]\d{4}|[a-d]\d{4}(?=[\W_])|(?-i:[ACGT]{10,})|recombinant|anti|human|hu|mouse|ms|hums(?:rt)?|rat|rabbit|"
    r"goat|cyc(?:le)?[\W_]?\d+(?:[\W_]?ch[\W_]?\d+)?|ch(?:annel)?[\W_]?\d+|^channel|(?:fj)?comp|(?:barcode|bx|rx)\d{3}|"
    r"\d{3}[\W_]?nm)(?![a-z0-9])",
    re.IGNORECASE,
)
# Clinical cytometry prefixes the site of staining: cyCD3, smIgM, nuTdT. The "c" of cPARP means cleaved.
_STAINING_SITE = re.compile(r"(?<![A-Za-z0-9])(?:(?:cyt?|sm|nu|ic)(?=[A-Z][A-Za-z])|[csm](?=CD\d)|[cs](?=Ig))")
_SPECIES_PREFIX = re.compile(r"(?<![A-Za-z0-9])(?:(?:hu|ms|mu)(?=[A-Z][A-Za-z])|(?:h|Hu|Ms|Mu|HU)(?=CD\d))")
_ANTIBODY_TAG = re.compile(
    r"[\W_]pAbO|total[\W_]?seq|^(adt|ab|cite|prot)[-_:.]|[-_.](adt|ab|prot|protein)$", re.IGNORECASE
)
_ISOTYPE_CONTROL = re.compile(
    r"isotype|(?<![a-z])(?:iso(?![a-z])|(?:mouse|rat|hamster|rabbit|goat|ms|rb|rt|gt|ham?|m|r)[\W_]*ig[gmae])|"
    r"ig[gm](?:\d[abc]?)?[\W_]*(?:k(?:appa)?[\W_]*)?(?:control|ctrl)|igg\d[abc]?(?![\W_]*\d)",
    re.IGNORECASE,
)


def has_antibody_tag(name: str) -> bool:
    """Whether `name` has a prefix or suffix by which sequencing pipelines tell antibodies from genes."""
    return _ANTIBODY_TAG.search(name) is not None


def is_isotype_control(name: str) -> bool:
    """Whether `name` is an immunoglobulin of a host species. "anti-mouse IgM" is an antibody against one."""
    return _ISOTYPE_CONTROL.search(re.sub(r"(?i)anti[\W_]*(mouse|rat)|^Ms\.(?=Ig[DMAE]$)", "", name)) is not None


def is_metal(name: str) -> bool:
    """Whether `name` consists of isotopes alone, as the name of an unused mass channel does."""
    return _METAL.search(name) is not None and not re.search(r"[^\W_]", _METAL.sub("", name))


def has_unconjugated_metal(name: str) -> bool:
    return _UNCONJUGATED_METAL.search(name) is not None


def has_barcoding_metal(name: str) -> bool:
    return _BARCODING_METAL.search(name) is not None


def has_control_metal(name: str) -> bool:
    return _CONTROL_METAL.search(name) is not None


def has_metal(name: str) -> bool:
    return _METAL.search(name) is not None


def normalize_cadmium(name: str) -> str:
    """Return `name` with Cd116 in place of CD116, if it has further text but no other isotope."""
    normalized_name = _UPPER_CASE_CADMIUM.sub("Cd", name)
    return name if has_metal(name) or is_metal(normalized_name) else normalized_name


def has_fluorophore(name: str) -> bool:
    return _FLUOROPHORE.search(name) is not None


def has_reporter(name: str) -> bool:
    """Whether `name` mentions an isotope or a fluorophore."""
    return bool(_METAL.search(name) or _FLUOROPHORE.search(name))


def remove_tags(name: str) -> str:
    """Return `name` with "_" in place of isotopes, fluorophores, cycles, species, staining sites and products."""
    for pattern in (_METAL, _FLUOROPHORE, _PRODUCT, _STAINING_SITE, _SPECIES_PREFIX):
        name = pattern.sub("_", name)
    return name
