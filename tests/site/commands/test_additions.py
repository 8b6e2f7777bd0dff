"""`site prepare --add`."""

import anndata
import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.datasets.sources.base import Exclusion
from fedmatch.errors import InputError, NotFoundError
from fedmatch.site.commands.declarations import list_exclusions
from fedmatch.site.commands.stored_exclusions import describe_unchecked_batches
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.governance.person_checks import list_excluded_cells
from fedmatch.site.storage.catalog import get_registration_path
from fedmatch.site.storage.source_check import detach_source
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
    with pytest.raises(InputError, match=r"second\.h5ad has changed.*site prepare`, without --add"):
        steward.read_labels()
    assert steward.add_files(paths[1], value_scale="counts").info.digest == digest
    steward.assert_stored_cells(first, index=0)
    steward.assert_stored_cells(first, second)
    assert steward.read_labels()


def test_new_donors_in_an_overwritten_file_replace_nobody(steward, first):
    batches = [first, create_cells(4, 3), create_cells(7, 3)]
    steward.add_files(path := steward.write_source(batches[1], "monthly.h5ad"), value_scale="counts")
    with pytest.raises(InputError, match=f"another batch.*detach-source {NAME} --file {path}`"):
        steward.add_files(steward.write_source(batches[2], path.name), value_scale="counts")
    detach_source(steward.layout, NAME, path)
    steward.add_files(path, value_scale="counts")
    steward.assert_stored_cells(*batches)
    assert steward.read_labels(1) and steward.read_labels(2)
    steward.write_source(first[1:])
    with pytest.raises(InputError, match=r"first\.h5ad has changed"):
        steward.read_labels()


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
            steward.write_source(create_cells(first_donor, 3), f"from{first_donor}.h5ad"), value_scale="counts"
        )
    assert path.read_text().count("FEATURE3") == expected and "FEATURE3" in version.manifest.feature_names


def add_consent(cells, refusing_donor=None):
    cells.obs["consent"] = np.where(cells.obs["donor"] == refusing_donor, "no", "yes")
    return cells


def test_exclusion_outlasts_a_batch_without_its_value_and_one_with_other_options(steward, capsys):
    batches = [
        add_consent(create_cells(0, 4), "P3"),
        add_consent(create_cells(4, 3)),
        add_consent(create_cells(7, 5), "P7"),
    ]
    steward.prepare_files(steward.write_source(batches[0]), exclusions=["consent=no"], drop_features=["FEATURE3"])
    steward.add_files(steward.write_source(batches[1], "second.h5ad"), value_scale="counts")
    steward.add_files(steward.write_source(batches[2], "third.h5ad"), value_scale="counts", exclusions=["donor=P8"])
    assert "Left out 200 cell(s) by --exclude consent=no --exclude donor=P8." in capsys.readouterr().out
    expected = ["P0", "P1", "P2", "P4", "P5", "P6", "P10", "P11", "P9"]
    assert [item.donor for item in steward.get_version().manifest.partitions] == expected
    for name in ("third.h5ad", "first.h5ad"):
        assert [item.donor for item in steward.prepare_files(steward.directory / name).manifest.partitions] == expected


def test_batch_without_the_column_of_an_exclusion_is_refused(steward):
    steward.prepare_files(steward.write_source(add_consent(create_cells(), "P3")), exclusions=["consent=no"])
    with pytest.raises(InputError, match="no annotation column 'consent'"):
        steward.add_files(steward.write_source(create_cells(4, 3), "second.h5ad"), value_scale="counts")


def test_exclusions_of_a_catalog_without_that_field_are_those_of_its_imports(steward):
    steward.prepare_files(steward.write_source(add_consent(create_cells(), "P3")), exclusions=["consent=no"])
    version = steward.add_files(
        steward.write_source(add_consent(create_cells(4, 3)), "second.h5ad"), value_scale="counts"
    )
    first, second = version.manifest.batches
    options = replace(second.origin.options, exclusions=(Exclusion("donor", ("P0", "P11")),))
    batches = first, replace(second, origin=replace(second.origin, options=options))
    version = replace(version, manifest=replace(version.manifest, batches=batches, exclusions=()), predecessors=())
    assert list_exclusions(version) == (Exclusion("consent", ("no",)), Exclusion("donor", ("P11",)))


def test_grown_file_replaces_its_batch_only_without_add(steward, first):
    path = steward.write_source(grown := create_cells(0, 7))
    for options in ({}, {"exclusions": ["donor=P0,P1,P2,P3"]}):
        with pytest.raises(InputError, match="omit --add"):
            steward.add_files(path, value_scale="counts", **options)
    steward.prepare_files(path, metacell_count=25)
    steward.assert_stored_cells(grown)


