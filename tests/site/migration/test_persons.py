"""Who the donors of old datasets are, and what a withdrawal after the upgrade therefore erases or blocks."""

import json
import shutil
import zlib

import anndata
import msgspec
import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

from fedmatch.arrays import encode_arrays
from fedmatch.cli.donors import clear_dataset
from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.records import RegistryEntry
from fedmatch.site.donors.registry import list_withdrawals, read_registry
from fedmatch.site.export import load_result
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.withdrawal import repeat_withdrawals
from fedmatch.site.migration.blocks import describe_block
from fedmatch.site.migration.links import list_name_evidence
from fedmatch.site.migration.steps import load_migrated_layout, migrate_site
from fedmatch.site.migration.tokens import compute_old_token
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive, extract_site
from tests.site.migration.old_sites import list_blocked_names, read_prepared_names, read_stored_names, withdraw_donor
from tests.site.sites import remove_servers


def select_names(tmp_path, file_name, *donors):
    cells = pd.read_csv(tmp_path / "sources" / file_name, index_col=0)
    return set(cells.index[cells["donor"].isin(donors)])


def subtract_names(names, erased_names, *dataset_names):
    return names | {name: names[name] - erased_names for name in dataset_names}


def prepare_again(layout, name, new_name=None, **arguments):
    old = find_registration(layout, name)
    options = replace(old.options, source=replace(old.options.source, exclusions=()))
    return register_dataset(layout, new_name or name, old.source, options, thread_count=1, **arguments)


@pytest.mark.parametrize("name", ["copies", "withdrawn", "sheets", "swap"])
def test_migration_erases_nothing_and_blocks_nothing(tmp_path, name):
    expected = read_prepared_names(layout := extract_site(tmp_path, name))
    migrate_site(layout)
    assert read_prepared_names(layout) == expected
    assert not list_blocked_names(layout)


def test_migration_names_the_equal_ids_that_it_has_not_linked(tmp_path, caplog):
    migrate_site(extract_site(tmp_path, "copies"))
    assert "fedmatch site donors link cohort:P1 unrelated:P1" in caplog.text
    assert "link cohort:P1 subset:P1" not in caplog.text


@pytest.mark.parametrize("has_sources", [True, False])
def test_withdrawal_covers_proven_copies_and_blocks_those_that_may_hold_others(tmp_path, has_sources):
    layout, erased_names = extract_site(tmp_path, "copies"), select_names(tmp_path, "copies-cohort.csv", "P3")
    # Without its values, a dataset can be compared only with those that have the same features.
    covered_names = ("cohort", "subset", "panel") if has_sources else ("cohort", "subset")
    expected = subtract_names(read_prepared_names(layout), erased_names, *covered_names)
    if not has_sources:
        shutil.rmtree(tmp_path / "sources")
    blocked_names = ["anonymous", *["panel"] * (not has_sources), "pools", "unrelated"]
    assert withdraw_donor(layout, "cohort", "P3") == list_blocked_names(layout) == blocked_names
    assert read_prepared_names(layout) == expected


def test_block_ends_with_the_withdrawal_of_the_pool_or_with_the_stewards_statement(tmp_path):
    withdraw_donor(layout := extract_site(tmp_path, "copies"), "cohort", "P3")
    assert "its donor 'B' may be 'P3'" in describe_block(layout, find_registration(layout, "pools").info.digest)
    for name in ("anonymous", "unrelated"):
        clear_dataset(name, layout.directory)
    assert list_blocked_names(layout) == ["pools"]
    withdraw_donor(layout, "pools", "B")
    assert "pools" not in list_blocked_names(layout)
    withdraw_donor(layout, "cohort", "P5")
    assert {"anonymous", "pools"} <= set(list_blocked_names(layout))


def test_corrected_swap_keeps_the_other_person_and_withdraws_the_right_cells(tmp_path):
    layout, erased_names = extract_site(tmp_path, "swap"), select_names(tmp_path, "swap-blood.csv", "P2")
    names = read_prepared_names(layout)
    assert erased_names <= names["blood"]
    assert prepare_again(layout, "blood").manifest.cell_count == 500
    withdraw_donor(layout, "fixed", "P2")
    assert read_prepared_names(layout) == subtract_names(names, erased_names, "blood", "fixed")


