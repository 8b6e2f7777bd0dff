"""A node's configuration file."""

from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec

from fedmatch.errors import InputError
from fedmatch.pki.identity import validate_name
from fedmatch.storage.files import register_node_owner, write_file

CONFIG_FILE = "node.toml"

_Port = Annotated[int, msgspec.Meta(ge=0, le=65535)]


def validate_url(url: str, scheme: str, field_name: str) -> None:
    """Raise InputError unless `url` is `scheme://host[:port]`. The message omits `url`, which may hold a password."""
    try:
        parts = urlsplit(url)
        is_valid = parts.scheme == scheme and bool(parts.hostname) and parts.port != 0 and parts.path in ("", "/")
    except ValueError:
        is_valid = False
    if not is_valid:
        raise InputError(f"{field_name} must have the form {scheme}://host:port")


class ServerAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The name in a server's certificate, and the URL that it listens on."""

    name: str
    url: str

    def __post_init__(self) -> None:
        validate_name(self.name)
        validate_url(self.url, "https", f"the url of server {self.name}")


class NodeConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of node.toml. Relative directories start at the node directory."""

    servers: tuple[ServerAddress, ...] = ()
    sites: tuple[str, ...] = ()
    """On a server: the consortium's sites, so that its lists omit no site's runs, even after a disk loss."""
    retired_sites: tuple[str, ...] | None = None
    """On a server: the sites that have left for good. No answer waits for their records."""
    listen_host: str = "127.0.0.1"
    listen_port: _Port = 0
    advertise_host: str | None = None
    """Ignored. Up to 0.4.0, a shard's node.toml, `generated.json` and every backup have it, and must still open."""
    data_directory: str = "data"
    mirror_directory: str | None = None
    proxy: str | None = None
    metrics_host: str = "127.0.0.1"
    metrics_port: _Port | None = None
    round_deadline_seconds: Annotated[float, msgspec.Meta(gt=0)] = 120.0
    thread_count: Annotated[int, msgspec.Meta(ge=1)] | None = None
    worker_count: Annotated[int, msgspec.Meta(ge=0, le=64)] | None = None
    format_version: Literal[1] = 1

    def __post_init__(self) -> None:
        if len({server.name for server in self.servers}) < len(self.servers):
            raise InputError("servers lists a name more than once")
        if self.proxy is not None:
            validate_url(self.proxy, "http", "proxy")


def load_node_config(directory: Path) -> NodeConfig:
    """Read and validate the configuration of the node in `directory`, and register its owner."""
    path = directory / CONFIG_FILE
    try:
        config = msgspec.toml.decode(path.read_bytes(), type=NodeConfig)
    except (OSError, ValueError, msgspec.DecodeError, InputError) as error:
        raise InputError(f"cannot load {path}: {error}") from error
    register_node_owner(directory, filter(None, (config.data_directory, config.mirror_directory)))
    return config


def write_node_config(directory: Path, config: NodeConfig) -> None:
    """Replace the configuration of the node in `directory`."""
    # TOML has no null value.
    fields = {name: value for name, value in msgspec.structs.asdict(config).items() if value is not None}
    write_file(directory / CONFIG_FILE, msgspec.toml.encode(fields))
