import pytest
from typer.main import get_command
from typer.testing import CliRunner

from fedmatch.cli.main import app


def list_commands(command, arguments=()):
    yield arguments
    for name, subcommand in getattr(command, "commands", {}).items():
        yield from list_commands(subcommand, (*arguments, name))


@pytest.mark.parametrize("arguments", list(list_commands(get_command(app))), ids=" ".join)
def test_every_command_prints_its_help(arguments):
    result = CliRunner().invoke(app, [*arguments, "--help"], catch_exceptions=False)
    assert result.exit_code == 0
    assert "Usage" in result.output
