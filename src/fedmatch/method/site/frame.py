"""The sampling frame of a run: denoised links, on a scale that does not depend on the composition."""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.links import compute_directions, compute_first_directions
from fedmatch.method.parameters import METHOD
from fedmatch.method.sampling import get_round_sample_size
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.method.site.restriction import Restriction
from fedmatch.method.wire import LINK_SCALE, decode_values, encode_values
from fedmatch.numerics.elementary import compute_exponential, compute_logarithm, compute_power, compute_scalar_power
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.sampling import draw_sample
from fedmatch.numerics.structure import Structure
from fedmatch.numerics.vectors import (
    MIN_SCALE,
    average_columns,
    divide_safely,
    normalize_rows,
    transform_rows,
)
from fedmatch.protocol.spec import Spec

_FRAME_FACTOR = 4
_LINKS_PER_CHUNK = 8
_LINK_ALIGNMENT = 32
_STORED_SCALE = 2048
"""The int16 value of a calibrated link of 1."""
_STORED_STEP = np.float32(1 / _STORED_SCALE)
_MASS_SCALE = 64
_GOLDEN_RATIO = 0.6180339887498949
_MIN_NOISE_SHARE = 0.02
_POWER_OFFSET = 0.05
_LINK_EXPONENT = np.float32(METHOD.link_exponent)
_NOMINAL_DEVIATION = 0.2
_PROTEIN_COFACTOR, _RNA_COFACTOR = 0.6, 0.3
"""The cofactors, relative to the median link: the level at which a marker's logarithm sets in, and a gene counts as
expressed.
"""


def standardize_links(links: Array, state: Arrays) -> Array:
    """`state` has the arrays of `Frame.fit_standardization`."""
    return (links - state["link_centers"]) * state["link_factors"]


@compile_borrowing
def _calibrate_values(values: Array, backgrounds: Array, ranges: Array, reliabilities: Array) -> None:
    """Each argument has a row for each link."""
    offset = np.float32(_POWER_OFFSET)
    origin = compute_scalar_power(offset, _LINK_EXPONENT)
    for link in range(len(values)):
        row, background, width, reliability = values[link], backgrounds[link], ranges[link], reliabilities[link]
        for index in range(len(row)):
            position = max((row[index] - background) / width, np.float32(0)) + offset
            row[index] = (compute_scalar_power(position, _LINK_EXPONENT) - origin) * reliability


@compile_borrowing
def _encode_links(links: Array, slots: Array, centers: Array, factors: Array, codes: Array) -> None:
    limit = np.float32(np.iinfo(np.int8).max)
    for row in range(len(slots)):
        values, target = links[slots[row]], codes[row]
        for link in range(len(target)):
            value = (np.float32(values[link]) * _STORED_STEP - centers[link]) * factors[link] * np.float32(LINK_SCALE)
            target[link] = np.int32(min(max(np.rint(value), -limit), limit))


@compile_borrowing
def _average_powers(links: Array, slots: Array, centers: Array, is_squared: bool, sums: Array) -> None:
    """Write the means of the `links` of `slots` minus `centers`, or of their squares, to the float64 zeros `sums`."""
    for slot in slots:
        values = links[slot]
        for link in range(len(sums)):
            value = np.float32(values[link]) * _STORED_STEP - centers[link]
            sums[link] += value * value if is_squared else value
    for link in range(len(sums)):
        sums[link] /= len(slots)


def _pad_links(values: Array) -> Array:
    """Append zeros to the last axis, so that no kernel ends a row in scalar code."""
    padded = np.zeros((*values.shape[:-1], values.shape[-1] + -values.shape[-1] % _LINK_ALIGNMENT), values.dtype)
    padded[..., : values.shape[-1]] = values
    return padded