def test_batch_with_another_measurement_is_refused(steward):
    for name, first_donor, suffix in (("first", 0, ": Cell: Mean"), ("second", 4, ": Nucleus: Sum")):
        cells = create_cells(first_donor)
        table = cells.to_df().iloc[:, :6].set_axis(["CD3", "CD4", "CD8", "CD20", "CD45", "CD68"], axis=1)
        table.add_suffix(suffix).join(cells.obs).rename_axis("cell").to_csv(steward.directory / f"{name}.csv")
    steward.prepare_files(steward.directory / "first.csv")
    with pytest.raises(InputError, match=r"different measurements of 'CD3'.*'nucleus'"):
        steward.add_files(steward.directory / "second.csv", value_scale="counts")


def test_one_donor_cannot_be_exchanged_for_another(steward, first):
    with pytest.raises(InputError, match=r"1 donor.*floor is 3"):
        steward.prepare_files(steward.write_source(create_cells(1, 4)), metacell_count=25)


def test_lost_batches_whose_sources_have_moved_are_prepared_one_after_the_other(steward, first):
    steward.add_files(steward.write_source(second := create_cells(4, 3), "second.h5ad"), value_scale="counts")
    paths = [
        (steward.directory / name).rename(steward.directory / f"moved-{name}") for name in ("first.h5ad", "second.h5ad")
    ]
    for path in [path for root in steward.layout.cell_roots for path in root.glob("*/*.values")]:
        path.unlink()
    with pytest.raises(InputError, match="another batch needs its cells first"):
        steward.prepare_files(paths[0], metacell_count=25)
    for path in paths[::-1]:
        version = steward.prepare_files(path, metacell_count=25)
    steward.assert_stored_cells(first, second)
    assert [item.path for item in version.list_origins()] == list(map(str, paths))


def test_batch_with_the_names_and_donors_of_another_one_replaces_only_itself(steward):
    first, second = create_cells(0, 4, "cell_"), create_cells(4, 8, "cell_")
    second = second[np.argsort(second.obs["donor"].isin(["P9", "P10", "P11"]), kind="stable")].copy()
    second.obs_names = [f"cell_{row}" for row in range(len(second))]
    second.obs["donor"] = second.obs["donor"].replace({f"P{donor + 4}": f"P{donor}" for donor in range(4)})
    steward.prepare_files(steward.write_source(first))
    with pytest.raises(InputError, match=f"already has cells.*--unrelated-to {NAME}"):
        steward.add_files(path := steward.write_source(second, "second.h5ad"), value_scale="counts")
    steward.add_files(path, value_scale="counts", unrelated_names=[NAME])
    second.X += 1
    with pytest.raises(InputError, match="another source"):  # Only the names would remain, and both batches have them.
        steward.prepare_files(steward.write_source(second, "moved.h5ad"))
    steward.prepare_files(steward.write_source(second, path.name))
    steward.assert_stored_cells(first, second)
    second.obs["donor"] = second.obs["donor"].replace({"P0": "P1", "P1": "P0"})
    steward.prepare_files(steward.write_source(second, "moved.h5ad"), reassigns_donors=True)
    attribution = read_registry(steward.layout).attributions[NAME, steward.get_version(0).info.digest]
    assert not any(donor.reassigned_ids for donor in attribution.donors.values()) and steward.read_labels(0)


def test_source_with_one_cell_of_another_batch_does_not_replace_it(steward, first):
    steward.add_files(steward.write_source(second := create_cells(4, 3), "second.h5ad"), value_scale="counts")
    path = steward.write_source(anndata.concat([second, first[:1], create_cells(7, 3)]), "second.h5ad")
    with pytest.raises(InputError, match="a few cells of another batch"):
        steward.prepare_files(path, metacell_count=25)


def test_repeated_batch_cannot_exclude_the_donors_of_another_one(steward, first):
    steward.add_files(steward.write_source(create_cells(4, 3), "second.h5ad"), value_scale="counts")
    path = steward.write_source(create_cells(0, 7), "second.h5ad")
    with pytest.raises(InputError, match="another batch has the donors 'P0', 'P1', 'P2', 'P3'"):
        steward.prepare_files(path, metacell_count=25, exclusions=["donor=P0,P1,P2,P3"])
    steward.prepare_files(path, metacell_count=25)
    steward.assert_stored_cells(create_cells(0, 7))


