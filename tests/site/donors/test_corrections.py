"""Declarations after an import: links, a donor column, and corrected ids."""

import json
import shutil
from types import SimpleNamespace
from unittest.mock import Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.cli.node import parse_server
from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.commands.prepare import restore_dataset
from fedmatch.site.daemon.erasures import ErasureWorker
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.donors.links import link_persons
from fedmatch.site.donors.records import DonorId
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.inventory import list_dataset_statuses
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.withdrawal import withdraw_person
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import get_dataset_directories, open_dataset
from fedmatch.site.storage.records import read_site_record
from fedmatch.transport.config import write_node_config
from fedmatch.transport.servers import ServerPool
from tests.site.donors.runs import OPEN_POLICY, store_run
from tests.site.governance.cohorts import (
    ALL_COUNTS,
    REMAINING_COUNTS,
    SWAPPED_IDS,
    create_other_cohort,
    get_persons,
    rename_cells,
    rename_donors,
)


def test_link_extends_a_withdrawal_to_the_other_id(site, cohort, capsys):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("biopsies", rename_donors(create_other_cohort()), cohort="trial")
    for _ in range(2):
        site.run_command("donors", "link", "trial:s-1", "default:P1")
    capsys.readouterr()
    site.run_command("donors")
    assert "11 person(s), of whom 0 have" in (output := capsys.readouterr().out)
    assert "  default:P1 = trial:S1  blood, biopsies\n" in output
    site.withdraw_donor("biopsies", "S1")
    assert site.count_cells("blood", 0) == site.count_cells("biopsies", 0) == REMAINING_COUNTS
    capsys.readouterr()
    site.run_command("donors", "--json")
    ids = [{"cohort": "default", "id": "P1"}, {"cohort": "trial", "id": "S1"}]
    assert json.loads(capsys.readouterr().out)[1] == {"ids": ids, "is_withdrawn": True, "datasets": []}


def test_link_erases_nobody_and_needs_known_ids(site, cohort):
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    with pytest.raises(InputError, match="site withdraw --cohort default --donor P2"):
        site.run_command("donors", "link", "default:P1", "default:P2")
    with pytest.raises(NotFoundError, match="no donor 'P2' of cohort trial"):
        site.run_command("donors", "link", "default:P3", "trial:P2")
    with pytest.raises(InputError, match="COHORT:ID"):
        site.run_command("donors", "link", "default:P3", "P2")
    assert len(read_registry(site.layout).person_ids) == 6 and site.count_cells("blood") == REMAINING_COUNTS


@pytest.mark.parametrize(("min_donor_count", "is_usable"), [(3, True), (6, False)])
def test_link_within_a_dataset_changes_what_its_floor_counts(site, cohort, min_donor_count, is_usable):
    first = site.prepare_cells("blood", cohort, min_metacell_donors=min_donor_count)
    site.run_command("donors", "link", "default:P4", "default:P1")
    assert first.info.digest in read_registry(site.layout).overcounting_digests
    assert site.is_usable("blood") == is_usable
    if is_usable:
        assert open_dataset(site.layout, site.get_digest("blood")).donor_names == ("P0", "P1", "P2", "P3", "P5")
    site.withdraw_donor("blood", "P4")
    for version in range(len(find_registration(site.layout, "blood").list_versions())):
        assert site.count_cells("blood", version) == [200, 0, 200, 200, 0, 200]


@pytest.mark.parametrize("command", ["assign", "prepare", "withdraw"])
def test_dataset_without_donors_gets_them_for_its_earlier_version_too(site, cohort, command, capsys):
    cohort.X[::7] = 0
    site.prepare_cells("blood", cohort, donor_column=None)
    with pytest.raises(InputError, match="--donor-column"):
        site.withdraw_donor("blood", "P1")
    if command == "prepare":
        site.prepare_cells("blood", cohort, min_metacell_donors=3)
    (site.directory / "blood.h5ad").unlink()
    if command == "assign":
        site.run_command("donors", "assign", "blood", "--donor-column", "donor")
    site.withdraw_donor("blood", "P1", donor_column="donor" if command == "withdraw" else None)
    assert [site.count_cells("blood", version) for version in range(3)] == [REMAINING_COUNTS] * 3
    assert site.read_stored_cells("blood") == site.read_cells("blood") and site.is_usable("blood")


def test_cells_of_a_dataset_without_donors_need_those_before_another_import(site, cohort):
    for name in ("first", "second"):
        site.prepare_cells(name, rename_cells(cohort, name), donor_column=None)
    with pytest.raises(InputError, match="site donors assign first --donor-column"):
        site.prepare_cells("blood", cohort)
    for name in ("first", "second"):
        site.run_command("donors", "assign", name, "--donor-column", "donor")
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("first", 0) == site.count_cells("second", 0) == REMAINING_COUNTS


