"""A registered dataset keeps its value scale when a later release finds that scale ambiguous."""

import shutil
from unittest.mock import Mock

import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources import scale
from fedmatch.datasets.sources.scale import AmbiguousScaleError
from fedmatch.site.commands.prepare import register_dataset, restore_dataset
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.prepare_command import format_prepare_command
from fedmatch.site.storage.datasets import open_dataset
from tests.datasets.preparation.fixtures import generate_counts, write_matrix
from tests.site.governance.cohorts import REMAINING_COUNTS, Site, create_cohort
from tests.site.sites import create_site


@pytest.fixture
def layout(tmp_path):
    return create_site(tmp_path)


@pytest.fixture(params=["intact", "lost"])
def registration(request, layout, tmp_path, monkeypatch):
    path = write_matrix(tmp_path, generate_counts(600, seed=0)[0])
    registration = register_dataset(layout, "cells", str(path), PrepareOptions("protein"), thread_count=1)
    monkeypatch.setattr(scale, "infer_value_scale", Mock(side_effect=AmbiguousScaleError("ambiguous scale", "log")))
    for root in layout.dataset_roots if request.param == "lost" else ():
        shutil.rmtree(root)
    return registration


def test_restore_uses_the_registered_scale(layout, registration):
    restore_dataset(layout, registration, thread_count=1)
    assert open_dataset(layout, registration.info.digest).options == registration.options


def test_repeated_preparation_uses_the_registered_scale(layout, registration):
    repeated = register_dataset(layout, "cells", registration.source, registration.options, thread_count=1)
    assert repeated.key == registration.key


def test_other_content_does_not_inherit_the_scale(layout, registration, tmp_path):
    shutil.move(write_matrix(tmp_path, generate_counts(600, seed=1)[0]), registration.source)
    options = PrepareOptions("protein", lineages=("T", "B"))
    with pytest.raises(AmbiguousScaleError):
        register_dataset(layout, "cells", registration.source, options, thread_count=1)


def test_successor_and_printed_command_keep_the_inferred_scale_after_a_withdrawal(tmp_path, monkeypatch):
    site = Site(tmp_path)
    registration = site.prepare_cells("study", create_cohort())
    assert "--value-scale" not in format_prepare_command(site.layout, registration, Policy())
    monkeypatch.setattr(scale, "infer_value_scale", Mock(side_effect=AmbiguousScaleError("ambiguous scale", "log")))
    site.withdraw_donor("study", "P1")
    assert site.count_cells("study") == REMAINING_COUNTS and site.is_usable("study")
    assert "--value-scale counts" in format_prepare_command(site.layout, registration, Policy())
