"""What the name of a column says about it, if it names no known marker."""

import re
from collections.abc import Sequence
from itertools import product

from fedmatch.links.tags import remove_tags

# One of these words makes a name that of an annotation.
_ANNOTATION_WORD = re.compile(
    # Shape and texture
    r"area|perimeter|perim|length|width|height|diameter|radius|axis|eccentricity|ecc|solidity|extent|orientation|"
    r"circularity|circ|roundness|compactness|convexity|convex|concavit(y|ies)|elongation|caliper|feret|size|volume|"
    r"sphericity|euler|zernike|moments?|inertia|formfactor|aspect|angle|hull|shape|texture|haralick|granularity|"
    r"homogeneity|contrast|correlation|completeness|thickness|surface|"
    # Position and neighbourhood
    r"centroid|position|location|coords?|coordinates?|bbox|bounding|spatial|pixels?|px|voxels?|[xyz](min|max)|"
    r"distances?|dist|proximity|neighbou?rs?|neighbou?rhoods?|niche|nearest|delaunay|voronoi|smoothed|density|touching|"
    r"border|image(row|col)|depth|"
    # Identifiers and experimental design
    r"ids?|idx|index|number|num|uuid|cellid|imageid|objectid|sampleid|unnamed|parent|children|metadata|ident|"
    r"samples?|patients?|donors?|subjects?|individual|participant|animal|specimen|biopsy|case|cohort|batch|slide|"
    r"image|region|roi|fov|tile|core|spot|spots|tma|well|plate|lane|pool|library|replicate|experiment|acquisition|file|"
    r"filename|section|slice|group|groups|condition|treatment|stim|stimulation|dose|time(point)?|visit|day|days|week|"
    r"weeks|month|months|year|years|date|age|sex|gender|bmi|weight|stage|grade|survival|status|response|diagnosis|"
    # Results of an analysis
    r"labels?|classification|classifier|(meta|sub)?clusters?|clustering|leiden|louvain|phenograph|kmeans|flowsom|snn|"
    r"phenotypes?|celltypes?|annotations?|category|population|gates?|gated|gating|positive|positivity|negative|pos|"
    r"neg|scores?|confidence|probability|prob|likelihood|pvalue|pval|threshold|pct|percent|percentage|fraction|frac|"
    r"ratio|proportion|count|counts|ncount|nfeature|ngenes?|numi|umis?|reads|genes|features|transcripts?|probes?|"
    r"codewords?|detected|mito|ribo|doublets?|qc|quality|outlier|flag|phase|pseudotime|dpt|entropy|embedding|"
    r"latent|component|umap|tsne|visne|optsne|pca|phate|trimap|pacmap|diffmap|harmony|scvi|mds|nmf|dim|sizefactor|"
    r"signature|topic|module|embedsom|aucell|cytotrace|wanderlust|glcm|gabor"
)
# A name that consists of these words alone is that of an annotation.
_GENERIC_WORD = re.compile(
    r"[xyz]|n|no|nr|of|to|per|in|is|row|col|column|cells?|objects?|events?|nucle(us|i|ar)|cytoplasm|membrane|mask|"
    r"tissue|tumou?r|stroma|class|type|name|site|run|field|point|scene|frame|plane|layer|cycle|center|centre|edge|"
    r"global|local|absolute|um|µm|μm|mm|microns?|major|minor|left|right|top|bottom|total|sum|mean|median|min|max|std|"
    r"dev|raw|int|den|stddev|(raw)?intden|mode|skew|kurt|envelope|channel|nucl?|[xy](m|t|corr)|b[xy]|"
    r"intensity|factor|som|res|k|level|value|rank|order|state|lineage|compartment|round|ar|slope|cn|\d+"
)
# Words that are joined without a separator or a change of case, as in MAJORAXISLENGTH.
_ANY_WORDS = f"(?:{_ANNOTATION_WORD.pattern}|{_GENERIC_WORD.pattern})*"
_JOINED_WORDS = re.compile(rf"(?=[a-z]{{8}}){_ANY_WORDS}(?:{_ANNOTATION_WORD.pattern}){_ANY_WORDS}(?<!in)")
_EMBEDDING_AXIS = re.compile(
    r"(x[\W_])?(pc|dc|ica?|lsi|lv|ld|fa|fdl|.*umap|.*t-?sne|pca|dim|som|comp|diffusion[\W_]?map)[\W_]?\d+|"
    r".*(umap|t-?sne)[\W_]?[xyz]",
    re.IGNORECASE,
)
# Results are named after the parameters that produced them: pANN_0.25_0.09, wsnn_res.1.2.
_PARAMETER_VALUE = re.compile(r"[_.]0\.\d+_|[_.]res[_.]\d")
_CONTROL_CHANNELS = {
    reason: re.compile(rf"(?<![a-z])({pattern})(?![a-z])", re.IGNORECASE)
    for reason, pattern in {
        "nuclear stain": (
            r"dapi|hoechst|hoeschst|(ds)?dna(?![\W_]*(pk|lig|pol))|draq[57]?|syto|sytox|iridium|intercalator|nuclei|"
            r"icsk|nuclear[\W_]?stain|(?<!phospho.)(?<!\bp.)histone[\W_]*h?3(?![\W_]*(k\d|s\d|p|\(p))|^hh3|^h3$|ha?ematoxylin|eosin|ruthenium"
        ),
        "blank channel": (
            r"blank|empty|background|bckg|bkg|bg(\d[a-z]?)?|autofluorescence|autofluo|auto[\W_]?fl|af(?![\W_]?\d{3})|"
            r"environ(ment(al)?)?|baseline|elution|bleach(ed)?|"
            r"unused|^open$|^(control|ctrl)[\W_]*\d*$|noodle|noise|^none$|^na$|^chan[\W_]?\d+$"
        ),
        "viability stain": (
            r"live|dead|livedead|l/d|^ld$|viability|viab|cisplatin|cispt|zombie|7[\W_]?aad|fv[sd]|^pi$|ghost|aqua|"
            r"viakrome|calcein|^n(ear)?[\W_]?ir$"
        ),
        "proliferation dye": r"cfse|ctv|cell[\W_]?trace|(br|e|i)du",
        "segmentation stain": r"^seg(mentation)?[\W_]*\d*$",
        "dump channel": r"dump",
        "sample barcode": (
            r"mcb|^bc$|bc(?=[\W_]?\d)|barcodes?|hash(tag|ing)?|hto|cmo|sample[\W_]?tag|stabo|debarcode|"
            # The product numbers of TotalSeq's human and mouse hashtags.
            r"^(total[\W_]?seq[\W_]?)?[a-c][\W_]?0(25[1-9]|26[0-5]|30[1-9]|31[0-5])([\W_]+total[\W_]?seq\W?[a-c]?)?$"
        ),
        "negative control": r"^(fitc|tritc|cy[357])[\W_]n(eg)?\d+|no[\W_]?primary",
        "secondary antibody": r"^anti[\W_]?(rabbit|mouse|rat|goat|chicken|sheep)[\W_\d]*$|secondary",
        "acquisition parameter": (
            r"time|(event|cell)[\W_]?length|(eq\d?[\W_]?)?beads?|beaddist|^eq\d?$|^center$|^offset$|^width$|^residual$|"
            r"[vb]?(fsc|ssc)|^(fs|ss)(?=[\W_]|$)|scatter|light[\W_]?loss|(start|end)[\W_]push|pushes|"
            r"^t[lm]sw$|^hdr[\W_](ce|se|[tv])$"
        ),
        "unassigned reads": r"unmapped|no[\W_]match|bad[\W_]struct|ambiguous|total[\W_]reads",
    }.items()
}
# A letter, a colour, an imaging mode, a reagent or a placeholder. Some are abbreviations of proteins too.
_POSSIBLE_CONTROL = re.compile(
    r"([a-z]|uv|violet|blue|cyan|green|yellow|orange|(far.?)?red|magenta|gr[ae]y|white|"
    r"(bright|dark).?field|bf|dic|ph|tl|trans(mi(tted|ssion))?(.?light)?|shg|nuc|mem|cyto|"
    r"xenon|argon|lead|iodine|barium|oxide|cis|bar|pbs|amine|phalloidin|to.?pro|"
    r"unstained|spare|free|mock|ref(erence)?|spike|norm|calib(ration)?|fiducial|filler|spill(over)?|"
    r"junk|dummy|test|te?mp|unk(nown)?|other)([\W_]\d)?",
    re.IGNORECASE,
)
_ELEMENT = re.compile(r"(\d+[\W_]?)?(Au|Ba|C|Ca|Cl|Fe|K|Mg|Na|P|Si|Ta|Xe|Pb)([\W_]?\d\d\d?)?")
_CONTROL_PROBE = re.compile(
    r"(neg(ative)?[\W_]?(prb|probe|control\w*|\d)|system[\W_]?control|false[\W_]?code|blank[\W_]|"
    r"(unassigned|deprecated)[\W_]?codeword|ERCC-\d{5}|__[a-z]|N_(unmapped|multimapping|noFeature|ambiguous)).*",
    re.IGNORECASE,
)
_CELL_ID_COLUMNS = (
    r"cell ?ids?|cell id cell id",
    r"object ?id|object ?number|object",
    r"cell (name|label|barcode|index|number|num)|barcodes?|cell",
)
_ID_COLUMNS = (
    *_CELL_ID_COLUMNS,
    r"id|index level 0",
    r"|unnamed 0|index",
    r"(segmentation |mask |object )?label",
)
_FIELD_COLUMN = re.compile(
    r"(image|sample|slide|region|roi|fov|tile|core|point|file|field|analysis region)( ?(id|name|number|num|location))?"
    r"|region region"
)
_SPECIMEN_COLUMN = re.compile(
    r"(donor|patient|subject|case|specimen|biopsy|section|tma|well|batch|library|acquisition|scene|field of view|"
    r"unique region|orig ident)( ?(id|name|number|num))?"
)
# The words beside "x" and "y" in the name of a coordinate, with the preference for each; lower is better.
_COORDINATE_WORDS = {
    **dict.fromkeys(["global", "absolute", "slide", "fullres"], -3),
    **dict.fromkeys(["centroid", "center", "centre", "location", "position", "pos", "coord", "coordinate"], -1),
    **dict.fromkeys(["cell", "cells", "object", "spatial", "area", "shape", "info", "in", "of", "mean", "loc"], 0),
    **dict.fromkeys(["um", "µm", "μm", "m", "mm", "px", "pxl", "pixel", "pixels", "micron", "microns", "image"], 0),
    **dict.fromkeys(["nucleus", "nuclei", "nuclear", "nuc", "nucl", "mass", "weighted", "array"], 2),
    **dict.fromkeys(["local", "tile", "fov", "within", "withintile"], 5),
}
_AXIS_WORDS = (("x", "y"), ("col", "row"), ("column", "row"), ("imagecol", "imagerow"), ("1", "0"))


