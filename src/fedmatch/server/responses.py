"""The HTTP status of each error. 400 rejects a request; 404 and 503 tell the client to try another server."""

from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from fedmatch.errors import FedmatchError, NotFoundError, PolicyError, UnavailableError
from fedmatch.protocol import api


class UnconfirmedAbsenceError(UnavailableError):
    """This server does not know a run, but a site that it has not pulled may."""


async def create_response(get_reply: Callable[[], Awaitable[object]]) -> web.Response:
    """Return the encoded result of `get_reply`, or its error with the matching status."""
    try:
        reply = await get_reply()
    except NotFoundError as error:
        return web.Response(status=404, text=str(error))
    except UnconfirmedAbsenceError as error:
        return web.Response(status=api.UNCONFIRMED_ABSENCE_STATUS_CODE, text=str(error))
    except PolicyError as error:
        return web.Response(status=api.HIDDEN_STATUS_CODE, text=str(error))
    except UnavailableError as error:
        return web.Response(status=503, text=str(error))
    except (FedmatchError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        return web.Response(status=400, text=str(error))
    return web.Response(body=msgspec.msgpack.encode(reply))
