import dataclasses

from fedmatch.method.site.structure import get_structure


def test_runs_share_the_structure_of_a_dataset_through_their_own_objects(small_case):
    dataset, _ = small_case.datasets
    structure = get_structure(dataset)
    assert get_structure(dataclasses.replace(dataset, neighbors=dataset.neighbors.copy())) is structure
    assert get_structure(dataclasses.replace(dataset, neighbors=dataset.neighbors[::-1])) is not structure
    changed = dataclasses.replace(dataset, metacell_components=dataset.metacell_components[::-1])
    assert get_structure(changed) is not structure
