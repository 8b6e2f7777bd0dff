"""The artefacts of multiplexed imaging. journal/synthetic-tissue.md compares them with real sections."""

from fedmatch.arrays import Array
from fedmatch.synthetic.biology import Biology
from fedmatch.synthetic.cohort import DONOR_COUNT, Cells
from fedmatch.synthetic.sampling import compute_exponential
from fedmatch.synthetic.tissue import IMAGE_COUNT, TissueCohort

_MAX_NEIGHBOR_SHARE = 0.14
"""The largest share of a cell's signal, from each of its four neighbours. The mean is half of this."""
_FAILED_MARKER_COUNT = 5
_DONOR_FAILURE_PROBABILITY = 0.04
_DONOR_GAIN_SCALE = 0.25
_IMAGE_GAIN_SCALE = 0.12
_IMAGE_MARKER_GAIN_SCALE = 0.15
_IMAGE_BACKGROUND_SCALE = 0.4
_AUTOFLUORESCENCE_RATE = 1.0
_AUTOFLUORESCENCE_SCALE = 0.5


def image_cells(
    biology: Biology, cohort: TissueCohort, cells: Cells, signals: Array, neighbor_signals: list[Array]
) -> tuple[Array, Array]:
    """Return the specific and the unspecific rates [cell, marker] inside each cell's segmentation mask."""
    stream, images, marker_count = cohort.stream.derive("imaging"), cohort.get_images(cells.ids), signals.shape[1]
    shares = stream.derive("neighbor shares").draw_uniform(cells.ids, len(neighbor_signals), 0, _MAX_NEIGHBOR_SHARE)
    mixed = signals.copy()
    for index, neighbor in enumerate(neighbor_signals):
        mixed += shares[:, index, None] * (neighbor - signals)

    # A failed antibody has no specific signal, at the whole site or in the staining of one donor.
    is_working = stream.derive("donor failures").draw_uniform(DONOR_COUNT, marker_count) >= _DONOR_FAILURE_PROBABILITY
    is_working[:, stream.derive("failures").draw_permutation(marker_count)[:_FAILED_MARKER_COUNT]] = False
    donor_gains = compute_exponential(_DONOR_GAIN_SCALE * stream.derive("donor").draw_normal(DONOR_COUNT, marker_count))
    image_gains = compute_exponential(
        _IMAGE_GAIN_SCALE * stream.derive("image").draw_normal(IMAGE_COUNT, 1)
        + _IMAGE_MARKER_GAIN_SCALE * stream.derive("image markers").draw_normal(IMAGE_COUNT, marker_count)
    )
    mixed *= (is_working * donor_gains)[cells.donors] * image_gains[images]

    log_backgrounds = _IMAGE_BACKGROUND_SCALE * stream.derive("background").draw_normal(IMAGE_COUNT, marker_count)
    spectrum = _AUTOFLUORESCENCE_RATE * compute_exponential(
        0.7 * stream.derive("spectrum").draw_normal(1, marker_count)
    )
    brightness = compute_exponential(_AUTOFLUORESCENCE_SCALE * stream.derive("brightness").draw_normal(cells.ids, 1))
    return mixed, compute_exponential(log_backgrounds)[images] * (biology.background_rates + brightness * spectrum)
