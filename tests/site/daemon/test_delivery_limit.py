"""A run's record keeps every delivery, so the receiver limits their number."""

import msgspec
from msgspec.structs import replace

from fedmatch.protocol.records import MAX_DELIVERY_COUNT, Delivery, RunRecord, merge_records


def create_gene_deliveries(count):
    return tuple(Delivery("protein", "genes", f"{number:064x}", 1.0) for number in range(count))


def test_merge_drops_no_delivery(sites):
    record, labels = sites.read_record(), (Delivery("protein", "labels", "a" * 64, 1.0),)
    merged = merge_records(replace(record, deliveries=create_gene_deliveries(4096)), replace(record, deliveries=labels))
    decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(merged), type=RunRecord)
    assert decoded.deliveries == create_gene_deliveries(4096) + labels


def test_receiver_at_the_limit_refuses_only_new_requests_of_that_kind(sites):
    first, second = (gene for _, gene in sites.archive.links[:2])
    assert sites.deliver_release("genes", first) is None
    record = replace(sites.read_record(), deliveries=create_gene_deliveries(MAX_DELIVERY_COUNT - 1))
    sites.call(sites.protein.host.merge_records([record]))
    assert "1,024 different requests for genes, which is the limit" in sites.deliver_release("genes", second).reason
    assert sites.deliver_release("genes", first) is None
    assert sites.deliver_release("labels", "label") is None
