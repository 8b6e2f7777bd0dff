from concurrent.futures import ThreadPoolExecutor

from fedmatch.arrays import encode_arrays
from fedmatch.method.site.embedding import compute_compactness
from fedmatch.method.site.model import SiteModel
from fedmatch.numerics import embedding


def test_cell_results_do_not_depend_on_chunks_or_threads(small_case, small_run, spec, monkeypatch):
    dataset, state = small_case.datasets[0], small_run.states["protein"]

    def compute_results(executor):
        model = SiteModel(dataset, "protein", spec, executor)
        compactness = compute_compactness(
            embedding.Embedding(dataset, state["mean"], state["loadings"], executor), dataset.metacell_count
        )
        arrays = {"embedding": model.embed_cells(state), "compactness": compactness}
        return encode_arrays(model.match_cells(state) | arrays)

    expected = compute_results(None)
    monkeypatch.setattr(embedding, "_CELLS_PER_CHUNK", 70)
    with ThreadPoolExecutor(4) as executor:
        assert compute_results(executor) == expected
