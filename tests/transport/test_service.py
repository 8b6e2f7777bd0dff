import http.client
import json
import subprocess
import sys
from contextlib import closing
from datetime import timedelta

import pytest

from fedmatch.errors import InputError
from fedmatch.transport.config import NodeConfig, ServerAddress, load_node_config, write_node_config

SERVICE_SCRIPT = """
import asyncio, logging, pathlib, sys
from fedmatch.transport.service import run_service

async def main():
    try:
        logging.info("two\\nlines", extra={"run_id": "run-1"})
        await asyncio.sleep(60)
    finally:
        logging.info("cleaned up")

run_service(pathlib.Path(sys.argv[1]), main())
"""


def test_service_logs_json_serves_metrics_and_stops_on_sigterm(consortium):
    directory = consortium.add_node("site-2", "site", validity=timedelta(days=3))
    write_node_config(directory, NodeConfig(metrics_port=0))
    with subprocess.Popen([sys.executable, "-c", SERVICE_SCRIPT, directory], stderr=subprocess.PIPE) as process:
        try:
            metrics, warning, started = (json.loads(process.stderr.readline()) for _ in range(3))
            with closing(http.client.HTTPConnection("127.0.0.1", metrics["metrics_port"])) as connection:
                connection.request("GET", "/metrics")
                assert b"\nfedmatch_certificate_expiry_timestamp_seconds 1." in connection.getresponse().read()
        finally:
            process.terminate()
        assert [json.loads(line)["message"] for line in process.stderr] == ["cleaned up", "stopped"]
    assert process.returncode == 0
    assert warning["level"] == "warning" and "certs renew" in warning["message"]
    assert (started["node"], started["message"], started["run_id"]) == ("site-2", "two\nlines", "run-1")


def test_client_modules_import_no_heavy_library():
    script = (
        "import sys, fedmatch.cli.certs, fedmatch.transport.https;"
        "print(sorted({'aiohttp', 'cryptography', 'numpy'} & set(sys.modules)))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"


def test_config_round_trip(tmp_path):
    config = NodeConfig(servers=(ServerAddress("server-1", "https://[::1]:8443"),), mirror_directory='a "b"\\c')
    write_node_config(tmp_path, config)
    assert load_node_config(tmp_path) == config


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("listen_prot = 1", "unknown field `listen_prot`"),
        ("listen_port = 70000", "listen_port"),
        ("round_deadline_seconds = nan", "round_deadline_seconds"),
        ("format_version = 2", "format_version"),
        ("proxy = 'proxy.invalid:3128'", "proxy must have the form"),
        ("servers = [{name = 'Server', url = 'https://a.invalid:1'}]", "node name"),
        ("servers = [{name = 'a', url = 'http://a.invalid:1'}]", "https://host:port"),
        ("servers = [{name = 'a', url = 'https://a.invalid:port'}]", "https://host:port"),
        ("servers = [{name = 'a', url = 'https://a.invalid'}, {name = 'a', url = 'https://b.invalid'}]", "more than"),
        ("listen_port =", "node.toml"),
    ],
)
def test_invalid_config_names_the_cause(tmp_path, text, expected_message):
    (tmp_path / "node.toml").write_text(text)
    with pytest.raises(InputError, match=expected_message):
        load_node_config(tmp_path)
