"""The Python functions that work on AnnData objects."""

import os
import re
import warnings
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from numbers import Real
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeAlias, get_args

import anndata
import msgspec
import pandas as pd

from fedmatch.client import Where, create_filter, create_parameters
from fedmatch.datasets.options import DEFAULT_METACELL_COUNT, PrepareOptions
from fedmatch.datasets.sources.base import Compartment, ValueScale
from fedmatch.errors import InputError, RunError
from fedmatch.lineages.declarations import parse_lineages
from fedmatch.links.resolve import read_links, split_genes
from fedmatch.protocol.releases import MAX_GENE_COUNT
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, SIDES, CellFilter, Side
from fedmatch.releases.selection import FeatureSelection, GeneSets, create_selection
from fedmatch.results.annotate import (
    RUN_SUFFIXES,
    TableContainer,
    check_fields_are_free,
    check_result_fits,
    check_target,
    choose_keys,
    copy_fields,
    list_suffixes,
    select_table,
)
from fedmatch.results.fields import SITE_WARNING_KEYS
from fedmatch.results.lookup import FieldsSource, ResultSource, load_cells, open_export
from fedmatch.site.atlas_export import open_atlas
from fedmatch.site.export import WARNING_KEYS, open_fields
from fedmatch.site.storage.layout import load_readable_layout
from fedmatch.site.storage.results import expand_site_run_id
from fedmatch.storage.limits import explain_memory_error
from fedmatch.storage.temporary import create_temporary_directory

if TYPE_CHECKING:
    from fedmatch.deploy.in_process import MatchSummary

Links: TypeAlias = str | os.PathLike[str] | pd.DataFrame | Iterable[tuple[str, str]]
_PARAMETER_NAMES = {
    "--accept-inconclusive": "accept_inconclusive=True",
    "--accept-conflicting-links": "accept_conflicting_links=True",
    "--drop-feature": "drop_features",
    "--keep-feature": "keep_features",
    "--rna-drop-feature": "rna_drop_features",
    "--rna-keep-feature": "rna_keep_features",
    "--layer NAME": "protein_layer or rna_layer",
    **{f"--{side}-scale {scale}": f'{side}_scale="{scale}"' for side in SIDES for scale in get_args(ValueScale)},
    "--compartment": "compartment",
    "--links": "links",
    "--protein-lineages": "protein_lineages",
    "--rna-lineages": "rna_lineages",
    "--protein-where": "protein_where",
    "--rna-where": "rna_where",
}
"""Errors name the options of the commands; these are their equivalents in `match`."""


