"""Plants recognisable names and values at both sites, runs a job, and searches everything outside the sites."""

import json
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import anndata
import msgspec
import numpy as np
import pandas as pd
import pytest
import scipy.sparse

from fedmatch.arrays import decode_arrays
from fedmatch.datasets.prepared import load_dataset
from fedmatch.deploy.consortium import describe_sites
from fedmatch.method.site.slots import compute_slot_order
from fedmatch.protocol.records import RunRecord
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.secret import _Secret, create_secret_store
from fedmatch.synthetic.writer import write_site
from tests.faults.checks.privacy import MAX_TOTAL_COUNT
from tests.faults.cluster import RecordedCluster

SITES = ("protein-1", "rna-1")
COORDINATORS = ("server-1", "shard-1")
CELL_COUNT = 10_000
FLOOR = 10
PLANTED_FEATURE_COUNT = 10
PLANTED_TEXT = "Zq7Planted"
PLANTED_VALUES = (7_654_321, 8_765_437, 9_876_553)
CONTROL_VALUES = (7_456_123, 8_567_347, 9_678_355)
SHORT_ENCODINGS = {"<f4", "<i4", ">i4", "decimal"}


def write_planted_source(site, path, planted_values):
    """Write cells sorted by type, so that input order, and with it any order derived from it, is recognisable."""
    write_site(site, path, thread_count=2)
    cells = anndata.read_h5ad(path)
    cells = cells[np.argsort(cells.obs["label"].cat.codes.to_numpy(), kind="stable")]
    values = scipy.sparse.lil_array(cells.X, dtype=np.float32) if site.side == "rna" else np.array(cells.X, np.float32)
    for index, value in enumerate(planted_values):
        values[[index * 1000], :PLANTED_FEATURE_COUNT] = value
    annotations = pd.DataFrame(
        {name: pd.Categorical([f"{PLANTED_TEXT}-{value}" for value in cells.obs[name]]) for name in ("donor", "label")},
        index=pd.Index([f"{PLANTED_TEXT}-cell-{index}" for index in range(len(cells))], dtype=object),
    )
    features = pd.DataFrame(index=pd.Index(cells.var_names, dtype=object))
    anndata.AnnData(values.tocsr() if site.side == "rna" else values, annotations, features).write_h5ad(path)


def list_planted_patterns(planted_values):
    """Return the encoding of each pattern."""
    data_types = "<f4", "<f8", ">f8", "<i4", ">i4"
    patterns = {np.array(value, name).tobytes(): name for value in planted_values for name in data_types}
    return patterns | {str(value).encode(): "decimal" for value in planted_values} | {PLANTED_TEXT.encode(): "text"}


def read_payloads(node):
    data, payloads = memoryview(node.payload_path.read_bytes()), []
    while data:
        end = 4 + int.from_bytes(data[:4], "little")
        payloads.append(bytes(data[4:end]))
        data = data[end:]
    return payloads


def list_sent_arrays(node, message_type, field):
    """Return the arrays in `field` of each `message_type` that `node` sent, nested or not."""
    sent = [msgspec.msgpack.decode(payload) for payload in read_payloads(node)]
    sent += [value for message in sent for value in message.values() if isinstance(value, dict)]
    return [(message, decode_arrays(message[field])) for message in sent if message.get("type") == message_type]


def read_files(nodes):
    return {path: path.read_bytes() for node in nodes for path in node.directory.rglob("*") if path.is_file()}


@contextmanager
def start_planted_cluster(directory, planted_values, secret):
    with RecordedCluster(directory, SITES, 1, 1, records_payloads=True) as cluster:
        for name, site in describe_sites([CELL_COUNT] * 2, seed=1).items():
            path = directory / f"{PLANTED_TEXT}-{name}.h5ad"
            write_planted_source(site, path, planted_values)
            create_secret_store(load_layout(cluster.nodes[name].directory)).write_file("site", _Secret(secret))
            cluster.prepare_site(name, site.side, path, donor_column="donor")
        cluster.start_processes()
        yield cluster