def test_further_exclusion_applies_to_every_batch_but_an_addition_drops_no_stored_cell(steward, capsys):
    batches = [create_cells(0, 4), create_cells(4, 3), create_cells(7, 3)]
    for cells in batches:
        cells.obs["image"] = np.where(np.arange(len(cells)) < 10, "blurred", "sharp")
    paths = [steward.write_source(cells, f"{index}.h5ad") for index, cells in enumerate(batches)]
    steward.prepare_files(paths[0])
    steward.add_files(paths[1], value_scale="counts")
    with pytest.raises(InputError, match=r"--exclude image=blurred would also apply .*0\.h5ad"):
        steward.add_files(paths[2], value_scale="counts", exclusions=["image=blurred"])
    steward.prepare_files(paths[0], exclusions=["image=blurred"])
    assert f"Left out 10 cell(s) of {paths[1]} by --exclude image=blurred." in capsys.readouterr().out
    steward.add_files(paths[2], value_scale="counts", exclusions=["image=blurred"])
    steward.assert_stored_cells(*(cells[10:] for cells in batches))
    steward.assert_stored_cells(*batches[:2], index=1)


def test_batch_without_the_column_of_a_later_exclusion_can_be_repeated_and_obeys_it_once_it_has_one(steward, first):
    second = add_consent(create_cells(4, 4), "P7")
    steward.add_files(steward.write_source(second, "second.h5ad"), value_scale="counts", exclusions=["consent=no"])
    assert steward.prepare_files(steward.write_source(first[1:]), metacell_count=25).manifest.cell_count == 699
    version = steward.prepare_files(steward.write_source(add_consent(first[1:].copy(), "P3")), metacell_count=25)
    assert [item.donor for item in version.manifest.partitions] == ["P0", "P1", "P2", "P4", "P5", "P6"]


def test_donor_of_two_batches_is_excluded_from_both(steward, first):
    second = create_cells(4, 4)
    second.obs["donor"] = second.obs["donor"].replace({"P7": "P3"})
    steward.add_files(path := steward.write_source(second, "second.h5ad"), value_scale="counts")
    version = steward.prepare_files(path, metacell_count=25, exclusions=["donor=P3"])
    assert [item.donor for item in version.manifest.partitions] == ["P0", "P1", "P2", "P4", "P5", "P6"]


def test_later_exclusion_applies_to_a_batch_that_has_not_stored_its_column(steward):
    first = steward.write_source(add_consent(create_cells(), "P3"))
    steward.prepare_files(first, dropped_columns=["consent"])
    path = steward.write_source(add_consent(create_cells(4, 4), "P7"), "second.h5ad")
    with pytest.raises(InputError, match=r"would also apply .*first\.h5ad"):
        steward.add_files(path, value_scale="counts", exclusions=["consent=no"])
    version = steward.add_files(path, value_scale="counts")
    unchecked = replace(version.manifest, exclusions=(Exclusion("consent", ("no",)),))
    assert len(describe_unchecked_batches(NAME, unchecked, unchecked.exclusions)) == 2
    moved = first.rename(steward.directory / "moved.h5ad")
    with pytest.raises(InputError, match="cannot be read again"):
        steward.prepare_files(path, exclusions=["consent=no"])
    moved.rename(first)
    version = steward.prepare_files(path, exclusions=["consent=no"])
    assert [item.donor for item in version.manifest.partitions] == ["P0", "P1", "P2", "P4", "P5", "P6"]
    assert not list_excluded_cells(steward.layout)


def test_batch_that_gains_and_drops_the_column_of_an_exclusion_obeys_it(steward, first):
    second = add_consent(create_cells(4, 4), "P7")
    steward.add_files(steward.write_source(second, "second.h5ad"), value_scale="counts", exclusions=["consent=no"])
    path = steward.write_source(add_consent(first.copy(), "P3"))
    version = steward.prepare_files(path, metacell_count=25, dropped_columns=["consent"])
    assert "P3" not in [item.donor for item in version.manifest.partitions]


def test_detaching_a_shared_table_keeps_the_comparison_with_the_other_files(steward):
    (table_path := steward.directory / "cells.csv").write_text(
        "cell,ward\n" + "".join(f"cell-{row},a\n" for row in range(1200))
    )
    steward.prepare_files(steward.write_source(first := create_cells()), metadata_path=table_path)
    steward.add_files(
        steward.write_source(create_cells(4, 3), "second.h5ad"), value_scale="counts", metadata_path=table_path
    )
    table_path.write_text(table_path.read_text() + "cell-1200,b\n")
    detach_source(steward.layout, NAME, table_path)
    assert steward.read_labels()
    steward.write_source(first[1:])
    with pytest.raises(InputError, match=r"first\.h5ad has changed"):
        steward.read_labels()
