from unittest import mock

import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.errors import InputError
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.synthetic.sites import SyntheticSite
from tests.site.sites import create_site


def test_other_content_under_a_taken_name_is_refused_before_the_preparation(tmp_path):
    layout = create_site(tmp_path)

    def register_source(cell_count, seed):
        source = SyntheticSite("protein", cell_count, seed, 1)
        return register_dataset(layout, "blood", source, PrepareOptions("protein"), thread_count=1)

    assert register_source(400, 1) == register_source(400, 1)
    with mock.patch("fedmatch.site.commands.prepare.prepare_dataset", side_effect=AssertionError):
        for arguments in ((500, 1), (400, 2)):
            with pytest.raises(InputError, match="use another name"):
                register_source(*arguments)