def split_words(name: str) -> list[str]:
    """Return the lower-case words of `name`, which may be in camel case."""
    name = re.sub(
        r"(?<=[a-z]{2})(?=[A-Z])|(?i:(?<=centroid)|(?<=center)|(?<=\bpos))(?=[XYxy](?![A-Za-z]))|(?<=\b[XYxy])(?=[A-Z][a-z]|(?i:m(?:in|ax)\b|pos|coord|cent))",
        " ",
        name,
    )
    return re.findall(r"[^\W_]+", name.lower())


def _has_annotation_word(name: str) -> bool:
    # FlowSOM is one word, although it is in camel case.
    words = [*split_words(name), *split_words(name.lower())]
    # ID2 is a gene, but cluster2 an annotation.
    words += [match[1] for word in words if (match := re.fullmatch(r"([a-z]{4,}|fov|roi|day)\d+", word))]
    has_word = any(
        _ANNOTATION_WORD.fullmatch(word) or (word.isalpha() and _JOINED_WORDS.fullmatch(word)) for word in words
    )
    return bool(has_word or _EMBEDDING_AXIS.fullmatch(name) or _PARAMETER_VALUE.search(name))


def is_annotation_name(name: str) -> bool:
    words = split_words(name)
    return _has_annotation_word(name) or all(map(_GENERIC_WORD.fullmatch, words)) or words[-1] == "cells"


