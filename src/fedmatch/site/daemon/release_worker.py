"""Computes one release in a process of its own, so that file readers hold neither the site's memory nor its GIL.

The site's directory is the argument and the `ReleaseRequest` is on standard input. Standard output gets lines with the
completed fraction, an empty line, and then a `ReleaseContent` or a `Rejected`.
"""

import os
import sys
from pathlib import Path

import msgspec

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol.messages import Rejected
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.releases.aggregation import Aggregator, ReleaseError
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.sources import open_verified_source

_NICENESS = 10


def _print_progress(fraction: float) -> None:
    print(fraction, flush=True)


def _compute_release(directory: Path, request: ReleaseRequest) -> ReleaseContent | Rejected:
    try:
        layout, half = load_layout(directory), load_stored_result(directory, request.run_id)
        with open_verified_source(layout, half.dataset, lambda _, fraction: _print_progress(fraction / 2)) as source:
            return Aggregator(half.dataset, source).compute_release(
                request.kind,
                request.names,
                half.get_pair_metacells(),
                lambda fraction: _print_progress((1 + fraction) / 2),
            )
    except ReleaseError as error:
        return Rejected("failed", str(error))
    except UnavailableError as error:
        return Rejected("unavailable", str(error))
    except FedmatchError as error:
        print(f"cannot compute a release of run {request.run_id}: {error}", file=sys.stderr)
        return Rejected("failed", "the source file is unreadable or differs from the prepared one; see the site's log")


if __name__ == "__main__":
    os.nice(_NICENESS)
    result = _compute_release(Path(sys.argv[1]), msgspec.msgpack.decode(sys.stdin.buffer.read(), type=ReleaseRequest))
    sys.stdout.buffer.write(b"\n" + msgspec.msgpack.encode(result))