def execute_runs(cluster):
    """Two finished runs, a release of the planted genes, and two refused runs, so that errors are sent too."""
    client = cluster.client
    plans = [client.plan_run(*SITES, seed=seed) for seed in range(4)]
    policy_path = cluster.nodes["rna-1"].directory / "policy.toml"
    statuses = []
    for index, plan in enumerate(plans):
        if index == 1 and statuses[0].state == "succeeded":
            write_policy(policy_path, msgspec.structs.replace(load_policy(policy_path), released_genes=("*",)))
            source = anndata.read_h5ad(get_source_path(cluster, "rna-1"))
            client.impute_genes(statuses[0].run_id, source.var_names[:PLANTED_FEATURE_COUNT])
        elif index > 1:
            # The site must read the changed policy only after the submit, which the server would otherwise refuse.
            cluster.nodes["rna-1"].stop_process()
            client.submit_plan(plan)
        if index == 2:
            write_policy(policy_path, msgspec.structs.replace(load_policy(policy_path), min_metacell_size=10 * FLOOR))
        elif index == 3:
            policy_path.write_text(f"{PLANTED_TEXT} = 1")  # The parser's error quotes this key.
        cluster.nodes["rna-1"].continue_process()
        statuses.append(cluster.wait_for_end(plan.run_id if index > 1 else client.submit_plan(plan).run_id))
    # The invalid policy hides the server's records.
    specs = [RunRecord(plan.signed_request, 0.0).request.spec for plan in plans[:2]]
    for node in cluster.nodes.values():
        node.kill_process()
    assert [status.rounds > 0 for status in statuses] == [True, True, False, False]
    return SimpleNamespace(specs=specs, refused=statuses[2:])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_planted_cluster(tmp_path_factory.mktemp("privacy"), PLANTED_VALUES, bytes(32)) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def runs(cluster):
    return execute_runs(cluster)


@pytest.fixture(scope="module")
def coordinator_files(cluster, runs):
    files = read_files(map(cluster.nodes.get, COORDINATORS))
    assert any(runs.refused[0].run_id.encode() in content for content in files.values())
    return files


def get_source_path(cluster, name):
    return Path(find_registration(load_layout(cluster.nodes[name].directory), "cells").source)


def load_site_dataset(cluster, name):
    return load_dataset(next(cluster.nodes[name].data_directory.glob("datasets/*")))


def find_patterns(patterns, contents):
    return {pattern for content in contents for pattern in patterns if pattern in content}


def find_planted_encodings(cluster, planted_values):
    """Return the encodings in which a planted name or value is outside the sites, with the node and nearby bytes."""
    patterns = list_planted_patterns(planted_values)
    for name in SITES:
        source = get_source_path(cluster, name).read_bytes()
        assert len(find_patterns(patterns, [source])) > len(planted_values)
    contents = {name: read_payloads(node) for name, node in cluster.nodes.items()}
    assert min(map(len, contents.values())) > 4
    assert find_patterns([b"Solved"], contents["shard-1"])
    for name in COORDINATORS:
        contents[name] += read_files([cluster.nodes[name]]).values()
    return {
        encoding: (name, content[max(offset - 32, 0) : offset + 32].hex())
        for name in contents
        for content in contents[name]
        for pattern, encoding in patterns.items()
        if (offset := content.find(pattern)) >= 0
    }


def test_planted_names_and_values_are_in_no_message_and_no_coordinator_file(cluster, coordinator_files, tmp_path):
    """Arrays, digests and ciphertexts hold a short pattern by chance in about 1% of all experiments.

    A leak recurs in the same encoding with other values and another secret, and a coincidence does not.
    """
    matches = find_planted_encodings(cluster, PLANTED_VALUES)
    assert matches.keys() <= SHORT_ENCODINGS, matches
    if matches:
        with start_planted_cluster(tmp_path, CONTROL_VALUES, bytes([1]) * 32) as control:
            execute_runs(control)
            control_matches = find_planted_encodings(control, CONTROL_VALUES)
        assert control_matches.keys() <= SHORT_ENCODINGS - matches.keys(), (matches, control_matches)


