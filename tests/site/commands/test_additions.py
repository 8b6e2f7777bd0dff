"""`site prepare --add`."""

import pytest

from fedmatch.errors import InputError, NotFoundError
from fedmatch.site.storage.catalog import get_registration_path
from tests.site.commands.steward import NAME, create_cells


@pytest.fixture
def first(steward):
    steward.prepare_files(steward.write_source(cells := create_cells()), metacell_count=25)
    return cells


def test_batch_follows_the_earlier_cells_whose_version_and_files_stay(steward, first):
    earlier, files, policy = steward.get_version(), steward.list_files(), steward.layout.policy_path.read_bytes()
    (steward.directory / "first.h5ad").unlink()
    second = create_cells(4, 3)
    version = steward.add_files(steward.write_source(second[:, ::-1], "second.h5ad"), value_scale="counts")
    assert steward.get_version(0) == earlier and version.options == earlier.options
    steward.assert_stored_cells(first, index=0)
    steward.assert_stored_cells(first, second)
    assert steward.open_dataset().read_cell_names().to_pylist() == [*first.obs_names, *second.obs_names]
    assert len(steward.list_files() - files) == 2 * 3 and files < steward.list_files()
    assert steward.layout.policy_path.read_bytes() == policy and steward.read_labels(0) and steward.read_labels()


def test_repeated_names_get_a_prefix_only_in_the_new_batch(steward, capsys):
    first, second = create_cells(name_prefix="AAC"), create_cells(4, 3, name_prefix="AAC")
    steward.prepare_files(path := steward.write_source(first))
    version = steward.add_files(steward.write_source(second, "second.h5ad"), value_scale="counts")
    assert "with batch2_ before each cell name" in capsys.readouterr().out
    assert steward.open_dataset().read_cell_names().to_pylist() == [*first.obs_names, *("batch2_" + second.obs_names)]
    assert steward.prepare_files(path).key == version.key


@pytest.mark.parametrize(
    ("cells", "options", "message"),
    [
        (create_cells(4, 2), {}, "2 new donor.*floor is 3"),
        (create_cells(3, 4), {}, "already has cells of this source"),
        (create_cells(4, 3)[:, 1:], {}, "same features"),
        (create_cells(4, 3), {"value_scale": "intensities"}, "its value scale counts"),
        (create_cells(4, 3), {"side": "rna", "metacell_count": 30}, "omit --side and --metacells"),
    ],
)
def test_refused_batch_changes_nothing(steward, first, cells, options, message):
    version, files = steward.get_version(), steward.list_files()
    with pytest.raises(InputError, match=message):
        steward.add_files(steward.write_source(cells, "second.h5ad"), **{"value_scale": "counts"} | options)
    assert (steward.get_version(), steward.list_files()) == (version, files)


def test_addition_needs_a_dataset(steward):
    with pytest.raises(NotFoundError):
        steward.add_files(steward.write_source(create_cells()))


def test_floor_also_holds_for_donors_that_are_appended_to_the_source(steward, first):
    with pytest.raises(InputError, match=r"1 donor.*floor is 3"):
        steward.prepare_files(steward.write_source(create_cells(0, 5)), metacell_count=25)
    steward.prepare_files(steward.write_source(create_cells(0, 7)), metacell_count=25)
    steward.assert_stored_cells(create_cells(0, 7))


def test_each_batch_takes_over_its_own_edits(steward, first):
    second = create_cells(4, 3)
    digest = steward.add_files(steward.write_source(second, "second.h5ad"), value_scale="counts").info.digest
    for cells in (first, second):
        cells.obs["type"] = "new " + cells.obs["type"].astype(str)
    paths = steward.write_source(first), steward.write_source(second, "second.h5ad")
    steward.prepare_files(paths[0], metacell_count=25)
    with pytest.raises(InputError, match=r"second\.h5ad has changed.*site prepare --add"):
        steward.read_labels()
    assert steward.add_files(paths[1], value_scale="counts").info.digest == digest
    steward.assert_stored_cells(first, index=0)
    steward.assert_stored_cells(first, second)
    assert steward.read_labels()


def test_new_donors_in_an_overwritten_file_replace_nobody(steward, first):
    batches = [first, create_cells(4, 3), create_cells(7, 3)]
    for cells in batches[1:]:
        steward.add_files(steward.write_source(cells, "monthly.h5ad"), value_scale="counts")
    steward.assert_stored_cells(*batches)
    assert steward.read_labels(1) and steward.read_labels(2)


def test_batch_is_read_like_the_last_one(steward):
    first, second = create_cells(), create_cells(4, 3)
    first.obs["call"], second.obs["call"] = ["doublet", "empty", *["ok"] * 398], ["doublet", *["ok"] * 299]
    options = {"exclusions": ["call=doublet,empty"], "drop_features": ["FEATURE3"], "dropped_columns": ["call"]}
    steward.prepare_files(steward.write_source(first), **options)
    steward.add_files(steward.write_source(second, "second.h5ad"), value_scale="counts")
    features = first.var_names != "FEATURE3"
    steward.assert_stored_cells(first[2:, features], second[1:, features])
    assert steward.open_cells().column_names == ("donor", "type")


def test_catalog_lists_the_features_no_more_often_for_further_batches(steward, first):
    path = get_registration_path(steward.layout, NAME)
    expected = path.read_text().count("FEATURE3")
    for first_donor in (4, 7):
        version = steward.add_files(
            steward.write_source(create_cells(first_donor, 3), "next.h5ad"), value_scale="counts"
        )
    assert path.read_text().count("FEATURE3") == expected and "FEATURE3" in version.manifest.feature_names
