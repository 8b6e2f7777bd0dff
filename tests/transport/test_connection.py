import asyncio
import random

from fedmatch.transport.framing import CHUNK_BYTES
from fedmatch.transport.identity import Identity
from tests.transport.consortium import SERVER, Echo, run_async


@run_async
async def test_concurrent_calls_in_both_directions_get_their_own_replies(consortium):
    generator = random.Random(0)
    sizes = [0, 1, *range(CHUNK_BYTES - 32, CHUNK_BYTES + 2), 2 * CHUNK_BYTES - 28, 5_000_000]
    messages = [Echo(index, generator.randbytes(size)) for index, size in enumerate(sizes)]
    async with consortium.listen(), consortium.connect() as dialled:
        (accepted,) = consortium.connections
        assert (dialled.peer, accepted.peer) == (SERVER, Identity("site-1", "site"))
        replies = await asyncio.gather(*(end.call(message) for end in (dialled, accepted) for message in messages))
        assert replies == messages * 2


@run_async
async def test_post_request_carries_the_identity_and_the_body(consortium):
    async with consortium.listen():
        assert await consortium.post(b" body") == (200, b"researcher-1 body")