def test_assignment_erases_a_person_who_has_withdrawn_before(site, cohort, capsys):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("biopsies", create_other_cohort(), donor_column=None)
    with pytest.raises(
        InputError, match=r"(?s)known cells are erased.*dataset biopsies is not used.*donors assign biopsies"
    ):
        site.withdraw_donor("blood", "P1")
    assert "Dataset biopsies has no donors" in capsys.readouterr().out and site.count_cells("blood") == REMAINING_COUNTS
    with pytest.raises(InputError, match=r"nothing was erased.*already has the donor ids"):
        site.withdraw_donor("biopsies", "P1", donor_column="donor")
    site.run_command("donors", "assign", "biopsies", "--donor-column", "donor", "--cohort", "default")
    assert site.count_cells("biopsies", 0) == site.count_cells("biopsies") == REMAINING_COUNTS
    assert site.read_stored_cells("biopsies") == site.read_cells("biopsies")
    site.withdraw_donor("blood", "P1")


@pytest.mark.parametrize("name", ["blood", "corrected"])
def test_corrected_swap_is_a_question_and_then_applies_to_the_stored_cells(site, cohort, name):
    site.prepare_cells("blood", rename_donors(cohort, SWAPPED_IDS))
    with pytest.raises(InputError, match=r"(?s)'P0' .* that dataset blood has for 'P1'.*--reassign-donors"):
        site.prepare_cells(name, cohort, cohort="default")
    for _ in range(2):
        site.prepare_cells(name, cohort, cohort="default", reassigns_donors=True)
        assert read_registry(site.layout).generation == 1
    if name != "blood":
        with pytest.raises(InputError, match="were reassigned to 'P0'"):
            site.withdraw_donor("blood", "P1")
    site.withdraw_donor(name, "P1")
    assert site.count_cells("blood", 0) == site.count_cells("blood") == site.count_cells(name) == REMAINING_COUNTS
    assert site.read_stored_cells("blood") == site.read_cells("blood")
    site.prepare_cells("later", create_other_cohort(), cohort="default")
    assert site.count_cells("later") == REMAINING_COUNTS


def test_swap_that_is_corrected_after_the_withdrawal_erases_the_person_and_readmits_the_other(site, cohort):
    site.prepare_cells("blood", rename_donors(cohort, SWAPPED_IDS))
    site.withdraw_donor("blood", "P1")
    path = site.write_source("blood", cohort)
    with pytest.raises(InputError, match="erased if those have withdrawn"):
        site.prepare_source("blood", path)
    assert site.count_cells("blood") == [0, 200, 200, 200, 200, 200]
    options = "--name", "blood", "--side", "protein", "--donor-column", "donor", "--lineages", "none"
    site.run_command("prepare", path, *options, "--reassign-donors")
    assert site.count_cells("blood") == REMAINING_COUNTS and site.is_usable("blood")
    assert site.count_cells("blood", 0) == site.count_cells("blood", 1) == [0, 0, 200, 200, 200, 200]
    assert site.read_stored_cells("blood") == site.read_cells("blood")


def test_id_that_turns_out_to_be_two_persons_is_divided_between_them(site, cohort):
    site.prepare_cells("blood", rename_donors(cohort, ["P1", "P1", "P2", "P3", "P4", "P5"]))
    site.prepare_cells("demultiplexed", cohort, cohort="default", reassigns_donors=True)
    site.withdraw_donor("demultiplexed", "P1")
    assert site.count_cells("demultiplexed") == site.count_cells("blood", 0) == REMAINING_COUNTS
    assert site.count_cells("blood") == REMAINING_COUNTS and site.read_stored_cells("blood") == site.read_cells("blood")


def test_wrong_link_is_corrected_in_a_new_cohort(site, cohort):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("biopsies", biopsies := create_other_cohort(), cohort="trial")
    site.run_command("donors", "link", "default:P1", "trial:P2")
    site.prepare_cells("biopsies", biopsies, cohort="trial-2", reassigns_donors=True)
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("biopsies", 0) == site.count_cells("biopsies") == ALL_COUNTS


@pytest.mark.parametrize("has_sheet", [False, True])
def test_edited_source_stops_a_withdrawal_before_anything_is_erased(site, cohort, has_sheet):
    site.layout.policy_path.write_text("format_version = 2\nmin_metacell_donors = 1\n")
    options = ["--name", "blood", "--side", "protein", "--donor-column", "donor", "--lineages", "none"]
    if has_sheet:
        del cohort.obs["donor"]
        for person in range(6):
            site.write_source(f"file{person}", cohort[get_persons(cohort) == person])
        options += ["--samples", site.directory / "sheet.csv"]
    else:
        options += [site.directory / "blood.h5ad"]

    def write_ids(ids):
        if has_sheet:
            rows = [f"file{person}.h5ad,{value}" for person, value in enumerate(ids)]
            (site.directory / "sheet.csv").write_text("\n".join(["file,donor", *rows]))
        else:
            site.write_source("blood", rename_donors(cohort, ids))

    write_ids(SWAPPED_IDS)
    site.run_command("prepare", *options)
    write_ids(np.sort(SWAPPED_IDS))
    with pytest.raises(InputError, match="has changed since it was imported"):
        site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == ALL_COUNTS and site.is_usable("blood")
    site.run_command("prepare", *options, "--reassign-donors")
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood", 0) == site.count_cells("blood") == REMAINING_COUNTS


