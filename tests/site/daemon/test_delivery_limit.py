"""A run's record keeps every delivery, so the receiver limits their number."""

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.protocol.messages import ComputeRelease
from fedmatch.protocol.records import MAX_DELIVERY_COUNT, Delivery, RunRecord, merge_records


def create_deliveries(kind, count):
    return tuple(Delivery("protein", kind, f"{number:064x}", 1.0) for number in range(count))


def test_merge_drops_no_delivery(sites):
    record, labels = sites.read_record(), (Delivery("protein", "labels", "a" * 64, 1.0),)
    merged = merge_records(
        replace(record, deliveries=create_deliveries("genes", 4096)), replace(record, deliveries=labels)
    )
    decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(merged), type=RunRecord)
    assert decoded.deliveries == create_deliveries("genes", 4096) + labels


@pytest.mark.parametrize("kind", ["labels", "genes"])
def test_receiver_at_the_limit_refuses_only_new_requests_of_that_kind(sites, kind):
    assert sites.deliver_release("labels", "label") is None
    record = replace(sites.read_record(), deliveries=create_deliveries(kind, MAX_DELIVERY_COUNT - (kind == "labels")))
    sites.call(sites.protein.host.merge_records([record]))
    assert sites.deliver_release("labels", "label") is None
    if kind == "labels":
        assert "1,024 different requests for labels, which is the limit" in sites.request_key("labels", "gaps").reason
    else:
        assert isinstance(sites.request_key("labels", "gaps"), ComputeRelease)
