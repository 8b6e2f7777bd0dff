"""Registers datasets as earlier releases prepared them."""

from unittest.mock import patch

from fedmatch.datasets.preparation import prepare
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.preparation.rules import Rules
from fedmatch.site.commands import prepare as prepare_command


def use_earlier_rules():
    """Return a context manager. A digest that the present rules do not give selects those of release 0.3.0."""

    def prepare_earlier_dataset(*arguments, **options):
        return prepare_dataset(*arguments, **options | {"expected_digest": "0" * 64})

    return patch.object(prepare_command, "prepare_dataset", prepare_earlier_dataset)


def use_rules_of_0_4():
    """Return a context manager in which every preparation has the rules of release 0.4.0."""
    return patch.object(prepare, "_select_rules", lambda write_arrays, _: write_arrays(Rules.RELEASE_0_4))


def use_rules_of_0_5():
    """Return a context manager in which every preparation has the rules of release 0.5.0."""
    return patch.object(prepare, "_select_rules", lambda write_arrays, _: write_arrays(Rules.RELEASE_0_5))