def has_unknown_word(name: str) -> bool:
    """Whether a word of `name` is outside the vocabulary of annotations, as "HBV" in "HBV core"."""
    return any(not is_annotation_name(word) for word in split_words(name))


def is_annotation_among_genes(name: str, is_table: bool = True) -> bool:
    """Stricter than `is_annotation_name`, because many gene symbols are short words."""
    if is_table and re.fullmatch(r"\.\.\.\d+|X\.\d+|V1", name):  # R's names for unnamed columns, such as row numbers.
        return True
    if re.fullmatch(
        r"[A-Z][A-Za-z]*\d[A-Za-z\d.-]*|[A-Z][A-Za-z]{1,2}(?<!FOV)(?<!ROI)(?<!ID)(?i:(?<!age)(?<!sex)(?<!day))", name
    ):
        # A digit does not make a symbol of a name with a whole word: G2M.Score, Cluster1.
        words = re.findall(r"[A-Za-z][a-z]{4,}", name)
        has_word = is_table and any(_ANNOTATION_WORD.fullmatch(word.lower()) for word in words)
        return has_word or _EMBEDDING_AXIS.fullmatch(name) is not None
    words = split_words(name)
    if not is_table and not all(_ANNOTATION_WORD.fullmatch(word) or _GENERIC_WORD.fullmatch(word) for word in words):
        return False
    return _has_annotation_word(name) or name.lower() in ("", "x", "y", "z", "row", "col")


