import pytest

from fedmatch.errors import InputError
from fedmatch.site.donors.declaration import Declaration, read_donor_map


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("delimiter", [",", ";", "\t"])
def test_donor_map_is_read_as_spreadsheets_save_it(tmp_path, encoding, delimiter):
    rows = ["Person,Donor,Cohort,note", "007,A,default,", "Zoë,A,trial,second", "7,B,default,", "007,A,default,", ""]
    (path := tmp_path / "map.csv").write_bytes("\r\n".join(rows).replace(",", delimiter).encode(encoding))
    donor_map = {donor: [(item.cohort, item.text) for item in ids] for donor, ids in read_donor_map(path).items()}
    assert donor_map == {"A": [("default", "007"), ("trial", "Zoë")], "B": [("default", "7")]}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("donor,person\nA,P1\n", "no header row"),
        ("donor,cohort,person\n", "no rows"),
        ("donor,cohort,person\nA,,P1\n", "line 2: the cohort field is empty"),
        ("donor,cohort,person\nA,Trial 1,P1\n", "line 2: the cohort 'Trial 1' must consist of"),
    ],
)
def test_invalid_donor_map_is_refused(tmp_path, text, message):
    (path := tmp_path / "map.csv").write_text(text)
    with pytest.raises(InputError, match=message):
        read_donor_map(path)


def test_invalid_cohort_is_refused():
    with pytest.raises(InputError, match="'a:b' must consist of"):
        Declaration("a:b")
