import tomllib
from pathlib import Path

from tests.system.commands import run_command

ROOT = Path(__file__).parents[2]


def test_version_is_that_of_the_project_and_has_a_changelog_section():
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert run_command("--version").stdout.split()[:2] == ["fedmatch", version]
    assert f"\n## {version}\n" in (ROOT / "CHANGELOG.md").read_text()
