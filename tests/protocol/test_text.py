"""A reason that quotes a researcher's column name cannot control another user's terminal."""

import msgspec
import pytest

from fedmatch.cli import main
from fedmatch.errors import RunError
from fedmatch.protocol.api import StatusReply

REASON = "the policy does not allow a filter on column größe\x1b[2J\r"
ESCAPED_REASON = r"the policy does not allow a filter on column größe\x1b[2J\r"


def test_received_status_has_no_control_characters():
    fields = {"run_id": "0" * 24, "state": "refused", "rounds": 0, "version": None, "run_seconds": 1, "seed": 0}
    fields |= {"waiting_for": (), "is_cancel_requested": False, "submitted_at": 0, "server": None}
    fields |= {"researcher": "other", "protein_site": "north", "rna_site": "south", "reason": REASON + "\n"}
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=StatusReply).reason == ESCAPED_REASON + r"\n"


def test_printed_error_has_no_control_characters(monkeypatch, capsys):
    def raise_error(**_):
        raise RunError(REASON)

    monkeypatch.setattr(main, "app", raise_error)
    monkeypatch.setattr(main, "install_signal_handlers", lambda: None)
    for name in ("OPENBLAS_NUM_THREADS", "NUMPY_MADVISE_HUGEPAGE"):  # `main` would set them for later tests.
        monkeypatch.setenv(name, "1")
    with pytest.raises(SystemExit):
        main.main()
    assert capsys.readouterr().err == f"error: {ESCAPED_REASON}\n"
