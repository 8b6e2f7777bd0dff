import pytest

from tests.privacy.cohorts import LINKS, PANEL_CELL_COUNT, create_protein_cells
from tests.privacy.consortium import PARTNER, Consortium


@pytest.fixture(scope="package")
def consortium(tmp_path_factory):
    with Consortium(tmp_path_factory.mktemp("disclosure"), LINKS).serve() as consortium:
        consortium.prepare_dataset("panel", create_protein_cells(PANEL_CELL_COUNT), site=PARTNER)
        yield consortium