@pytest.mark.parametrize("name", SITES)
def test_dataset_secret_stays_at_its_site(cluster, coordinator_files, name):
    secret = load_site_dataset(cluster, name).secret
    contents = [*read_payloads(cluster.nodes[name]), *coordinator_files.values()]
    assert not find_patterns([secret, secret.hex().encode()], contents)


@pytest.mark.parametrize("name", SITES)
def test_slot_order_is_unrelated_to_cell_order_and_to_other_runs(cluster, runs, name):
    dataset = load_site_dataset(cluster, name)
    first, second = (compute_slot_order(dataset, spec, dataset.shared_metacell_count) for spec in runs.specs)
    mean_rows = np.add.reduceat(dataset.cell_order, dataset.metacell_offsets[:-1]) / np.diff(dataset.metacell_offsets)
    tolerance = 4 / np.sqrt(len(first))
    for values in (first, mean_rows[first], np.argsort(second)[first]):
        assert abs(np.corrcoef(np.arange(len(first)), values)[0, 1]) < tolerance

    def compute_adjacent_correlation(rows):
        centered = rows - rows.mean(axis=0)
        return (centered[1:] * centered[:-1]).sum() / (centered**2).sum()

    # On the wire, adjacent rows are unrelated. In the site's own order they are similar.
    outputs = list_sent_arrays(cluster.nodes[name], "StepOutput", "arrays")
    summary = next(arrays for message, arrays in outputs if message["is_summary"])
    rows = max(summary.values(), key=np.size).astype(float)
    assert abs(compute_adjacent_correlation(rows)) < tolerance
    assert compute_adjacent_correlation(rows[np.argsort(first[: len(rows)])]) > 2 * tolerance


@pytest.mark.parametrize("name", SITES)
def test_no_summary_averages_fewer_cells_than_the_floor(cluster, runs, name):
    assert np.diff(load_site_dataset(cluster, name).metacell_offsets).min() >= FLOOR
    outputs = list_sent_arrays(cluster.nodes[name], "StepOutput", "arrays")
    tables = [array for _, arrays in outputs for array in arrays.values() if array.size > MAX_TOTAL_COUNT]
    assert max(max(table.shape) for table in tables) <= CELL_COUNT // FLOOR


def test_run_below_a_raised_floor_is_refused_before_any_array_leaves_that_site(cluster, runs):
    """The partner, whose own policy allows the run, sends the server its lineages as it opens it, and nothing else."""
    assert [status.state for status in runs.refused] == ["refused", "refused"]
    assert f"at least {10 * FLOOR} cells" in runs.refused[0].reason
    run_ids = {status.run_id for status in runs.refused}
    for name, expected_names in (("rna-1", set()), ("protein-1", {"lineage_header"})):
        outputs = list_sent_arrays(cluster.nodes[name], "StepOutput", "arrays")
        sent = [arrays for message, arrays in outputs if message["position"]["run_id"] in run_ids]
        assert set().union(*sent) == expected_names
    requests = map(msgspec.msgpack.decode, read_payloads(cluster.nodes["server-1"]))
    assert not {request["position"]["run_id"] for request in requests if "position" in request} & run_ids


def test_no_coordinator_file_holds_a_slot_or_a_score(cluster, coordinator_files):
    """Searches for the start of every array of every assignment and summary, in binary and as text."""
    sent = list_sent_arrays(cluster.nodes["server-1"], "Accept", "assignment")
    sent += [output for name in SITES for output in list_sent_arrays(cluster.nodes[name], "StepOutput", "arrays")]
    starts = [array.ravel()[:8] for _, arrays in sent for array in arrays.values() if array.size > 100]
    patterns = set()
    for start in (start for start in starts if len(set(start)) > 6):
        patterns |= {
            start.tobytes(),
            msgspec.msgpack.encode(start.tolist())[1:],
            msgspec.json.encode(start.tolist())[1:-1],
        }
        patterns |= {json.dumps(start.tolist())[1:-1].encode(), str(start[:3])[1:-1].encode() + b" "}
    assert find_patterns(patterns, read_payloads(cluster.nodes["server-1"]))
    assert not find_patterns(patterns, coordinator_files.values())