def test_deferred_search_blocks_its_dataset_until_the_migration_completes_it(tmp_path):
    layout, erased_names = extract_site(tmp_path, "deferred"), select_names(tmp_path, "deferred-blood.csv", "P2")
    digest, names = find_registration(layout, "blood").predecessors[0].info.digest, read_prepared_names(layout)
    assert erased_names <= names["blood"] and describe_block(layout, digest)
    migrate_site(layout)
    assert read_prepared_names(layout) == subtract_names(names, erased_names, "blood")
    assert describe_block(layout, digest) is None


@pytest.mark.parametrize("donor", ["P4", "P44"])
def test_request_of_a_killed_withdrawal_blocks_the_site_until_the_migration_completes_it(tmp_path, donor):
    layout, content = extract_site(tmp_path, "copies"), json.dumps(["unrelated", donor, "donor"]).encode()
    erased_names = select_names(tmp_path, "copies-unrelated.csv", donor)
    expected = subtract_names(read_prepared_names(layout), erased_names, "unrelated")
    (layout.directory / "pending-withdrawals").mkdir(exist_ok=True)
    (layout.directory / "pending-withdrawals" / compute_digest(content)).write_bytes(content)
    assert len(list_blocked_names(layout)) == 6
    migrate_site(layout)
    assert read_prepared_names(layout) == expected
    assert list_blocked_names(layout) == (
        ["cohort", "panel", "subset"] if erased_names else []
    )  # They have an equal id.


@pytest.mark.parametrize("name", ["cohort", "subset", "panel"])
def test_repeated_import_omits_a_donor_of_an_old_withdrawal(tmp_path, name):
    expected = read_prepared_names(layout := extract_site(tmp_path, "withdrawn"))
    digest, registration = find_registration(layout, name).info.digest, prepare_again(layout, name)
    assert set(read_stored_names(layout, registration)) == expected[name]
    assert (registration.info.digest == digest) == (name != "panel")  # Its pseudonyms now have the keys of "cohort".
    assert read_prepared_names(layout) == expected


def test_old_withdrawn_id_stays_suppressed_in_the_default_cohort(tmp_path):
    layout, path = extract_site(tmp_path, "sheets"), tmp_path / "sources" / "copies-unrelated.csv"
    options = find_registration(layout, "files").options
    options = replace(options, source=replace(options.source, samples=()))
    new = register_dataset(layout, "new", str(path), options, thread_count=1, declaration=Declaration("default"))
    assert [partition.donor for partition in new.manifest.partitions] == ["P2", "P3", "P4", "P5", "P6"]


@pytest.mark.parametrize("name", ["cohort", "panel"])
def test_site_restored_from_before_an_old_withdrawal_repeats_it_from_one_token(tmp_path, name):
    """The token in "panel" is an indirect one."""
    layout, later = extract_site(tmp_path, "copies"), load_layout(tmp_path / "withdrawn")
    keys = [WithdrawalKey(item.digest, item.token) for item in list_withdrawals(later) if item.dataset_name == name]
    migrate_site(layout)
    repeat_withdrawals(layout, keys)
    complete_erasures(layout)
    expected, names = read_prepared_names(later), read_prepared_names(layout)
    assert list_blocked_names(layout) == ["anonymous", "pools", "unrelated"]
    assert all(names[name] == expected[name] for name in ("cohort", "subset", "panel", "unrelated"))


def test_old_token_of_a_dataset_that_the_site_lacks_is_left_to_the_steward(tmp_path):
    migrate_site(layout := extract_site(tmp_path, "copies"))
    with pytest.raises(InputError, match="confirm-withdrawals"):
        repeat_withdrawals(layout, [WithdrawalKey("1" * 64, "2" * 64)])
    assert not read_registry(layout).withdrawals


def test_resolved_old_token_does_not_excuse_one_of_a_dataset_that_the_site_lacks(tmp_path):
    layout, later = extract_site(tmp_path, "copies"), load_layout(tmp_path / "withdrawn")
    keys = [WithdrawalKey(item.digest, item.token) for item in list_withdrawals(later) if item.dataset_name == "cohort"]
    migrate_site(layout)
    with pytest.raises(InputError, match="confirm-withdrawals"):
        repeat_withdrawals(layout, [*keys, WithdrawalKey("1" * 64, "2" * 64)])
    assert read_registry(layout).reported_keys == set(keys) and read_registry(layout).withdrawn_persons


