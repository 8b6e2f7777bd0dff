"""Answers the remote workers' requests for datasets, from the site's verified copies."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial

import msgspec
import numpy as np

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import ArrayFile
from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.remote.fields import FIELD_TYPES
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.datasets import open_copies
from fedmatch.site.storage.layout import SiteLayout


class DatasetServer:
    """One thread reads for all workers, so that many which start together do not crowd out the site's runs."""

    def __init__(self, layout: SiteLayout, report_damage: Callable[[str], None]) -> None:
        self._layout, self._report_damage = layout, report_damage
        self._executor = ThreadPoolExecutor(1)
        self._get_view = lru_cache(2)(self._create_view)

    async def read_data(self, request: messages.DataRequest) -> bytes:
        return await asyncio.get_running_loop().run_in_executor(self._executor, self._read_data, request)

    def free_datasets(self) -> None:
        self._executor.submit(self._get_view.cache_clear)  # It follows the read in progress.

    def _create_view(self, digest: str) -> PreparedDataset:
        directories = [root / digest for root in self._layout.dataset_roots]
        return open_copies(directories, partial(self._report_damage, digest)).create_view()

    def _read_data(self, request: messages.DataRequest) -> bytes:
        if list_withdrawals(self._layout, request.dataset_digest):
            raise RejectionError("unavailable", "a donor has been withdrawn from the dataset")
        dataset = self._get_view(request.dataset_digest)
        if isinstance(request, messages.DescribeDataset):
            return msgspec.msgpack.encode(_describe_dataset(dataset))
        if request.name not in FIELD_TYPES:
            raise RejectionError("unavailable", f"a worker may not read the array {request.name!r}")
        return getattr(dataset, request.name)[request.start : request.stop].tobytes()


def _describe_dataset(dataset: PreparedDataset) -> messages.DatasetDescription:
    description = messages.DatasetDescription({}, {})
    for name in FIELD_TYPES:
        if isinstance(value := getattr(dataset, name), np.ndarray | ArrayFile):
            description.arrays[name] = messages.ArrayHeader(value.dtype.str, value.shape, isinstance(value, ArrayFile))
        else:
            description.values[name] = msgspec.Raw(msgspec.msgpack.encode(value))
    return description
