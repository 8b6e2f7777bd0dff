"""What `site audit` shows of edits, of damage and of a researcher's text."""

import pytest

from fedmatch.cli.options import print_warning
from fedmatch.errors import FedmatchError
from fedmatch.site.governance import policy_edits
from fedmatch.site.governance.audit import AuditEntry, read_audit_entries
from fedmatch.site.governance.policy import Policy
from fedmatch.site.storage.segments import create_audit_store, encode_line, write_logged_lines

FIELDS = {"kind": "refusal", "server": "hub", "recipient": "south", "byte_count": 0, "digest": ""}


def test_every_policy_edit_has_an_entry_after_the_clock_has_stepped_back(site):
    policy_edits.audit_policy(site.layout, allowed := Policy(released_labels=("label",)))
    for path in list(site.layout.directory.glob("*/audit/*")):
        path.rename(path.with_name(f"2999{path.name[4:]}"))
    for policy in (Policy(), allowed):
        policy_edits.audit_policy(site.layout, policy)
    values = [entry.content["released_labels"] for entry in read_audit_entries(site.layout)]
    assert values == ['["label"]', "[]", '["label"]']


def test_lost_entry_is_reported_after_the_intact_ones(site, capsys):
    lines = tuple(encode_line(AuditEntry(content={"column": name}, **FIELDS)) for name in ("first", "second"))
    write_logged_lines(store := create_audit_store(site.layout), "0", lines)
    for path in store.get_paths("0.log.jsonl"):
        path.write_bytes(path.read_bytes().replace(b"first", b"fir5t"))
    with pytest.raises(FedmatchError, match="the log is incomplete"):
        site.run_command("audit", "--entries")
    assert "column second" in capsys.readouterr().out


def test_requested_name_cannot_control_the_terminal(site, capsys):
    line = encode_line(AuditEntry(content={"column": "\x1b[2J"}, **FIELDS))
    write_logged_lines(create_audit_store(site.layout), "0", (line,))
    site.run_command("audit", "--entries")
    print_warning("gene \x1b[2J is unknown")
    assert [text.count("\\x1b[2J") for text in capsys.readouterr()] == [1, 1]
