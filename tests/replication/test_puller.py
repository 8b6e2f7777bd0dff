import asyncio
import errno
from contextlib import closing
from types import SimpleNamespace

import pytest

from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.replication.puller import RecordPuller
from tests.simulator.simulation import create_record


@pytest.mark.parametrize("error", [LedgerError("the disk is full"), OSError(errno.EIO, "Input/output error")])
def test_pull_is_retried_after_a_disk_error(tmp_path, monkeypatch, error):
    monkeypatch.setattr("fedmatch.replication.puller._RETRY_SECONDS", 0)
    errors, record = [error], create_record(0)

    async def read_page(pull):
        return source.read_page(pull.cursor, "rna-1")

    async def store_records(records, peer_cursor):
        if errors:
            raise errors.pop()
        target.store_records(records, peer_cursor)

    def stop_pulling(page):
        raise asyncio.CancelledError

    with closing(Ledger(tmp_path / "source")) as source, closing(Ledger(tmp_path / "target")) as target:
        source.store_records([record])
        connection = SimpleNamespace(call=read_page, peer=SimpleNamespace(name="server-1"))
        verifier = SimpleNamespace(verify_record=lambda record, site: None)
        puller = RecordPuller(connection, "rna-1", target, verifier, store_records)
        with pytest.raises(asyncio.CancelledError):
            asyncio.run(puller.pull_continuously(stop_pulling, lambda: 1))
        assert target.read_record(record.run_id) == record
