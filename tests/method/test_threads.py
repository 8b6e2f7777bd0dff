from concurrent.futures import ThreadPoolExecutor

from fedmatch.arrays import encode_arrays
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.model import SiteModel
from fedmatch.numerics import embedding, segments
from fedmatch.protocol.spec import SIDES


def test_results_do_not_depend_on_chunks_or_threads(small_case, small_run, spec, monkeypatch):
    monkeypatch.setattr(segments, "_CELLS_PER_CALL", 333)
    expected = encode_arrays(small_run.models["protein"].compute_result(small_run.states["protein"]))
    monkeypatch.setattr(embedding, "_CELLS_PER_CHUNK", 70)
    with ThreadPoolExecutor(4) as executor:
        datasets = dict(zip(SIDES, small_case.datasets, strict=True))
        models = {side: SiteModel(dataset, side, spec, executor) for side, dataset in datasets.items()}
        states, reports = run_rounds(models, spec.parameters)
        assert reports == small_run.reports
        assert encode_arrays(models["protein"].compute_result(states["protein"])) == expected
