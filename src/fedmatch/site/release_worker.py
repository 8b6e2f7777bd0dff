"""Computes one release in a process of its own, so that file readers hold neither the site's memory nor its GIL.

The site's directory is the argument and the `ReleaseRequest` is on standard input. Standard output gets lines with the
completed fraction, an empty line, and then a `ReleaseContent` or a `Rejected`.
"""

import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from fedmatch.datasets.prepare import verify_source
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol.messages import Rejected
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.site.aggregation import Aggregator, ReleaseError
from fedmatch.site.catalog import create_scratch_directory, list_registrations, materialize_source
from fedmatch.site.half import load_half
from fedmatch.site.layout import SiteLayout, load_layout

_NICENESS = 10


@contextmanager
def open_aggregator(
    layout: SiteLayout, dataset: PreparedDataset, report_progress: Callable[[str, float], None] | None = None
) -> Iterator[Aggregator]:
    """Reread the source of `dataset` and verify its hash."""
    sources = {registration.info.digest: registration.source for registration in list_registrations(layout)}
    with create_scratch_directory(layout) as scratch_directory:
        path = materialize_source(sources[dataset.digest], scratch_directory, thread_count=1)
        with open_source(path, dataset.side, dataset.options.source) as source:
            verify_source(dataset, source, report_progress=report_progress)
            yield Aggregator(dataset, source)


def _print_progress(fraction: float) -> None:
    print(fraction, flush=True)


def _compute_release(directory: Path, request: ReleaseRequest) -> ReleaseContent | Rejected:
    try:
        half = load_half(directory, request.run_id)
        with open_aggregator(load_layout(directory), half.dataset, lambda _, x: _print_progress(x / 2)) as aggregator:
            return aggregator.compute_release(
                request.kind, request.names, half.get_pair_metacells(), lambda x: _print_progress((1 + x) / 2)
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
