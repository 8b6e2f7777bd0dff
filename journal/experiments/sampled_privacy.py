"""A pytest plugin that samples 70% of the cells in every preparation. See prepare-sampling.md.

The default cohort grows accordingly, because a real sample never lowers the number of meta-cells.
Usage: python -m pytest -p journal.experiments.sampled_privacy tests/privacy
"""

from fedmatch.datasets.preparation import prepare
from fedmatch.datasets.preparation.sampling import plan_sampling
from tests.privacy.cohorts import create_rna_cells

SHARE = 0.7

prepare.plan_sampling = lambda donor_sizes, _: plan_sampling(donor_sizes, int(SHARE * donor_sizes.sum()))
donor_count, cells_per_donor, extra_genes = create_rna_cells.__defaults__
create_rna_cells.__defaults__ = donor_count, round(cells_per_donor / SHARE), extra_genes
