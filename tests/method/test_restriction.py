import numpy as np

from fedmatch.lineages.reasons import MATCHED, MISSING_LINEAGE
from fedmatch.method.site import restriction


def test_a_type_that_the_restriction_makes_rare_gains_mass(site_only_case, monkeypatch):
    monkeypatch.setattr(restriction, "_MAX_FITTED_ROW_COUNT", 200)
    dataset, labels = (values[1] for values in site_only_case)
    types, random = labels[dataset.metacell_offsets[:-1]], np.random.default_rng(0)
    is_largest = types == np.bincount(types).argmax()
    is_excluded = is_largest & (random.random(len(types)) < 0.75)
    part = restriction.Restriction(dataset, np.where(is_excluded, MISSING_LINEAGE, MATCHED))
    rows = random.permutation(len(part.metacells))
    ratios = part.compute_masses(rows) / dataset.metacell_masses[part.metacells[rows]]
    is_rare = is_largest[part.metacells[rows]]
    for section in (slice(200), slice(200, None)):
        assert ratios[section][is_rare[section]].mean() > 1.05 * ratios[section][~is_rare[section]].mean()
