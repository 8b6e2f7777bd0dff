"""The options that `run submit` and `match` share, and the check for repeated options."""

from collections import Counter
from typing import Annotated, Any

import typer
from typer.core import TyperCommand

_WHERE_HELP = "Match only these {} cell types. The model is still fitted on all cells."
_REGION_HELP = "Match only the {} cells of this part of the tissue or of the cohort, with all its cell types."

ProteinWhere = Annotated[str | None, typer.Option(metavar="COLUMN=V1,V2", help=_WHERE_HELP.format("protein"))]
RnaWhere = Annotated[str | None, typer.Option(metavar="COLUMN=V1,V2", help=_WHERE_HELP.format("RNA"))]
ProteinRegion = Annotated[str | None, typer.Option(metavar="COLUMN=V1,V2", help=_REGION_HELP.format("protein"))]
RnaRegion = Annotated[str | None, typer.Option(metavar="COLUMN=V1,V2", help=_REGION_HELP.format("RNA"))]
AcceptConflictingLinks = Annotated[
    bool,
    typer.Option("--accept-conflicting-links", help="Use --links even if they contradict the built-in table."),
]
AcceptInconclusive = Annotated[
    bool,
    typer.Option(
        "--accept-inconclusive", help="Succeed with a warning if the quality check is inconclusive, instead of failing."
    ),
]


class SingleValueCommand(TyperCommand):
    """Rejects a repeated option that takes one value. By default, all but its last value would be ignored."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        *_, parameters = self.make_parser(ctx).parse_args(list(args))
        for parameter, count in Counter(parameters).items():
            if count > 1 and not parameter.multiple and not getattr(parameter, "is_flag", False):
                ctx.fail(f"Option '{parameter.opts[0]}' takes one value, but was given {count} times.")
        return super().parse_args(ctx, args)
