"""Rewrites generated files without losing an operator's edits, by a three-way merge with the last generated values."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import asdict

from fedmatch.errors import InputError
from fedmatch.storage.files import write_file
from fedmatch.transport.config import CONFIG_FILE, NodeConfig, load_node_config, write_node_config

logger = logging.getLogger(__name__)

DEFAULT_LISTEN_HOST = "0.0.0.0"
_BASELINE_NAME = "generated.json"
_TOPOLOGY_FIELDS = ("servers", "sites", "listen_port", "advertise_host")


class _Baseline(msgspec.Struct):
    """What was last generated, by relative path."""

    format_version: Literal[1] = 1
    configs: dict[str, NodeConfig] = {}
    lines: dict[str, list[str]] = {}


def _merge_values(baseline: dict[str, Any], edited: dict[str, Any], generated: dict[str, Any]) -> dict[str, Any]:
    """Return `edited` with the additions, changes and deletions that lead from `baseline` to `generated`."""
    changes = {key: value for key, value in generated.items() if key not in baseline or baseline[key] != value}
    return {key: value for key, value in edited.items() if key in generated or key not in baseline} | changes


def _merge_configs(baseline: NodeConfig, edited: NodeConfig, generated: NodeConfig) -> NodeConfig:
    configs = baseline, edited, generated
    fields = _merge_values(*map(asdict, configs))
    if edited.servers != baseline.servers:
        servers = _merge_values(*({server.name: server for server in config.servers} for config in configs))
        fields["servers"] = tuple(servers.values())
    if edited.sites != baseline.sites:
        fields["sites"] = tuple(_merge_values(*(dict.fromkeys(config.sites) for config in configs)))
    return NodeConfig(**fields)


def _infer_baseline(edited: NodeConfig, generated: NodeConfig) -> NodeConfig:
    """Without a record, `generated` decides the topology and the fields in which it has no default value."""
    is_host_edited = edited.listen_host != DEFAULT_LISTEN_HOST
    listen_host = generated.listen_host if is_host_edited else edited.listen_host
    topology = {name: getattr(edited, name) for name in _TOPOLOGY_FIELDS}
    return NodeConfig(listen_host=listen_host, mirror_directory=generated.mirror_directory, **topology)


class GeneratedFiles:
    """If a value was both edited and generated differently, the newly generated one is written."""

    def __init__(self, root: Path, baseline: _Baseline) -> None:
        self._root, self._baseline = root, baseline

    def write_config(self, directory: Path, generated: NodeConfig) -> None:
        key = directory.relative_to(self._root).as_posix()
        if (directory / CONFIG_FILE).exists():
            edited = load_node_config(directory)
            baseline = self._baseline.configs.get(key) or _infer_baseline(edited, generated)
            if (merged := _merge_configs(baseline, edited, generated)) != edited:
                write_node_config(directory, merged)
        else:
            write_node_config(directory, generated)
        self._baseline.configs[key] = generated

    def write_text(self, path: Path, generated: str, variable_prefixes: tuple[str, ...], mode: int) -> None:
        """Create `path`, or update its lines that start with one of `variable_prefixes`.

        A line with a prefix that neither the file nor its baseline has follows its predecessor in `generated`.
        """
        key = path.relative_to(self._root).as_posix()
        variable_lines = [line for line in generated.splitlines() if line.startswith(variable_prefixes)]
        lines = (path.read_text("utf-8") if path.exists() else generated).splitlines()
        for previous_line, line in pairwise(generated.splitlines()):
            prefixes = tuple(filter(line.startswith, variable_prefixes))
            is_known = any(other.startswith(prefixes) for other in (*lines, *self._baseline.lines.get(key, ())))
            if prefixes and not is_known and previous_line in lines:
                lines.insert(lines.index(previous_line) + 1, line)
        if key not in self._baseline.lines and (missing_lines := sorted(set(variable_lines) - set(lines))):
            logger.warning("%s may have been edited, so it is kept without the lines %s", path, missing_lines)
        for changed_line in set(variable_lines).difference(self._baseline.lines.get(key, variable_lines)):
            prefix = next(filter(changed_line.startswith, variable_prefixes))
            lines = [changed_line if line.startswith(prefix) else line for line in lines]
        write_file(path, "".join(f"{line}\n" for line in lines).encode(), mode=mode)
        self._baseline.lines[key] = variable_lines


@contextmanager
def update_generated_files(root: Path) -> Iterator[GeneratedFiles]:
    """The baseline is written last, so an interrupted update can be repeated."""
    path = root / _BASELINE_NAME
    try:
        baseline = msgspec.json.decode(path.read_bytes(), type=_Baseline) if path.exists() else _Baseline()
    except msgspec.DecodeError as error:
        raise InputError(f"cannot load {path}: {error}; delete it and repeat the command") from error
    yield GeneratedFiles(root, baseline)
    write_file(path, msgspec.json.encode(baseline))
