from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from fedmatch.errors import InputError, PolicyError
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import CellFilter, Link, Parameters, Spec
from fedmatch.site.governance.policy import load_policy, write_policy

HEADER = 'researchers = ["ada"]\npartners = ["*"]\ndatasets = ["*", "tumours"]\nreleased_genes = ["GNLY"]\n'


@pytest.fixture
def parse_policy(tmp_path):
    def parse_policy(text):
        (tmp_path / "policy.toml").write_text(HEADER + text)
        return load_policy(tmp_path / "policy.toml")

    return parse_policy


def create_request(marker="CD3", gene="GNLY", researcher="ada"):
    return RunRequest("", researcher, "north", "south", Spec("", "", (Link(marker, (gene,)),), Parameters()))


def list_allowed_links(policy):
    allowed = []
    for link in ("CD3:GNLY", "CD3:CD3E", "CD3:FOXP3", "CD3:XIST", "XIST:XIST"):
        try:
            policy.check_run(create_request(*link.split(":")), "south", "blood")
            allowed.append(link)
        except PolicyError:
            continue
    return allowed


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('format_version = 2\nlinkable_features = ["*"]', ["CD3:GNLY"]),
        ('format_version = 2\nlinkable_features = ["*", "FOXP3"]', ["CD3:GNLY", "CD3:FOXP3"]),
        ('format_version = 2\nlinkable_features = ["*", "built-in"]', ["CD3:GNLY", "CD3:CD3E"]),
        ('format_version = 2\nlinkable_features = ["built-in"]', ["CD3:CD3E"]),
        ('linkable_features = ["*"]', ["CD3:GNLY", "CD3:CD3E"]),
    ],
)
def test_wildcard_links_only_genes_that_may_be_released(parse_policy, text, expected):
    assert list_allowed_links(parse_policy(text)) == expected


def test_catalog_lists_only_features_that_a_link_may_use(parse_policy):
    rules = parse_policy('format_version = 2\nlinkable_features = ["*", "built-in"]').get_rules("blood")
    assert rules.select_linkable_features("rna", ["XIST", "CD3E", "GNLY"]) == ("CD3E", "GNLY")
    assert rules.select_linkable_features("protein", ["XIST", "CD3"]) == ("XIST", "CD3")


def test_a_filter_is_a_region_only_on_a_column_that_the_steward_declares(parse_policy):
    def check_filter(column, is_region):
        request = create_request()
        spec = replace(request.spec, protein_where=CellFilter(column, ("a",), is_region))
        policy.check_run(replace(request, spec=spec), "north", "tumours")

    policy = parse_policy('linkable_features = ["*"]\nreleased_labels = ["*"]\nregion_columns = ["zone"]')
    check_filter("zone", is_region=True)
    check_filter("cell_type", is_region=False)
    with pytest.raises(PolicyError, match=r"column cell_type in region_columns.* --protein-where"):
        check_filter("cell_type", is_region=True)


def test_dataset_table_replaces_the_defaults_for_that_dataset_only(parse_policy, tmp_path):
    policy = parse_policy('linkable_features = ["*"]\n[dataset.tumours]\nresearchers = ["bo"]\nmin_metacell_donors = 5')
    policy.check_run(create_request(), "north", "blood")
    policy.check_run(create_request(researcher="bo"), "north", "tumours")
    with pytest.raises(PolicyError, match="researcher ada"):
        policy.check_run(create_request(), "north", "tumours")
    assert [policy.get_rules(name).min_metacell_donors for name in ("blood", "tumours")] == [3, 5]
    write_policy(tmp_path / "copy.toml", policy)
    assert load_policy(tmp_path / "copy.toml") == policy


@pytest.mark.parametrize("line", ["researcher = []", "datasets = []", "min_metacell_size = 1", 'partners = "*"'])
def test_invalid_dataset_table_forbids_everything(parse_policy, line):
    with pytest.raises(PolicyError, match="invalid") as error:
        parse_policy(f"[dataset.blood]\n{line}")
    assert "[dataset.blood]" in str(error.value.__cause__)


@pytest.mark.parametrize(
    ("line", "is_restriction"),
    [
        ('researchers = ["ada", "bo"]', False),
        ('partners = ["north"]', True),
        ("min_metacell_donors = 1", False),
        ("min_metacell_size = 11", True),
        ("atlas_embedding = true", False),
        ("mix_lineages = false", True),
        ("retention_days = 30", True),
    ],
)
def test_only_a_restriction_needs_a_known_name(parse_policy, line, is_restriction):
    with pytest.raises(PolicyError) if is_restriction else nullcontext():
        assert parse_policy(f"format_version = 3\n[dataset.unknown]\n{line}").dataset


@pytest.mark.parametrize("datasets", ['["tumours"]', '["*"]'])
def test_table_of_an_unknown_name_forbids_everything(site, cohort, datasets):
    def load_table(name, *arguments):
        site.layout.policy_path.write_text(
            f"datasets = {datasets}\nresearchers = ['ada']\n[dataset.{name}]\nresearchers = []"
        )
        return load_policy(site.layout.policy_path, *arguments)

    with pytest.raises(PolicyError) as error:
        load_table("tumors", "tumours")
    assert "[dataset.tumors] names no prepared dataset" in str(error.value.__cause__)
    assert load_table("blood", "blood").dataset
    site.prepare_cells("blood", cohort)
    assert load_table("blood").dataset
    site.run_command("remove-dataset", "blood")
    assert load_table("blood").dataset


def test_table_of_an_unknown_dataset_may_widen_access_but_not_change_the_retention(parse_policy):
    defaults = "retention_days = 30\n[dataset.later]\n"
    assert parse_policy(defaults + "researchers = ['*']").get_rules("later").researchers == ("*",)
    with pytest.raises(PolicyError):
        parse_policy(defaults + "retention_days = inf")


def test_donor_column_is_required_unless_the_floor_is_lowered(parse_policy):
    with pytest.raises(InputError, match="--donor-column is required"):
        parse_policy("").get_rules("blood").check_donor_column(None)
    parse_policy("min_metacell_donors = 1").get_rules("blood").check_donor_column(None)


def test_only_a_site_that_needs_an_upgrade_step_states_it(parse_policy):
    text = 'linkable_features = ["*"]\nmin_metacell_donors = 1\n'
    wildcard_notice, floor_notice = parse_policy(text).list_notices({"blood": "rna"})
    assert '"built-in"' in wildcard_notice
    assert "min_metacell_donors = 1" in floor_notice
    assert parse_policy(text).list_notices({"blood": "protein"}) == [floor_notice]
    assert parse_policy(text + "format_version = 2").list_notices({"blood": "rna"}) == []
    assert parse_policy("[dataset.bloood]").list_notices({"blood": "rna"}) == [
        "[dataset.bloood] names no prepared dataset"
    ]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", False),
        ("format_version = 2", False),
        ("format_version = 2\nmix_lineages = true", True),
        ("format_version = 2\n[dataset.tumours]\nmix_lineages = true", True),
        ("format_version = 3", True),
        ("format_version = 3\nmix_lineages = false", False),
    ],
)
def test_a_policy_of_an_earlier_release_allows_mixing_only_if_it_says_so(parse_policy, tmp_path, text, expected):
    policy = parse_policy(text)
    assert policy.get_rules("tumours").mix_lineages == expected
    write_policy(tmp_path / "copy.toml", policy)
    assert load_policy(tmp_path / "copy.toml") == policy