def find_axis_homonyms(names: Sequence[str]) -> set[str]:
    """Return the symbols, such as the genes ICA1 and PCA3, that are named like an axis of no embedding in `names`."""
    matches = [re.fullmatch(r"([A-Z][A-Za-z]{1,2})(\d+)", name) for name in filter(_EMBEDDING_AXIS.fullmatch, names)]
    axes = {match[0]: (match[1], int(match[2])) for match in matches if match}
    stems = {stem for stem, number in axes.values() if number in (0, 2) and (stem, 1) in axes.values()}
    return {name for name, (stem, _) in axes.items() if stem not in stems}


def is_control_probe(name: str) -> bool:
    return _CONTROL_PROBE.fullmatch(name) is not None


def find_control_reason(name: str) -> str | None:
    """Return why the channel `name` measures no protein of the cell, or None."""
    if _ELEMENT.fullmatch(name) and not re.fullmatch(r"[CKP]\d+|Ca\d", name):
        return "element channel"
    if is_control_probe(name):
        return "control probe"
    spellings = name, remove_tags(name).strip(" _-.()[]/:|")
    return next((reason for reason, words in _CONTROL_CHANNELS.items() if any(map(words.search, spellings))), None)


def may_name_control(name: str) -> bool:
    """Whether the whole of `name`, apart from its reporter, is as likely a control channel's as a marker's."""
    return _POSSIBLE_CONTROL.fullmatch(remove_tags(name).strip(" _-.:()")) is not None


def find_id_columns(names: Sequence[str]) -> list[int]:
    """Return the columns that are named like a cell id, the most specific first."""
    normalized_names = [" ".join(split_words(name)) for name in names]
    return [
        index
        for pattern in map(re.compile, _ID_COLUMNS)
        for index, name in enumerate(normalized_names)
        # An unnamed column is an index only in first position; elsewhere it results from a trailing delimiter.
        if pattern.fullmatch(name) and (name or index == 0)
    ]


def is_cell_id_name(name: str) -> bool:
    """Whether `name` says that the column identifies cells. A plain "ID" may be that of a patient."""
    return re.fullmatch("|".join(_CELL_ID_COLUMNS), " ".join(split_words(name))) is not None


def is_field_name(name: str) -> bool:
    """Whether the column `name` identifies an image or a field of view."""
    return _FIELD_COLUMN.fullmatch(" ".join(split_words(name))) is not None


def is_acquisition_name(name: str) -> bool:
    """Whether the column `name` identifies a field of view, or something that one belongs to, such as a donor."""
    return is_field_name(name) or _SPECIMEN_COLUMN.fullmatch(" ".join(split_words(name))) is not None


def find_coordinate_columns(names: Sequence[str]) -> list[list[int]]:
    """Return, for x and for y, the columns whose mean is the coordinate; an empty list if there are none."""
    spellings: dict[tuple[str, ...], list[int]] = {}
    for index, name in enumerate(names):
        spellings.setdefault(tuple(dict.fromkeys(split_words(name))), []).append(index)
    indices = {words: columns[0] for words, columns in spellings.items()}

    def rank_pair(pair: tuple[int, int]) -> tuple[bool, int]:
        """R names a column of row numbers X, which is not the partner of y."""
        x_case, y_case = (list(map(str.isupper, names[index])) for index in pair)
        return x_case != y_case, abs(pair[0] - pair[1])

    candidates = []
    for words in indices:
        for axis_rank, (x, y) in enumerate(_AXIS_WORDS):
            if x not in words or (x == "1" and "centroid" not in words):
                continue
            y_words, others = tuple(y if word == x else word for word in words), set(words) - {x}
            if y_words in indices and others <= _COORDINATE_WORDS.keys():
                rank = sum(_COORDINATE_WORDS[word] for word in others) + 2 * bool(axis_rank)
                x_index, y_index = min(product(spellings[words], spellings[y_words]), key=rank_pair)
                candidates.append((rank, [[x_index], [y_index]]))
            elif "min" in others:
                corners = [w for axis in (words, y_words) for w in (axis, tuple(v.replace("min", "max") for v in axis))]
                if all(corner in indices for corner in corners):
                    found = [indices[corner] for corner in corners]
                    candidates.append((3, [found[:2], found[2:]]))
    return min(candidates, default=(0, []))[1]
