"""An attribute of the donors that is part of one cell type's label."""

import numpy as np
import pytest

from tests.releases.test_columns import DONORS, TRUE_TYPES, assert_refused

MINORITY_ATTRIBUTE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the guard needs two complementary values, or most of the cells"
)


@pytest.mark.parametrize("subtype_count", [2, pytest.param(3, marks=MINORITY_ATTRIBUTE)])
def test_diagnosis_in_the_label_of_one_type_is_refused(subtype_count):
    donors = 2 * DONORS + np.arange(len(DONORS), dtype=np.int32) % 2
    diagnoses = np.array(["tumour ER+", "tumour HER2+", "tumour TNBC"], object)[donors % subtype_count]
    assert_refused(np.where(TRUE_TYPES == "B", diagnoses, TRUE_TYPES), donors=donors)