def test_equal_ids_and_row_numbers_from_one_path_link_nobody_unless_the_file_has_both_datasets(tmp_path):
    migrate_site(layout := extract_site(tmp_path, "copies"))
    registry, version = read_registry(layout), find_registration(layout, "cohort")
    attribution = registry.attributions["cohort", version.info.digest]
    registry = registry.add_entry(
        RegistryEntry(registry.next_serial_number, attributions=(replace(attribution, dataset_name="other"),))
    )
    other = replace(version, info=replace(version.info, name="other"))
    for item, is_proof in ((other, True), (replace(other, manifest=None), False)):
        assert {evidence.is_proof for evidence in list_name_evidence(registry, version, attribution, [item])} == {
            is_proof
        }


@pytest.mark.parametrize("holds_person", [True, False])
def test_undecided_dataset_and_its_successor_stay_blocked_until_the_steward_decides(tmp_path, holds_person):
    layout = remove_servers(load_layout(extract_archive(tmp_path, "0.4.0").get_node_directory("protein")))
    assert list_blocked_names(layout) == ["rescaled"]
    withdraw_donor(layout, "rescaled", "case-1")
    assert find_registration(layout, "rescaled").predecessors
    assert "rescaled" in list_blocked_names(layout)
    if holds_person:
        withdraw_donor(layout, "rescaled", "case-0")
    else:
        clear_dataset("rescaled", layout.directory)
    versions = find_registration(layout, "rescaled").list_versions()
    assert not any(describe_block(layout, version.info.digest) for version in versions)
    donors = anndata.read_h5ad(tmp_path / "sources" / "rescaled.h5ad").obs["donor"]
    is_erased = donors.isin(["case-0", "case-1"] if holds_person else ["case-1"])
    assert read_prepared_names(layout)["rescaled"] == set(donors.index[~is_erased])


def test_version_without_known_donors_is_blocked_by_a_withdrawal_until_its_source_returns(archive, tmp_path):
    layout = remove_servers(load_layout(archive.get_node_directory("rna")))
    old, run_id = find_registration(layout, "cells"), archive.run_ids["succeeded"]
    cells = anndata.read_h5ad(old.source)
    cells[1:].write_h5ad(path := tmp_path / "new.h5ad")
    (archive.directory / "sources").rename(tmp_path / "moved")
    register_dataset(layout, "cells", str(path), old.options, thread_count=1)
    withdraw_donor(layout, "cells", "donor-2")
    with pytest.raises(UnavailableError, match="its donors are unknown"):
        load_result(layout.directory, run_id)
    (tmp_path / "moved").rename(archive.directory / "sources")
    load_migrated_layout(layout.directory)
    assert list(load_result(layout.directory, run_id).obs_names) == list(
        cells.obs_names[cells.obs["donor"] != "donor-2"]
    )


def test_earlier_withdrawal_gives_a_dataset_of_version_1_its_donors_without_the_source(archive):
    layout = remove_servers(load_layout(archive.get_node_directory("rna")))
    dataset = open_dataset(layout, find_registration(layout, "cells").info.digest)
    donors = anndata.read_h5ad(archive.directory / "sources" / "rna.h5ad").obs["donor"]
    tokens = [compute_old_token(dataset.secret, value) for value in donors.cat.categories]
    arrays = {
        "rows": np.flatnonzero(donors == "donor-1").astype(np.int32),
        "row_donors": donors.cat.codes.to_numpy(np.int32),
        "cell_hashes": np.zeros(0, np.int64),
    }
    fields = {"donor": "donor-1", "aliases": [], "dataset_name": "cells", "digest": dataset.digest, "token": tokens[0]}
    fields |= {"compressed_arrays": zlib.compress(encode_arrays(arrays)), "donor_tokens": tokens}
    content = msgspec.json.encode(fields | {"time": "2027-01-01T00:00:00Z"})  # As release 0.3.0 wrote it.
    (layout.directory / "withdrawals").mkdir()
    (layout.directory / "withdrawals" / compute_digest(content)).write_bytes(content)
    shutil.rmtree(archive.directory / "sources")
    withdraw_donor(layout, "cells", "donor-2")
    withdraw_donor(layout, "cells", "donor-3")
    assert read_prepared_names(layout)["cells"] == set(donors.index[~donors.isin(["donor-1", "donor-2", "donor-3"])])