def match(
    protein: anndata.AnnData,
    rna: anndata.AnnData,
    *,
    links: Links | None = None,
    transfer_labels: str | Iterable[str] = (),
    impute_genes: str | Iterable[str] = (),
    missing_label: str | None = None,
    protein_lineages: str | Iterable[str] | None = None,
    rna_lineages: str | Iterable[str] | None = None,
    protein_donor_column: str | None = None,
    rna_donor_column: str | None = None,
    protein_cell_metadata: str | os.PathLike[str] | None = None,
    rna_cell_metadata: str | os.PathLike[str] | None = None,
    protein_where: Where | None = None,
    rna_where: Where | None = None,
    protein_region: Where | None = None,
    rna_region: Where | None = None,
    accept_inconclusive: bool = False,
    accept_conflicting_links: bool = False,
    seed: int = 0,
    sample_size: int | Literal["all"] = DEFAULT_SAMPLE_SIZE,
    metacell_count: int = DEFAULT_METACELL_COUNT,
    protein_layer: str | None = None,
    rna_layer: str | None = None,
    protein_scale: ValueScale | None = None,
    rna_scale: ValueScale | None = None,
    compartment: Compartment | None = None,
    drop_features: str | Iterable[str] = (),
    keep_features: str | Iterable[str] = (),
    rna_drop_features: str | Iterable[str] = (),
    rna_keep_features: str | Iterable[str] = (),
) -> "MatchSummary":
    """Match the cells of two AnnData objects in this process, and annotate both in place.

    The matching is that of ``fedmatch match`` on the objects' h5ad files. Each object gets the fields of an export,
    which replace those of an earlier result. After an error, both are unchanged.

    Parameters
    ----------
    protein, rna : AnnData
        Cells by markers, and cells by genes. Each needs unique cell names.
    links : path, DataFrame or iterable of (marker, gene), optional
        A file or table has the columns ``protein`` and ``gene``. By default, the built-in table links the markers.
    transfer_labels : str or iterable of str
        Columns of ``obs``. Each is sent from every object that has it to the other one; the last one that an object
        receives becomes its ``obs["match_label"]``.
    impute_genes : str or iterable of str
        Up to 100 genes, for ``protein.obsm["match_imputed"]``. ``protein.uns["match"]["imputed_genes"]`` says which
        of them are usable, and a warning names the others.
    missing_label : str, optional
        The label of cells that receive none. By default it is NaN, which squidpy's graph functions reject.
    protein_lineages, rna_lineages : str or iterable of str, optional
        The lineages that the object contains, as in ``"T,B,myeloid"``: any of T, NK, B, myeloid, erythroid, progenitor,
        epithelial, endothelial, stromal and granulocyte. With both, only the common ones are matched. Otherwise the run
        fails if one object seems to have a lineage that the other lacks.
    protein_donor_column, rna_donor_column : str, optional
        The column of ``obs`` that identifies each cell's donor. Each donor's offset is then removed.
    protein_cell_metadata, rna_cell_metadata : path, optional
        A table with a row for each cell name. Its other columns can be named like those of ``obs``.
    protein_where, rna_where : str or (column, values), optional
        Match only these cell types, as in ``"cell_type=CD4,CD8"``. The model is fitted on all cells.
    protein_region, rna_region : str or (column, values), optional
        Match only this part of the tissue or of the cohort, with all its cell types, as in ``"zone=margin"``.
    accept_conflicting_links : bool
        Use `links` even if they give a marker of the built-in table the genes of another.
    accept_inconclusive : bool
        Warn instead of raising `RunError` if the quality check is inconclusive.
    seed : int
        Equal inputs and seeds give an identical result.
    sample_size : int or "all"
        The most meta-cells per side in an early round.
    metacell_count : int
        Upper limit of the number of meta-cells per side.
    protein_layer, rna_layer : str, optional
        The matrix to read: ``"X"``, ``"raw"``, a layer or ``"obsm/KEY"``. By default it is inferred.
    protein_scale, rna_scale : {"counts", "intensities", "log", "scaled"}, optional
        The scale of the values. Counts, large linear values and log-normalised counts need none; for others, an
        `InputError` suggests one.
    compartment : {"cell", "nucleus", "cytoplasm", "membrane"}, optional
        The compartment to read, if the marker names have several.
    drop_features, keep_features : str or iterable of str
        Names or glob patterns of markers to ignore, and of markers to use although they seem to be controls.
    rna_drop_features, rna_keep_features : str or iterable of str
        The same for genes, as in ``rna_drop_features="mm10*"`` for a reference of two species.

    Returns
    -------
    MatchSummary
        The numbers of the run report, such as ``quality_check``, ``links``, ``populations`` and ``version``, with
        ``unlinked_markers``, ``value_scales`` and ``lineage_counts``.

    Raises
    ------
    InputError
        If an argument is invalid, or an object cannot be matched.
    RunError
        If the quality check fails.
    UnavailableError
        If the memory or the disk of ``TMPDIR`` is too small.

    Examples
    --------
    >>> summary = fedmatch.match(protein, rna, transfer_labels="cell_type", missing_label="unassigned")
    >>> squidpy.gr.spatial_neighbors_knn(protein)
    >>> squidpy.gr.nhood_enrichment(protein, "match_label")
    """
    # `annotate` needs neither the readers nor the method, which take seconds to import.
    from fedmatch.datasets.sources.anndata_objects import write_input
    from fedmatch.datasets.sources.panel import PanelRequiredError
    from fedmatch.deploy.in_process import match_in_process

    objects: dict[Side, anndata.AnnData] = {"protein": protein, "rna": rna}
    _check_objects(objects)
    _check_strings(missing_label=missing_label)
    parameters = create_parameters(seed, sample_size, accept_inconclusive)
    filters: dict[Side, CellFilter | None] = {
        "protein": create_filter("protein", protein_where, protein_region),
        "rna": create_filter("rna", rna_where, rna_region),
    }
    requested, genes = None if links is None else _list_links(links), _list_names(impute_genes, "impute_genes")
    label_columns = _list_names(transfer_labels, "transfer_labels")
    if len(genes) > MAX_GENE_COUNT:
        raise InputError(f"impute_genes takes at most {MAX_GENE_COUNT} genes, got {len(genes)}")
    protein_source = {
        "layer": protein_layer,
        "cell_metadata": _format_path(protein_cell_metadata, "protein_cell_metadata"),
        "compartment": compartment,
        "drop_features": _list_names(drop_features, "drop_features"),
        "keep_features": _list_names(keep_features, "keep_features"),
    }
    rna_source = {
        "layer": rna_layer,
        "cell_metadata": _format_path(rna_cell_metadata, "rna_cell_metadata"),
        "drop_features": _list_names(rna_drop_features, "rna_drop_features"),
        "keep_features": _list_names(rna_keep_features, "rna_keep_features"),
    }
    options: dict[Side, PrepareOptions] = {
        "protein": _create_options(
            "protein",
            metacell_count,
            lineages=parse_lineages(protein_lineages, "protein_lineages"),
            donor_column=protein_donor_column,
            value_scale=protein_scale,
            source=protein_source,
        ),
        "rna": _create_options(
            "rna",
            metacell_count,
            lineages=parse_lineages(rna_lineages, "rna_lineages"),
            donor_column=rna_donor_column,
            value_scale=rna_scale,
            source=rna_source,
        ),
    }
    with explain_memory_error(), create_temporary_directory() as scratch_directory:
        paths = {side: scratch_directory / f"{side}.h5ad" for side in SIDES}
        for side in SIDES:
            try:
                write_input(objects[side], paths[side], options[side].source.layer)
            except InputError as error:
                raise InputError(f"the {side} AnnData: {error}") from None
        try:
            summary, results = match_in_process(
                paths,
                options,
                scratch_directory,
                cell_names={side: objects[side].obs_names for side in SIDES},
                links=requested,
                label_columns=label_columns,
                imputed_genes=genes,
                parameters=parameters,
                filters=filters,
                accept_conflicting_links=accept_conflicting_links,
                report_warning=partial(warnings.warn, stacklevel=4),  # The caller of `match`.
            )
        except (InputError, RunError) as error:
            names = _PARAMETER_NAMES | {str(paths[side]): f"the {side} AnnData" for side in SIDES}
            message = re.sub("|".join(map(re.escape, names)), lambda found: names[found[0]], str(error))
            if isinstance(error, PanelRequiredError):
                message += ". Pass keep_features for a marker, and else drop_features"
            raise (RunError if isinstance(error, RunError) else InputError)(message) from None
    for side in SIDES:
        check_result_fits(objects[side], "match", list_suffixes(results[side]), side)
    if summary.warning:
        warnings.warn(summary.warning, stacklevel=2)
    for warning in filter(None, (results[side].uns["match"].get(key) for side in SIDES for key in SITE_WARNING_KEYS)):
        warnings.warn(warning, stacklevel=2)
    for side in SIDES:
        copy_fields(results.pop(side), objects[side], missing_label)
    return summary


