"""The part of a dataset that has a lineage at the partner. It needs only the masks that preparation has stored."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.errors import InputError
from fedmatch.lineages.names import CALL_NAMES, ELUSIVE_LINEAGES, FULL_MASK, UNKNOWN_INDEX, encode_lineages
from fedmatch.lineages.reasons import MATCHED, MISSING_LINEAGE, UNCLEAR_LINEAGE
from fedmatch.lineages.stored import LineageMasks
from fedmatch.method.lineages import LineageHeader, create_header, encode_header
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.method.site.subtypes import call_subtypes


class RunMasks(NamedTuple):
    """An element for each meta-cell; the masks are uint16. All are zero if a dataset has no usable calls."""

    permitted: Array
    """The lineages that the partner of its cells may have."""
    offered: Array
    """The lineages of the partner's cells that may choose it. A cell that permits every lineage may choose any."""
    coreceptors: Array
    """As in `Subtypes`."""


class LineageCalls:
    def __init__(self, dataset: CalledDataset) -> None:
        if dataset.lineages is None or dataset.metacell_lineages is None or dataset.metacell_lineage_masks is None:
            raise InputError(
                "the dataset has no lineage calls, because an earlier version prepared it; prepare it again"
            )
        self.header = create_header(dataset.lineages, dataset.declared_lineages, dataset.partly_marked_lineages)
        likely, evident, permitted, *further_masks = dataset.metacell_lineage_masks
        self.masks = LineageMasks(likely, evident, permitted)
        self._admixed = further_masks[0] if further_masks else likely & 0
        self._distinct = further_masks[1] if len(further_masks) > 1 else evident
        self.indices, self._shared_count = dataset.metacell_lineages, dataset.shared_metacell_count
        self._covered = encode_lineages(dataset.lineages.covered)
        is_granulocyte, is_mononuclear, self.coreceptors = call_subtypes(dataset, self.indices)
        self._is_granulocyte = is_granulocyte & bool(self.header.is_declared and self.header.is_callable)
        shared = slice(self._shared_count)
        has_only_granulocytes = bool(self._is_granulocyte[shared].any() and not is_mononuclear[shared].any())
        self.header = self.header._replace(has_only_granulocytes=has_only_granulocytes)

    def _find_excluded_granulocytes(self, partner: LineageHeader) -> Array:
        return self._is_granulocyte & self.header.excludes_granulocytes(partner)

    def find_unshared_metacells(self, partner: LineageHeader) -> Array:
        """Return the uint8 reason why each meta-cell has no lineage at the `partner`, or `MATCHED` if it has one.

        It has none if a declared lineage that the partner lacks fits it as well as any other. Every lineage that is
        not covered fits an unknown meta-cell. If much of a dataset is called as such lineages, its unclear meta-cells
        probably have none either, and neither have some cells of those whose own markers show such a lineage.
        """
        reasons = np.full(len(self.indices), MATCHED, np.uint8)
        if not self.header.is_callable or not (partner.is_declared or partner.is_callable):
            return reasons
        own, partner = self.header.restrict_lineages(partner), partner.restrict_lineages(self.header)
        common = own.possible & partner.possible  # The partner leaves out a lineage that is only local here.
        is_missing, is_unclear = self.masks.likely & common == 0, self.masks.evident & common == 0
        absent = (own.shared | own.unconfirmed) & ~partner.possible if own.is_declared else 0
        is_ambiguous = np.where(self.indices == UNKNOWN_INDEX, absent & ~self._covered, self.masks.likely & absent) != 0
        reasons[is_ambiguous] = UNCLEAR_LINEAGE
        is_unclear |= self._admixed & absent != 0
        is_evidence = is_missing | (is_ambiguous & (self.indices != UNKNOWN_INDEX))
        # Local meta-cells must not affect the decision on shared ones.
        for counted, decided in (
            (slice(self._shared_count), slice(None)),
            (slice(None), slice(self._shared_count, None)),
        ):
            if np.count_nonzero(is_evidence[counted]) >= METHOD.max_unshared_share * len(reasons[counted]):
                reasons[decided][is_unclear[decided]] = UNCLEAR_LINEAGE
        reasons[is_missing | self._find_excluded_granulocytes(partner)] = MISSING_LINEAGE
        return reasons

    def find_excluded_metacells(self, partner: LineageHeader) -> Array:
        """Return the reasons of the meta-cells that the run leaves out. Without both declarations, only local ones."""
        reasons = self.find_unshared_metacells(partner)
        if not (self.header.is_declared and partner.is_declared):
            reasons[: self._shared_count] = MATCHED
        return reasons

    def compute_run_masks(self, partner: LineageHeader) -> RunMasks:
        """An undeclared run keeps the unshared meta-cells, because the `partner` may hold their lineage undetected.

        An unknown meta-cell is offered only to those lineages of the dataset whose cells the tables can have missed.
        """
        masks = np.where(self.find_unshared_metacells(partner) == MATCHED, self.masks.permitted, np.uint16(FULL_MASK))
        if not (self.header.is_callable and partner.is_callable):
            return RunMasks(0 * masks, 0 * masks, 0 * self.coreceptors)
        shared, is_unknown = slice(self._shared_count), self.indices == UNKNOWN_INDEX
        called = int(np.bitwise_or.reduce(self.masks.likely[shared][~is_unknown[shared]]))
        missed = self.header.possible & (~called | encode_lineages(ELUSIVE_LINEAGES))
        return RunMasks(masks, np.where(is_unknown, np.uint16(missed), masks), self.coreceptors)

    def summarize_overlap(self, partner: LineageHeader, is_selected: Array) -> Arrays:
        """Return the lineage arrays of the first summary. `is_selected` has an element for each meta-cell.

        The rows of the counts are all shared meta-cells and the unshared ones, then the selected part of each, and
        last the distinct ones that are not unshared. The excluded granulocytes are counted with and without the filter.
        """
        shared = slice(self._shared_count)
        indices, is_unshared = self.indices[shared], self.find_unshared_metacells(partner)[shared] != MATCHED
        groups = (
            indices,
            indices[is_unshared],
            indices[is_selected[shared]],
            indices[is_selected[shared] & is_unshared],
            indices[(self._distinct[shared] != 0) & ~is_unshared],
        )
        counts = [np.bincount(values, minlength=len(CALL_NAMES)) for values in groups]
        is_granulocyte = self._find_excluded_granulocytes(partner)[shared]
        return encode_header(self.header.restrict_lineages(partner)) | {
            "lineage_counts": np.array(counts, np.int32),
            "granulocyte_counts": np.array([is_granulocyte.sum(), is_granulocyte[is_selected[shared]].sum()], np.int32),
        }
