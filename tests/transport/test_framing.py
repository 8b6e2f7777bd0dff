from hypothesis import given, settings
from hypothesis import strategies as st

from fedmatch.transport.framing import (
    CHUNK_BYTES,
    MAX_FRAME_BYTES,
    RANK_SHIFT,
    Envelope,
    FrameAssembler,
    FrameKind,
    FrameQueue,
)

SIZES = [0, 1, 1000, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 2 * CHUNK_BYTES, 3 * CHUNK_BYTES + 7]
DATA = bytes(range(251)) * 4000


@settings(derandomize=True, deadline=None, database=None)
@given(st.lists(st.tuples(st.sampled_from(SIZES), st.integers(0, 3)), max_size=20))
def test_every_payload_arrives_once_and_in_order_within_its_size_class(steps):
    queue, assembler = FrameQueue(), FrameAssembler(max(SIZES))
    sent, frames = [], []
    for call_id, (size, pop_count) in enumerate(steps):
        sent.append(Envelope(FrameKind.CALL, call_id, DATA[call_id : call_id + size]))
        queue.push_envelope(sent[-1])
        frames += [queue.pop_frame() for _ in range(pop_count) if queue.byte_count]
    while queue.byte_count:
        frames.append(queue.pop_frame())
    assert all(len(frame) <= MAX_FRAME_BYTES for frame in frames)
    received = [(kind, call_id, bytes(data)) for kind, call_id, data in filter(None, map(assembler.add_frame, frames))]

    def is_large(envelope):
        return len(envelope[2]) > CHUNK_BYTES

    assert sorted(received, key=is_large) == sorted(sent, key=is_large)


def test_small_payloads_do_not_starve_a_large_one():
    queue, assembler = FrameQueue(), FrameAssembler(len(DATA))
    queue.push_envelope(Envelope(FrameKind.CALL, 1, DATA))
    for _ in range(100):
        queue.push_envelope(Envelope(FrameKind.NOTIFICATION, 0, DATA[:CHUNK_BYTES]))
    envelopes = [assembler.add_frame(queue.pop_frame()) for _ in range(8)]
    assert envelopes[-1] == (FrameKind.CALL, 1, DATA)


def test_lower_rank_leaves_first_except_for_a_started_payload_and_tiny_ones():
    queue, assembler = FrameQueue(), FrameAssembler(len(DATA))
    queue.push_envelope(Envelope(FrameKind.REPLY, 9 << RANK_SHIFT, DATA))
    frames = [queue.pop_frame()]
    for rank, size in (2, len(DATA)), (1, len(DATA)), (4, 50_000), (3, 50_000), (6, 100), (5, 100):
        queue.push_envelope(Envelope(FrameKind.REPLY, rank << RANK_SHIFT, DATA[:size]))
    while queue.byte_count:
        frames.append(queue.pop_frame())
    envelopes = list(filter(None, map(assembler.add_frame, frames)))
    assert [envelope.call_id >> RANK_SHIFT for envelope in envelopes] == [6, 5, 3, 4, 9, 1, 2]


def test_version_1_frame_layout():
    queue = FrameQueue()
    queue.push_envelope(Envelope(FrameKind.REPLY, 258, b"\xc0"))
    assert queue.pop_frame() == bytes.fromhex("03 0201000000000000 01000000 c0")
