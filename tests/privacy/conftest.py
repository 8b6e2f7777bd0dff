import pytest

from tests.privacy.cohorts import LINKS, PANEL_CELL_COUNT, create_protein_cells
from tests.privacy.consortium import PARTNER, SENDER, Consortium


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    with Consortium(tmp_path_factory.mktemp("disclosure"), LINKS).serve() as consortium:
        for site in (PARTNER, SENDER):  # Links that are chosen to probe the data lower a run's quality.
            consortium._update_policy(site, accept_inconclusive=True)
        consortium.prepare_dataset("panel", create_protein_cells(PANEL_CELL_COUNT), site=PARTNER)
        yield consortium