def annotate(
    data: anndata.AnnData | TableContainer,
    result_path: str | os.PathLike[str],
    run_id: str | None = None,
    *,
    atlas: str | None = None,
    dataset: str | None = None,
    genes: str | Iterable[str] = (),
    gene_sets: GeneSets | None = None,
    markers: str | Iterable[str] = (),
    key_added: str | None = None,
    missing_label: str | None = None,
    offline: bool = False,
) -> None:
    """Add a stored result of a run or of an atlas to `data` in place, by cell name.

    The fields of an earlier result are replaced; an existing ``obsm["spatial"]`` is kept. A result whose quality check
    was inconclusive causes a warning, and so do imputed genes that are not usable.

    Parameters
    ----------
    data : AnnData or SpatialData
        Any subset of the result's cells, in any order; but exactly its cells if their names are row numbers or
        numbered repetitions. A SpatialData object gets it in the table with those cells.
    result_path : path
        An exported .h5ad file or, with `run_id` or `atlas`, a site's directory.
    run_id : str, optional
        The id or name of the run whose result to read from the site's directory.
    atlas : str, optional
        The atlas whose consensus to read from the site's directory instead.
    dataset : str, optional
        Needed only if the atlas has several datasets of the site.
    genes, markers : str or iterable of str, optional
        With `run_id`: what to add to ``obsm["match_imputed"]`` from the profiles that the site has received. ``"*"`` is
        all that ``uns["match"]["profiles"]`` lists. Any other name gives a column of NaN and a warning.
    gene_sets : mapping or path, optional
        Likewise, the mean of each set's genes. Either the genes by the set's name, or a GMT file.
    key_added : str, optional
        Replaces ``match`` or ``atlas`` in the names of the fields, so that several results fit into one object:
        ``key_added="south"`` gives ``obs["south_label"]``, ``obsm["X_south"]`` and ``uns["south"]``.
    missing_label : str, optional
        The label of cells that received none. By default it is NaN, which squidpy's graph functions reject.
    offline : bool, optional
        Read the site's directory although too few of its servers confirm that it is current.

    Raises
    ------
    InputError
        If a cell name is repeated or unknown, if such names differ from the result's, or if a field would replace one
        that no earlier result has added. `data` is then unchanged.
    UnavailableError
        If the site was restored or copied and has not caught up, or if too few of its servers answer.
    """
    _check_strings(run_id=run_id, atlas=atlas, dataset=dataset, missing_label=missing_label)
    if not _format_path(result_path, "result_path"):
        raise InputError("result_path must be an exported .h5ad file or a site's directory")
    selection = create_selection(genes, markers, gene_sets)
    if any(selection) and run_id is None:
        raise InputError("genes, gene_sets and markers need a site's directory and run_id")
    with explain_memory_error(), _open_result(Path(result_path), run_id, atlas, dataset, offline, selection) as source:
        table, keys = select_table(data, source), choose_keys(source, key_added)
        for key in keys.values():
            check_target(table, key=key)
        result = load_cells(source, table.obs_names)
    for prefix, key in keys.items():
        check_result_fits(table, key, list_suffixes(result, prefix))
        for warning in filter(None, map(result.uns[prefix].get, WARNING_KEYS)):
            warnings.warn(warning, stacklevel=2)
    for prefix, key in keys.items():
        copy_fields(result, table, missing_label, prefix, key)


