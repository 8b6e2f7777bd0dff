"""Registers datasets as release 0.3.0 prepared them."""

from unittest.mock import patch

from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.site.commands import prepare


def use_earlier_rules():
    """Return a context manager. A digest that the present rules do not give selects those of release 0.3.0."""

    def prepare_earlier_dataset(*arguments, **options):
        return prepare_dataset(*arguments, **options | {"expected_digest": "0" * 64})

    return patch.object(prepare, "prepare_dataset", prepare_earlier_dataset)