class Frame:
    """The first `4 * sample_size` slots.

    A calibrated link is 0 in the population with the least of it. In the one with the most it is near 1, or less if
    that range is small against the noise of single cells. Means would depend on the sizes of the populations.
    """

    def __init__(self, dataset: CalledDataset, restriction: Restriction, spec: Spec, slot_order: Array) -> None:
        self._dataset, self._structure = dataset, restriction.structure
        self._whole_structure = Structure(dataset.metacell_masses, dataset.metacell_populations)
        self._population_indices = restriction.population_indices
        self._sample_size = spec.parameters.sample_size or len(slot_order)
        rows = slot_order[: _FRAME_FACTOR * self._sample_size]
        self._metacells, self._masses = restriction.metacells.take(rows), restriction.compute_masses(rows)
        feature_indices = {name: index for index, name in enumerate(dataset.linkable_features)}
        features = [[feature_indices[name] for name in link.get_features(dataset.side)] for link in spec.links]
        chunks = (features[start : start + _LINKS_PER_CHUNK] for start in range(0, len(features), _LINKS_PER_CHUNK))
        links, self.population_links, means = map(
            np.hstack, zip(*(self._calibrate_links(chunk) for chunk in chunks), strict=True)
        )
        self._link_count = len(features)
        self._links = _pad_links(links)
        levels = self._compute_levels(means, [indices[0] for indices in features])
        self.signatures = normalize_rows(
            compute_directions(levels, 1, 1e-6) + compute_first_directions(self.population_links)
        )
        """Each population's links relative to the other populations, plus its links relative to each other."""

    def draw_slots(self, round_index: int) -> tuple[Array, Array]:
        """Return the ascending slots of a round's sample and their uint16 masses."""
        if len(self._masses) <= self._sample_size:
            return np.arange(len(self._masses)), np.maximum(encode_values(self._masses, _MASS_SCALE, np.uint16), 1)
        count = get_round_sample_size(self._sample_size, round_index)
        rows = draw_sample(self._masses, count, (0.5 + round_index * _GOLDEN_RATIO) % 1)
        firsts = np.flatnonzero(np.concatenate([[True], rows[1:] != rows[:-1], [True]]))
        return rows[firsts[:-1]], np.minimum(firsts[1:] - firsts[:-1], 2**16 - 1).astype(np.uint16)

    def get_links(self, slots: Array) -> Array:
        """Return the calibrated links of `slots`."""
        return decode_values(self._links.take(slots, axis=0)[:, : self._link_count], _STORED_SCALE)

    def encode_links(self, slots: Array, state: Arrays) -> Array:
        """Return the standardised links of `slots` as int8. `state` has the arrays of `fit_standardization`."""
        codes = np.empty((len(slots), self._links.shape[1]), np.int8)
        _encode_links(self._links, slots, _pad_links(state["link_centers"]), _pad_links(state["link_factors"]), codes)
        return codes[:, : self._link_count]

    def fit_standardization(self, paired_slots: Array) -> Arrays:
        """Return the centre and the factor of each link on the pairs, whose composition is the same at both sites."""
        means, variances = np.zeros((2, self._links.shape[1]))
        _average_powers(self._links, paired_slots, means.astype(np.float32), False, means)
        _average_powers(self._links, paired_slots, centers := means.astype(np.float32), True, variances)
        deviations = np.sqrt(variances[: self._link_count].astype(np.float32))
        deviations = np.sqrt(np.square(deviations) + METHOD.deviation_floor * METHOD.deviation_floor)
        factors = compute_power(_NOMINAL_DEVIATION / deviations, METHOD.deviation_exponent)
        return {"link_centers": centers[: self._link_count], "link_factors": factors}

    def _read_links(self, features: list[list[int]]) -> tuple[Array, Array]:
        """Sum the `features` of each link: their denoised values and populations' means, and their variances."""
        dataset = self._dataset
        columns = np.append(self._metacells, np.arange(-self._whole_structure.population_count, 0))
        values, variances = np.zeros((len(features), len(columns)), np.float32), np.zeros(len(features), np.float32)
        for link, indices in enumerate(features):
            for index in indices:
                values[link] += dataset.denoised_values[index : index + 1][0].take(columns)
                variances[link] += np.square(dataset.linkable_deviations[index])
        return values, variances

    def _calibrate_links(self, features: list[list[int]]) -> tuple[Array, Array, Array]:
        """Return the calibrated links of the frame and of the populations, and the populations' plain means."""
        structure, (values, variances) = self._whole_structure, self._read_links(features)
        means = values[:, len(self._metacells) :].T.copy()
        shared = means[: structure.shared_population_count]
        center = transform_rows(structure.shares[None], shared)
        explained = transform_rows(structure.shares[None], np.square(shared - center))[0]
        noise_factor = METHOD.protein_noise_factor if self._dataset.side == "protein" else METHOD.rna_noise_factor
        noise = np.maximum(variances - explained, _MIN_NOISE_SHARE * variances) * (noise_factor * noise_factor)
        means = means[self._population_indices]
        shared = means[: self._structure.shared_population_count]
        backgrounds = shared.min(axis=0)
        ranges = shared.max(axis=0) - backgrounds
        reliabilities = divide_safely(ranges * ranges, ranges * ranges + noise)
        _calibrate_values(values, backgrounds, np.where(ranges > MIN_SCALE, ranges, np.inf), reliabilities)
        links = encode_values(values, _STORED_SCALE, np.int16)[:, : len(self._metacells)].T
        return links, values[:, len(self._metacells) :].T[self._population_indices], means

    def _compute_levels(self, means: Array, features: list[int]) -> Array:
        """Return each population's expression on a scale that all links share.

        Unlike calibrated links, these show a marker that every population of a site has, or that none has.
        """
        shared = slice(self._structure.shared_population_count)
        if self._dataset.side == "rna":
            levels = means - np.minimum(means[shared].min(axis=0), 0)
            maxima = levels[shared].max(axis=0)
            return np.sqrt(np.maximum(divide_safely(levels, maxima + _RNA_COFACTOR * np.median(maxima)), 0))
        # This inverts the normalisation. Every marker is linkable, so its index is also that of its feature.
        baselines, factors = self._dataset.feature_baselines[features], self._dataset.feature_factors[features]
        levels = baselines + divide_safely(compute_exponential(means) - 1, factors)
        levels = divide_safely(levels, _PROTEIN_COFACTOR * np.median(average_columns(np.abs(levels[shared]))))
        return np.sign(levels) * compute_logarithm(np.abs(levels) + np.sqrt(levels * levels + 1))