@pytest.mark.parametrize("min_donor_count", [1, 3])
def test_dataset_that_counts_a_person_twice_sends_nothing_under_a_donor_floor(site, cohort, min_donor_count):
    site.layout.policy_path.write_text(OPEN_POLICY.replace("donors = 1", f"donors = {min_donor_count}"))
    digest = site.prepare_cells("blood", cohort, min_metacell_donors=3).info.digest
    request = read_site_record(site.layout, store_run(site.layout, "blood", digest)).request
    host = SimpleNamespace(registry=DatasetRegistry(site.layout, "north", 1))
    link_persons(site.layout, DonorId.create("default", "P1"), DonorId.create("default", "P4"))
    ErasureWorker(site.layout, host, Mock(), lambda: None)._read_tombstones()
    (status,) = list_dataset_statuses(site.layout, load_policy(site.layout.policy_path))
    if min_donor_count == 1:
        assert host.registry.authorize_run(request, is_finished=True).digest == digest and status.problem is None
    else:
        assert "repeat `fedmatch site donors link`" in status.problem
        with pytest.raises(RejectionError, match="count one person twice"):
            host.registry.authorize_run(request, is_finished=True)


@pytest.mark.parametrize("is_withdrawn_first", [False, True])
def test_few_cells_that_move_to_another_id_are_a_question(site, cohort, is_withdrawn_first):
    mislabelled = cohort.copy()
    mislabelled.obs["donor"] = np.where(
        (get_persons(cohort) == 1) & (np.arange(len(cohort)) < 120), "P0", cohort.obs["donor"]
    )
    site.prepare_cells("blood", mislabelled, min_metacell_donors=3)
    if is_withdrawn_first:
        site.withdraw_donor("blood", "P1")
    with pytest.raises(InputError, match="'P1' of cohort default has 20 cells that dataset blood has for 'P0'"):
        site.prepare_cells("blood", cohort, min_metacell_donors=3)
    site.prepare_cells("blood", cohort, min_metacell_donors=3, reassigns_donors=True)
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == site.count_cells("blood", 0) == REMAINING_COUNTS
    assert site.read_stored_cells("blood") == site.read_cells("blood")


def test_swap_of_two_withdrawn_persons_is_no_question(site, cohort):
    site.prepare_cells("blood", rename_donors(cohort, SWAPPED_IDS), min_metacell_donors=3)
    for donor in ("P0", "P1"):
        site.withdraw_donor("blood", donor)
    site.prepare_cells("blood", cohort, min_metacell_donors=3)
    assert site.count_cells("blood") == [0, 0, 200, 200, 200, 200]


def test_link_in_a_stopped_site_reports_that_no_server_holds_it(site, cohort):
    site.prepare_cells("blood", cohort)
    write_node_config(
        site.layout.directory, replace(site.layout.config, servers=(parse_server("hub=https://127.0.0.1:1"),))
    )
    with (
        patch.object(ServerPool, "broadcast_to_holders", return_value={}),
        pytest.raises(UnavailableError, match=r"the link is in effect at this site.*--publish"),
    ):
        site.run_command("donors", "link", "default:P4", "default:P1")
    assert len(read_registry(site.layout).person_ids) == 5


def test_erasure_waits_for_partitions_that_a_killed_correction_has_not_divided(site, cohort):
    site.prepare_cells("blood", rename_donors(cohort, ["P1", "P1", "P2", "P3", "P4", "P5"]))
    with patch("fedmatch.site.commands.prepare.align_versions"):
        site.prepare_cells("blood", cohort, reassigns_donors=True)
    withdraw_person(site.layout, DonorId.create("default", "P1"))
    with pytest.raises(UnavailableError, match="not yet divided"):
        complete_erasures(site.layout)
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood", 0) == REMAINING_COUNTS and site.read_stored_cells("blood") == site.read_cells(
        "blood"
    )
    assert find_registration(site.layout, "blood").predecessors[0].manifest.cell_count == 1000