@contextmanager
def _open_result(
    path: Path, run_id: str | None, atlas: str | None, dataset: str | None, offline: bool, selection: FeatureSelection
) -> Iterator[ResultSource]:
    if atlas is not None and run_id is None:
        with open_atlas(path, atlas, None, dataset, offline) as atlas_fields:
            yield FieldsSource(atlas_fields)
    elif atlas is not None or dataset is not None:
        raise InputError("pass either run_id, or atlas with an optional dataset")
    elif run_id is None:
        with open_export(path) as source:
            yield source
    else:
        run_id = expand_site_run_id(load_readable_layout(path), run_id)
        with open_fields(path, run_id, offline=offline, selection=selection) as fields:
            yield FieldsSource(fields)


def _check_objects(objects: dict[Side, anndata.AnnData]) -> None:
    for side, data in objects.items():
        if not isinstance(data, anndata.AnnData):
            raise InputError(f"{side} must be an AnnData object, got {type(data).__name__}")
        check_target(data, side)
        check_fields_are_free(data, "match", RUN_SUFFIXES, side)
    if objects["protein"] is objects["rna"]:
        raise InputError("protein and rna must be different objects, because each gets its own result; pass a copy")


def _check_strings(**arguments: object) -> None:
    for parameter, value in arguments.items():
        if not isinstance(value, str | None):
            raise InputError(f"{parameter} must be a string, got {type(value).__name__}")


def _format_path(path: object, parameter: str) -> str | None:
    if path is not None and not isinstance(path, str | os.PathLike):
        raise InputError(f"{parameter} must be a path, got {type(path).__name__}")
    return str(Path(path).absolute()) if path else None


def _list_names(names: str | Iterable[str] | None, parameter: str) -> tuple[str, ...]:
    if not isinstance(names, Iterable | None):
        raise InputError(f"{parameter} must be a string or an iterable of strings, got {type(names).__name__}")
    return (names,) if isinstance(names, str) else tuple(dict.fromkeys(map(str, () if names is None else names)))


def _list_links(links: Links) -> list[tuple[str, str]]:
    if isinstance(links, str | os.PathLike):
        return read_links(Path(links))
    if isinstance(links, pd.DataFrame):
        table = links.rename(columns=lambda name: str(name).lower())
        if not {"protein", "gene"}.issubset(table.columns):
            raise InputError(f"links must have the columns protein and gene, got {list(links.columns)}")
        links = zip(table["protein"], table["gene"], strict=True)
    pairs = []
    for row in links if isinstance(links, Iterable) else [links]:
        names = tuple(row) if isinstance(row, Iterable) and not isinstance(row, str) else ()
        if len(names) != 2 or not all(isinstance(name, str) and name for name in names):
            raise InputError(f"each of links must be a marker's and a gene's name, got {row!r}")
        pairs += [(names[0], gene) for gene in split_genes(names[1])]
    return pairs


def _create_options(side: Side, metacell_count: int, **fields: Any) -> PrepareOptions:
    fields |= {
        "side": side,
        "metacell_count": int(metacell_count) if isinstance(metacell_count, Real) else metacell_count,
    }
    try:
        return msgspec.convert(fields, PrepareOptions)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid option for the {side} data: {str(error).replace('$.', '')}") from error
