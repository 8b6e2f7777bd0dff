"""The vote, and the label map."""

from itertools import permutations

import numpy as np
import pandas as pd
import pytest

from fedmatch.atlas.agreement import PartnerLabels, compare_partners
from fedmatch.atlas.consensus import VoteCounter
from fedmatch.atlas.label_map import create_label_rules, map_labels
from fedmatch.errors import InputError

NAN = np.nan
PARTNERS = [
    (("T", "B"), [0, 0, 1, -1, -1, 0], [0.3, 0.1, 0.5, NAN, 0.9, 0.0]),
    (("CD4", "", "T", "T"), [2, 3, 2, -1, 1, -1], [0.3, 0.1, 0.5, NAN, 0.9, NAN]),
    (("B",), [0, 0, -1, -1, -1, -1], [0.5, 0.9, NAN, NAN, NAN, NAN]),
]


@pytest.mark.parametrize("partners", list(permutations(PARTNERS)))
def test_heaviest_label_wins_in_any_order_of_partners(partners):
    counter = VoteCounter(6)
    for names, codes, weights in partners:
        counter.add_partner(names, np.array(codes), np.array(weights, np.float32))
    names, codes, scores = counter.compute_consensus()
    assert [names[code] if code >= 0 else None for code in codes] == ["T", "B", "B", None, None, "T"]
    np.testing.assert_allclose(scores, np.array([0.6, 0.9, 0.5, NAN, NAN, 0]) / 3, atol=1e-4)


def test_rule_of_a_site_replaces_the_general_one():
    rules = create_label_rules({("a", "Mono"): "Monocyte", "Mono": "Myeloid", "Doublet": None})
    labels = ["Mono", "Doublet", "Myeloid", "mono"]
    assert map_labels(rules, "a", labels) == (["Monocyte", "", "Myeloid", "mono"], ["mono"])
    assert map_labels(rules, "b", labels) == (["Myeloid", "", "Myeloid", "mono"], ["mono"])
    assert map_labels((), "a", labels) == (labels, [])


def test_missing_target_of_a_series_casts_no_vote():
    assert create_label_rules(pd.Series({"Doublet": float("nan")})) == create_label_rules({"Doublet": None})


def test_map_that_a_spreadsheet_saved_equals_a_clean_one(tmp_path):
    text = 'Label;Atlas_Label;Site\r\n"T; naïve";T;\r\nNone;None;a\r\nDoublet;;\r\n;;\r\n'
    (path := tmp_path / "map.csv").write_text(text, encoding="utf-8-sig")
    assert create_label_rules(path) == create_label_rules({"T; naïve": "T", ("a", "None"): "None", "Doublet": None})


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("from,to\nB,B cell\n", "no header row with the columns label and atlas_label"),
        ("label,atlas_label\n", "no rows below its header"),
        ("label,atlas_label\n,B\n", "line 2: the label field is empty"),
        ("label,atlas_label\nB,B cell\nB,Plasma\n", "gives 'B' two targets"),
        ("label,atlas_label,sites\nB,B cell,a\n", "unknown column 'sites'"),
    ],
)
def test_invalid_map_names_the_cause(tmp_path, text, message):
    (path := tmp_path / "map.csv").write_text(text)
    with pytest.raises(InputError, match=message):
        create_label_rules(path)


def test_only_the_partner_with_swapped_labels_is_flagged():
    generator = np.random.default_rng(0)
    truth = generator.integers(4, size=2000)
    vocabularies = ["ABCD", "ABCD", "ACBD", "ABCC"]  # The last partner merely lacks a label.
    partners = [
        PartnerLabels(
            names,
            np.where(generator.random(2000) < 0.8, truth, generator.integers(4, size=2000)),
            generator.random(2000),
        )
        for names in vocabularies
    ]
    agreements = compare_partners(partners)
    assert [item.swapped_labels for item in agreements] == [[], [], [("B", "C")], []]
    assert np.argmin([item.share for item in agreements]) == 2
    assert compare_partners(partners[:1]) == [(None, [])]


def test_swap_is_flagged_although_one_label_never_wins_among_the_others():
    truth, weights = np.repeat([0, 1, 2], 100), np.ones(300)
    partners = [PartnerLabels(names, truth, weights) for names in ("ABC", "ABB", "ABB", "CBA")]
    assert [item.swapped_labels for item in compare_partners(partners)][-1] == [("A", "C")]


def test_confusion_in_one_direction_is_no_swap():
    """The last partner gives most cells of A the label B, but the cells that it labels A are A."""
    truth = np.repeat([0, 0, 1], [30, 900, 30])
    partners = [PartnerLabels("AB", codes, np.ones(960)) for codes in (truth, truth, np.repeat([0, 1], [30, 930]))]
    assert [item.swapped_labels for item in compare_partners(partners)] == [[], [], []]