def test_dataset_that_follows_a_reverted_swap_is_prepared_again_after_its_loss(site, cohort):
    site.layout.policy_path.write_text(OPEN_POLICY)
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    for cells in (rename_donors(cohort, SWAPPED_IDS), cohort):
        version = site.prepare_cells("blood", cells, reassigns_donors=True)
        complete_erasures(site.layout)
    assert version.unrevised_digest == site.get_digest("blood", 1) and site.is_usable("blood")
    for directory in get_dataset_directories(site.layout, version.info.digest):
        shutil.rmtree(directory)
    restore_dataset(site.layout, version, thread_count=1)
    assert site.count_cells("blood") == REMAINING_COUNTS


@pytest.mark.parametrize("is_deleted", [False, True])
def test_swap_is_corrected_for_cells_that_the_source_now_leaves_out(site, cohort, is_deleted):
    site.prepare_cells("blood", rename_donors(cohort, SWAPPED_IDS))
    cells, source = cohort[get_persons(cohort) != 1], SourceOptions()
    if not is_deleted:
        cells, source = cohort, SourceOptions(exclusions=(Exclusion("donor", ("P1",)),))
    site.prepare_cells("blood", cells, source=source, reassigns_donors=True)
    site.withdraw_donor(None, "P1", cohort="default")
    assert site.count_cells("blood", 0) == REMAINING_COUNTS


def test_stored_cells_that_turn_out_to_be_an_excluded_persons_are_a_question(site, cohort):
    site.prepare_cells("blood", cohort)
    rows = np.arange(len(cohort))
    cohort.obs["donor"] = np.where(
        rows == 0, "doublet", np.where((get_persons(cohort) == 1) & (rows < 120), "P9", cohort.obs["donor"])
    )
    source = SourceOptions(exclusions=(Exclusion("donor", ("P9", "doublet")),))
    donor_map = {"P0": ["P0"], "P9": ["P9"]}
    with pytest.raises(
        InputError, match=r"persons:\n  donor 'P9' of cohort default has 20 cells [^\n]* 'P1' [^\n]*\nIf"
    ):
        site.prepare_cells("blood", cohort, source=source, donor_map=donor_map)
    site.prepare_cells("blood", cohort, source=source, donor_map=donor_map, reassigns_donors=True)
    site.withdraw_donor(None, "P9", cohort="default")
    assert site.count_cells("blood", 0) == [200, 180, 200, 200, 200, 200]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither the names nor the values identify a cell")
def test_swap_is_corrected_in_a_source_with_other_names_and_other_values(site, cohort):
    site.prepare_cells("blood", rename_donors(cohort, SWAPPED_IDS))
    cohort.X += 1
    site.prepare_cells("blood", rename_cells(cohort), reassigns_donors=True)
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood", 0) == REMAINING_COUNTS


def test_remark_in_place_of_an_excluded_id_takes_no_cells(site, cohort):
    site.prepare_cells("blood", cohort)
    cells = rename_donors(cohort, ["P0", "consent revoked", "P2", "P3", "P4", "P5"])
    source = SourceOptions(exclusions=(Exclusion("donor", ("consent revoked",)),))
    site.prepare_cells("blood", cells, source=source, reassigns_donors=True)
    site.withdraw_donor(None, "P1", cohort="default")
    assert site.count_cells("blood", 0) == REMAINING_COUNTS


def test_repetition_of_a_killed_and_refused_correction_completes_its_erasure(site, cohort):
    site.layout.policy_path.write_text(OPEN_POLICY)
    site.prepare_cells("blood", rename_donors(cohort, SWAPPED_IDS))
    site.withdraw_donor("blood", "P1")
    cohort.X[-1, 0] = np.nan
    with pytest.raises(InputError, match="NaN"):
        site.prepare_cells("blood", cohort, reassigns_donors=True, value_scale="counts")
    options = "--name", "blood", "--side", "protein", "--donor-column", "donor", "--lineages", "none"
    with pytest.raises(InputError, match="NaN"):
        site.run_command(
            "prepare", site.directory / "blood.h5ad", *options, "--reassign-donors", "--value-scale", "counts"
        )
    assert site.count_cells("blood") == [0, 0, 200, 200, 200, 200] and site.is_usable("blood")


def test_suspected_dataset_with_doublets_is_prepared_again_with_donors(site, cohort):
    site.prepare_cells("blood", cohort)
    cells = rename_donors(create_other_cohort(), ["P0", "P1", "P2", "P3", "P4", "doublet"])
    site.prepare_cells("biopsies", cells, donor_column=None)
    with pytest.raises(InputError, match="dataset biopsies is not used"):
        site.withdraw_donor("blood", "P1")
    site.prepare_cells(
        "biopsies", cells, cohort="default", source=SourceOptions(exclusions=(Exclusion("donor", ("doublet",)),))
    )
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("biopsies", 0) == site.count_cells("biopsies") == [200, 0, 200, 200, 200, 0]
