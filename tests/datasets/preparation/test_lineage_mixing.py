"""A simulated carcinoma, whose donors differ in every lineage, under the default donor floor."""

import functools

import numpy as np
import pytest

from fedmatch.datasets.composition import compute_composition
from fedmatch.datasets.floors import Floors, meets_floors
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.lineage_mixing import center_donors, split_stratified
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.errors import InputError
from fedmatch.lineages.overlap import read_overlap
from fedmatch.links.resolve import resolve_links
from fedmatch.protocol.spec import Parameters, Spec
from fedmatch.synthetic.sites import SyntheticSite
from fedmatch.synthetic.truth import TYPE_NAMES, generate_labels, get_links, list_lineages
from fedmatch.synthetic.writer import write_site
from tests.datasets.preparation.fixtures import get_members, prepare_file
from tests.method.harness import compute_result, run_in_process
from tests.site.earlier_rules import use_rules_of_0_4

CELL_COUNT, SEED = 12_000, 3
TUMOUR = TYPE_NAMES.index("Tumour")


def describe_site(side, scenario="carcinoma"):
    return SyntheticSite(side, CELL_COUNT, SEED, SEED, scenario)


@pytest.fixture(scope="module")
def prepare_site(tmp_path_factory):
    directory = tmp_path_factory.mktemp("carcinoma")

    @functools.cache
    def prepare_site(side, scenario="carcinoma", **options):
        site, path = describe_site(side, scenario), directory / f"{scenario}-{side}.h5ad"
        if not path.exists():
            write_site(site, path, thread_count=1)
        defaults = {"min_metacell_donors": 3, "donor_column": "donor", "lineages": list_lineages(site)}
        return prepare_file(path, side, **defaults | {"mixes_lineages": True} | options)

    return prepare_site


def get_shared_share(dataset):
    return dataset.shared_cell_count / dataset.cell_count


def match_datasets(protein, rna):
    links = resolve_links(protein.linkable_features, rna.linkable_features, get_links("carcinoma")).links
    run = run_in_process(protein, rna, Spec(protein.digest, rna.digest, links, Parameters()))
    assert run.reports[-1].failure is None
    return run


def list_tumour_partners(protein, rna, run, scenario):
    """Return the most frequent type in the partner of each protein tumour cell, or -1."""
    protein_types, rna_types = (generate_labels(describe_site(side, scenario)) for side in ("protein", "rna"))
    metacell_types = np.array([np.bincount(rna_types[rows]).argmax() for rows in get_members(rna)])
    pair_types = np.append(metacell_types[compute_result(run, "rna")["pair_metacells"]], -1)
    return pair_types[compute_result(run, "protein")["pair"]][protein_types[protein.cell_order] == TUMOUR]


def test_mixing_shares_most_of_the_cells_that_release_0_4_kept_local(prepare_site):
    """Release 0.4.0 shares 15% of the RNA cells of `mibi_dcis`."""
    with use_rules_of_0_4():
        earlier = prepare_site.__wrapped__("rna")
    dataset = prepare_site("rna")
    assert get_shared_share(earlier) < 0.2
    assert get_shared_share(dataset) > 0.6
    assert "epithelial" in earlier.misrepresented_lineages
    assert not dataset.misrepresented_lineages
    assert "epithelial" in dataset.mixed_lineages


@pytest.mark.parametrize("options", [{}, {"metacell_count": 100}, {"min_metacell_donors": 2, "min_metacell_size": 5}])
def test_mixed_metacells_meet_the_floors_and_the_limit_of_their_number(prepare_site, options):
    dataset = prepare_site("rna", **options)
    floors = Floors(options.get("min_metacell_size", 10), options.get("min_metacell_donors", 3))
    members = np.split(dataset.cell_donors, dataset.metacell_offsets[1:-1])[: dataset.shared_metacell_count]
    assert dataset.mixed_lineages
    assert dataset.shared_metacell_count <= dataset.options.metacell_count
    assert all(meets_floors(donors, floors.min_cell_count, floors.min_donor_count) for donors in members)


def test_mixing_does_not_depend_on_the_thread_count(prepare_site):
    assert prepare_site("rna", thread_count=3).digest == prepare_site("rna").digest


def test_tumour_cells_are_matched_to_the_mixed_tumours(prepare_site):
    protein, rna = prepare_site("protein"), prepare_site("rna")
    partner_types = list_tumour_partners(protein, rna, match_datasets(protein, rna), "carcinoma")
    assert np.mean(partner_types == TUMOUR) > 0.7
    assert np.mean(partner_types == TYPE_NAMES.index("Normal epithelium")) < 0.1


def test_without_mixing_the_lineage_stays_local_and_both_sites_learn_the_cause(prepare_site):
    protein, rna = prepare_site("protein", "tumour"), prepare_site("rna", "tumour", mixes_lineages=False)
    assert (rna.mixed_lineages, rna.lineages.local) == ((), ("epithelial",))
    assert "epithelial" not in rna.lineages.possible
    (warning,) = (text for text in compute_composition(rna).warnings if "epithelial" in text)
    assert "donor floor" in warning
    assert "mix_lineages = true" in warning
    run = match_datasets(protein, rna)
    assert np.mean(list_tumour_partners(protein, rna, run, "tumour") < 0) > 0.9
    assert "donor floor" in read_overlap(run.reports[-1].metrics).describe_exclusions(run.spec)[0]


def test_refusal_of_a_dataset_without_a_shared_lineage_names_the_remedy(tmp_path):
    write_site(SyntheticSite("rna", 1000, SEED, SEED, "carcinoma"), path := tmp_path / "rna.h5ad", thread_count=1)
    options = {"min_metacell_donors": 3, "donor_column": "donor"}
    assert prepare_file(path, "rna", mixes_lineages=True, **options).mixed_lineages
    with pytest.raises(InputError, match=r"donor floor keeps these lineages local.*mix_lineages = true"):
        prepare_file(path, "rna", **options)


def test_stratified_regions_have_equal_shares_of_donors_and_follow_the_states_within_them():
    random = np.random.default_rng(0)
    donors, states = random.choice(4, 4096, p=[0.4, 0.3, 0.2, 0.1]), random.choice([-1, 1], 4096)
    points = random.normal(0, 3000, (4, 8))[donors] + 1000 * states[:, None] + random.normal(0, 300, (4096, 8))
    points = points.astype(np.int16)
    center_donors(points, np.zeros(4096, np.int8), donors)
    assert np.ptp([points[donors == donor].mean(axis=0) for donor in range(4)], axis=0).max() <= 1
    regions = list(split_stratified(points, np.arange(4096), donors, 64))
    assert sorted(np.concatenate(regions)) == list(range(4096))
    assert np.ptp([np.bincount(donors[rows], minlength=4) for rows in regions], axis=0).max() <= 2
    assert np.mean([abs(states[rows].mean()) for rows in regions]) > 0.95


def test_real_tumours_of_release_0_4_regain_their_digest_and_are_recognised(shared_data, tmp_path):
    digest = "9aaef244054bf42e14f2720cf54a5dbabd1794a6503662bce2d34a9c18c8d4c0"
    options = PrepareOptions("rna", min_metacell_donors=3, donor_column="donor", value_scale="counts")
    path = shared_data / "mibi_dcis" / "rna.h5ad"
    dataset = prepare_dataset(path, tmp_path / "restored", options, thread_count=1, expected_digest=digest)
    assert dataset.digest == digest
    assert "epithelial" in dataset.misrepresented_lineages
