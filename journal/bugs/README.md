# Bugs

Each file has one bug: how it was found, its cause, the fix or the failed attempts, and its test.
[Known issues](../../README.md#known-issues) lists the open ones that users can meet.

## Reading files and columns

- [Windows-1252 text was refused](adjacent-windows-1252-letters.md)
- [An unused binary column made a Parquet file unreadable](binary-parquet-column.md)
- [A clinical column was read as the gene of its name](clinical-column-among-counts.md)
- [CD25 of the clone BC96 was dropped as a barcode](clone-as-barcode.md)
- [Sparse or text coordinates caused a traceback](coordinate-types.md)
- [A data frame's index gave wrong cell names](data-frame-index.md)
- [A derived copy of an unknown marker becomes a feature](derived-copy-of-unknown-marker.md)
- [An index of donors named the cells](donor-index-as-cell-names.md)
- [The refusal of empty droplets gave wrong advice](droplet-advice.md)
- [`--exclude cluster=b` also excluded `B`](exclude-letter-case.md)
- [Markers in `$PnN` had no links](fcs-exchanged-names.md)
- [A wrong `$TOT` lost events](fcs-text-segment.md)
- [An unescaped delimiter truncated a stain](fcs-unescaped-delimiter.md)
- [A header in `features.tsv` turned antibodies into genes](feature-list-header.md)
- [The row numbers of a filtered list named the genes](filtered-list-row-numbers.md)
- [A text table's value loses a quote at either end](final-quote-of-text.md)
- [Background rows with the id 0.0 were cells](float-background-id.md)
- [Unusual gene names lost a column or broke the export](gene-column-names.md)
- [A column of genes replaced the marker names](gene-ids-replace-marker-names.md)
- [Genes with a genome suffix had no links](genome-suffix.md)
- [A gzipped matrix beside a plain one was skipped](gzipped-matrix-skipped.md)
- [Cells of a second file got their neighbours' ids](ids-of-several-files.md)
- [An export's imputed columns are read as markers](imputed-columns-as-markers.md)
- [A second match read the first one's imputed genes](imputed-genes-as-proteins.md)
- [One missing value split every cluster in two](integer-and-float-labels.md)
- [A layer named `raw` hid `raw.X`](layer-named-raw.md)
- [Unused mass channels were markers](light-isotopes-as-markers.md)
- [Donor ids of eight digits were merged](long-donor-ids.md)
- [A marker with a placeholder became an annotation](marker-with-placeholder.md)
- [A repeated barcode in a MuData file caused a traceback](mudata-repeated-names.md)
- [A derived MuData modality was selected](mudata-selects-derived-modality.md)
- [R's `NA` renamed a marker](na-in-steward-tables.md)
- [`--name-pattern` turned one donor into three](name-pattern-splits-donor.md)
- [`fedmatch.match` ignored coordinates that are nullable integers](nullable-integer-coordinates.md)
- [Consecutive ids in a Matrix Market list were removed](numbered-ids.md)
- [The product refused its own panel draft](panel-draft-refused.md)
- [Markers such as Tau required a panel file](plain-marker-names.md)
- [Genes with a prefix were dropped in silence](prefixed-genes.md)
- [Granzyme H was dropped as a pulse height](protein-as-pulse-height.md)
- [Pulse heights were read as areas](pulse-height-as-area.md)
- [A rare marker became an annotation](rare-marker-as-annotation.md)
- [Antibodies in `raw.X` were genes](raw-antibodies-as-genes.md)
- [`raw.X` was read without its genes' names](raw-without-names.md)
- [Receptor sequences replaced integer cell ids](receptor-sequences-replace-cell-ids.md)
- [R's row number `X` became the x coordinate](row-number-as-coordinate.md)
- [Row numbers replaced barcodes](row-numbers-as-barcodes.md)
- [R's row numbers were read as a gene](row-numbers-of-r-as-gene.md)
- [A cell without values renumbered all later cells](row-without-values.md)
- [Background rows were read as cells](rows-and-channels-without-cells.md)
- [A column named `sample` was taken for the files' names](sample-column-as-file-name.md)
- [Scores became markers, and transcripts cells](scores-as-markers.md)
- [Every marker had its neighbour's values](shifted-header.md)
- [A file that was replaced during preparation mixed two versions](source-replaced-while-read.md)
- [A spillover matrix with other names was skipped](spillover-names.md)
- [The first file's stains named every file's dyes](stains-of-first-file.md)
- [The text `nan` was transferred as a label](text-nan-as-label.md)
- [A panel's genes, or a gene's cell count, named the features](wrong-column-names-features.md)
- [Zarr columns that differ in letter case were refused](zarr-column-letter-case.md)
- [A complete Zarr store is refused if its first donor fills a chunk](zarr-first-donor-fills-chunk.md)
- [An incomplete Zarr `var` renamed features](zarr-incomplete-var.md)
- [An incomplete Zarr store was read with wrong values](zarr-missing-chunk.md)
- [A complete Zarr store of antibodies was refused](zarr-unused-feature-type.md)
- [A Zarr store was refused for a dropped feature](zarr-zero-feature.md)
- [A zero-filled batch between the sampled blocks was accepted](zero-filled-batch-escapes-sample.md)
- [Zero-filled markers passed in sparse and small sources](zero-filled-markers.md)
- [A Windows-1252 table was refused if it began with ASCII](encoding-from-prefix.md)
- [A gene with subnormal or huge values ended a preparation](extreme-gene-values.md)
- [Genes, hashtags and clinical scores were read as features of the wrong kind (partly open)](foreign-feature-columns.md)
- [A compressed h5ad file got an error about a plugin directory](hdf5-plugin-compression.md)
- [Extreme dates, Latin-1 arguments and damaged backups ended in tracebacks](input-tracebacks.md)
- [The coordinates of the cell metadata were ignored](metadata-coordinates-ignored.md)
- [Cell metadata was joined by row numbers that denote other cells](metadata-joined-by-position.md)
- [The global coordinates of a MuData file were lost](mudata-global-coordinates.md)
- [Cell names of two numbers were cut at their space](names-cut-at-space.md)
- [A patient column named ID replaced the barcodes](patient-column-as-cell-id.md)
- [Two genes with one symbol were exchanged between files](repeated-symbols-exchanged.md)
- [The imputed genes under another key were read as the protein data](result-read-as-protein-table.md)
- [A file's own column sample made visits count as donors](sample-column-hides-file.md)
- [A sample sheet annotated another directory's files of the same name](sheet-of-other-directory.md)
- [A square Matrix Market file was read transposed](square-matrix-orientation.md)
- [Corrected logarithms beside their layer needed a stated scale](corrected-logarithms-refused.md)
- [A filtered table was refused although both files had cell ids](filtered-ids-refused.md)
- [One whole number made a column of measurements a second key](measurement-taken-for-key.md)
- [A metadata table's x and y replaced the source's centroids](plot-axes-replace-centroids.md)
- [A renumbered metadata table was joined if one file's name began another's](metadata-file-name-prefix.md)

## Value scales

- [One annotation made logarithmic genes linear](annotation-decides-rna-scale.md)
- [The order of the donors decided whether a serum level was a gene](clinical-column-among-logarithms.md)
- [Clipped logarithms of rare markers were read as linear](clipped-rare-logarithms.md)
- [Clipped linear values were exponentiated](clipped-values.md)
- [Compensated events were compensated again](compensated-twice.md)
- [Counts and logarithms in one file got one scale](counts-and-logarithms-in-one-file.md)
- [Unrounded channel values were read as linear](fractional-channel-values-are-linear.md)
- [A serum level with a decimal made logarithmic genes linear](fractional-serum-level-changes-rna-scale.md)
- [Genes normalised to a small total were read as logarithms](linear-rna-is-taken-for-logarithms.md)
- [Logarithms with a long tail were transformed twice](long-tailed-logarithms.md)
- [Counts were stacked with logarithms](mixed-value-scales.md)
- [Rounded logarithms of smoothed genes were transformed twice](rounded-logarithms-read-as-linear.md)
- [Genes with a total of 1 were in effect not log-transformed](small-genes-stay-linear.md)
- [Linear FCS values saved as fractions were not compensated](small-linear-fcs-stays-uncompensated.md)
- [The option to compensate could do nothing](compensate-without-effect.md)
- [Floating-point FCS values were exponentiated](fcs-floats-exponentiated.md)
- [The log1p record of a layer proved the scale of X](log1p-record-of-a-layer.md)
- [One z-scored file among logarithms was accepted](scaled-file-among-logarithms.md)
- [Logarithms that were scaled without centring were read as linear](uncentred-z-scores.md)
- [The log1p record of an element of obsm proved the scale of X](log1p-record-of-obsm.md)

## Lineages and the verdict

- [Nearly empty barcodes counted as an epithelium](ambient-keratins.md)
- [A correct declaration was refused if a lineage is dim](dim-declared-lineage.md)
- [A correct declaration is refused if the partner is enriched for a rare, dim lineage](enriched-partner-refused.md)
- [The lineage check refused correct imaging runs](lineage-check-false-alarms.md)
- [A missing lineage was matched if the panel has no marker for it](lineage-without-marker.md)
- [A correct declaration was refused if the tumour is mostly local](local-tumour-refused.md)
- [Tumour cells were matched with stroma if both sites keep most of theirs local](local-tumour-wrong-lineage.md)
- [Marrow progenitors contradicted a correct declaration](marrow-progenitors.md)
- [Plasmacytoid dendritic cells counted as B cells](pdcs-as-b-cells.md)
- [A rare missing lineage left half of the stroma unmatched](rare-missing-lineage.md)
- [Wrong links passed if a panel repeats its markers](repeated-links.md)
- [Z-scored RNA skipped the lineage check](scaled-lineage-check.md)
- [The correctly declared simulated tumour was refused](simulated-tumour-refused.md)
- [A declaration that omits a small lineage gave a third of the cells a wrong one](small-omitted-lineage.md)
- [The spleen's dendritic cells were left out](spleen-unknown-cells.md)
- [A large RNA lineage was unconfirmed beside a brighter one](unconfirmed-rna-lineage.md)
- [An undeclared run gave a third of the cells a wrong lineage](undeclared-lineages.md)
- [An undeclared tumour is partly matched with RNA that lacks it](undeclared-tumour-matched.md)
- [A wrong declaration gave most cells a wrong lineage](wrong-declarations.md)
- [A lineage of two donors was partly labelled as another](floor-mislabels-local-lineage.md)
- [RNA in counts per million lost its NK lineage](genes-per-million-lose-nk.md)
- [RNA monocytes were labelled as neutrophils](monocytes-labelled-as-neutrophils.md)
- [Reordering a file's rows changed transferred labels](row-order-changes-labels.md)
- [In a sampled dataset, the order of the rows changed the scores](row-order-changes-scores.md)
- [The cap on displaced populations hits right myeloid matches (open)](cap-hits-right-myeloid-cells.md)
- [A panel without a mononuclear marker lost its monocytes as granulocytes](monocytes-taken-for-granulocytes.md)

## Filters

- [A crash in round 0 and an edit paused a run for ever](crash-and-filter-edit.md)
- [One failed read confirmed a filter's old cells](edited-filter-after-read-error.md)
- [A new filtered run used outdated meta-cell labels](filter-keeps-outdated-metacells.md)
- [The names of filter values decided which cells were matched](filter-names.md)
- [A run at idle sites was "waiting for capacity"](filter-read-reported-as-capacity.md)
- [A misspelled filter value was refused only after the preparation](late-filter-refusal.md)
- [A filter that omits a cell type was taken for a region](many-type-filter.md)
- [A paused copy of the source refuses a filtered run (open)](paused-copy-refuses-filtered-run.md)
- [A filter on a quadrant left the partner unmatched](quadrant-filter.md)
- [A filter on a region left cells unmatched that have a counterpart](region-filter.md)
- [A corrected filter got the refusal of a cancelled run](stale-filter-refusal.md)
- [A filter on several cell types matched the partner's other types](type-filters.md)
- [A filter on a minority type gave its label to another lineage](type-filter-matches-other-lineage.md)
- [A few unknown meta-cells left half of a tumour unmatched](unknown-metacells-unmatch-tumours.md)

## Labels, genes and exports

- [A CSV export did not show the notice of a withdrawal](csv-export-omits-notice.md)
- [A new result left an earlier run's label columns in `obs`](earlier-labels-survive.md)
- [An export replaced the cell list of a Matrix Market source](export-overwrites-cell-list.md)
- [An export replaced a file whose values the user had edited](export-overwrites-edits.md)
- [`site export` could overwrite a sample sheet, a panel or a links file](export-overwrites-sample-sheet.md)
- [An export replaced a file of a source with several files](export-overwrites-source.md)
- [An export replaced an earlier one to which the user had added columns](export-replaces-added-fields.md)
- [Large gene values were clipped without a warning](gene-values-clipped.md)
- [A repeated `match` mixed the outputs of two runs, or replaced an edited one](interrupted-match-mixes-outputs.md)
- [A meta-cell got the label of another type](label-of-neighbors.md)
- [`fedmatch.match` failed after it had annotated the protein object](match-changes-object-on-error.md)
- [`match_label` was not the column that was transferred last](match-label-not-last.md)
- [`match` replaced a user's `rna.h5ad` and `run.json`](match-overwrites-user-file.md)
- [The donor noise erased or doubled imputed genes](noise-erases-gene.md)
- [A user's own `uns["match"]` raised AttributeError](own-match-entry-in-uns.md)
- [A small RNA dataset flattened every imputed gene](small-dataset-genes.md)
- [A repeated transfer delivered the labels from before a correction](stale-labels-after-interrupt.md)
- [A diagnosis with three values passed in the label of one cell type](tumour-subtype-labels.md)
- [A gene that a rare lineage lacks was imputed as expressed](ubiquitous-gene.md)
- [`annotate` gave an added batch the results of another batch](annotate-joins-other-batch.md)
- [annotate replaced the user's own columns](annotate-replaces-own-fields.md)
- [Earlier runs transferred outdated labels after a source was sorted](earlier-version-keeps-old-labels.md)
- [An export called a recoverable run unknown](export-calls-recovering-run-unknown.md)
- [Fold changes ranked genes first that do not differ](false-markers-in-fold-changes.md)
- [The map reported suppressed markers as measurements](map-shows-suppressed-marker.md)
- [fedmatch.match raised errors of h5py, anndata and Python](match-foreign-errors.md)
- [The R recipe merged the labels 1.1 and 1.10](r-recipe-converts-labels.md)
- [Renumbered names such as `cell-7` got other cells' results](renumbered-cell-names.md)
- [A tumour gene was imputed in T cells as usable](tumour-gene-in-t-cells.md)
- [An object with all imputed genes could not be saved](wide-imputed-frame.md)
- [annotate deleted the user's labels if they had a score](annotate-deletes-scored-labels.md)
- [A fold change read a withheld reference as zero](fold-change-omits-brightest-population.md)

## Reports and the dashboard

- [The dashboard's filter kept the wrong rows](dashboard-filter.md)
- [Every idle shard was shown at the last server](dashboard-home-server.md)
- [The dashboard hid the known runs in a partial outage](dashboard-incomplete-list.md)
- [A failed submission's error stayed after recovery](dashboard-outdated-error.md)
- [The dashboard reported a cancelled run as submitted](dashboard-resubmission.md)
- [A report's coverage omitted the excluded lineages](report-coverage.md)
- [Three explanations in the report were false](report-explanations.md)
- [A failed quality check showed only passing numbers](report-failed-check.md)
- [Fields of view overlapped or had no captions](report-fields-of-view.md)
- [A report called populations matched that a filter leaves out](report-filtered-populations.md)
- [A report's heading ignored selected cells without a common lineage](report-heading-ignores-lineages.md)
- [A label's colour changed between reports](report-label-colours.md)
- [The report did not say which populations it lists](report-omits-local-populations.md)
- [A site's report omitted the warnings of its export](report-omits-warnings.md)
- [The reports and the dashboard misled in five places](misleading-pages.md)

## Disclosure

- [A released background was one cell's value](background-is-raw-value.md)
- [An ordinary column of clusters is refused](cluster-column-refused.md)
- [A batch correction let one donor's gene pass the contributor floor](corrected-gene-of-one-donor.md)
- [A diagnosis with wrong values passed the guard](noisy-donor-attribute.md)
- [One donor could dominate a capped pool](pool-dominated-after-cap.md)
- [The progress of a release showed the number of local cells](release-progress.md)
- [A z-scored gene below the floors showed how many cells express it](scaled-gene-of-one-donor.md)
- [Latent scores left after an inconclusive round 0](scores-after-inconclusive-verdict.md)
- [Suppressed means describe a dominant donor](dominated-pools.md)
- [Disclosures that the floors do not prevent](threshold-limits.md)
- [A population of two donors was partly shared](two-donor-population.md)
- [Outdated servers vouched for a snapshot's export](export-counts-outdated-servers.md)
- [A blocked disk kept runs visible to an unlisted researcher](frozen-mirror-keeps-runs-visible.md)
- [Outdated catalogs showed what a policy had hidden](outdated-catalogs-grant-access.md)
- [Datasets with a known fault kept releasing means](outdated-datasets-release-means.md)
- [The refusal of a column showed that one donor has a value](refusal-reveals-one-donor.md)
- [A release or a map left after `site remove-run`](release-after-run-removal.md)
- [The map's missing values named the genes of one donor](flags-name-genes-of-one-donor.md)
- [The genes that a map omitted were those of one donor](map-omissions-name-donor-genes.md)
- [The rejection of a release named the paths of a damaged dataset](dataset-paths-in-rejections.md)

## Withdrawals and persons

- [The printed `--absent-from` command did not run](absent-from-command-incomplete.md)
- [Renumbered barcode suffixes hid a withdrawn donor](barcode-suffix-hides-donor.md)
- [A few withdrawn cells stay in a dataset without donors](cells-stay-in-renumbered-dataset.md)
- [Checkpoints kept aggregates of a withdrawn donor](checkpoint-keeps-withdrawn-donor.md)
- [A withdrawal erased the same id of another cohort](cohort-id-erases-person.md)
- [A corrected sample sheet kept the old labels](corrected-sample-sheet.md)
- [Deleting a withdrawn donor from the source took the columns out of site reports](deleted-donor-rows-break-reports.md)
- [Deleting a withdrawn donor's rows ended the successor's releases](deleted-donor-rows-break-successor.md)
- [Deleting a withdrawn patient's file broke releases and filters](deleted-file-breaks-releases.md)
- [Exports keep the row numbers from before a deletion](deleted-rows-shift-exported-names.md)
- [`site withdraw` ignored `--donor-column`](donor-column-option-ignored.md)
- [Two Unicode forms of one id were two donors](donor-unicode-forms.md)
- [A second edit of the sample sheet hid a corrected swap](edited-sheet-hides-swap.md)
- [A dataset that excluded a withdrawn donor kept their row of the sample sheet](excluded-file-keeps-sheet-row.md)
- [An excluded image of the withdrawn donor prevented the successor](excluded-image-prevents-successor.md)
- [An exclusion in another spelling kept a withdrawn donor's row of the sample sheet](exclusion-spelling-keeps-sheet-row.md)
- [A stopped site exported the donor of a killed withdrawal](export-ignores-pending-withdrawal.md)
- [An extract of a donor stayed in use after the donor's rows were deleted](extract-after-deleted-rows.md)
- [File names as ids hid a withdrawn donor](file-names-hide-withdrawn-donor.md)
- [A second withdrawal leaves the dataset's own earlier version undecided](file-pairs-block-own-version.md)
- [A withdrawal from several files missed a normalized copy](file-prefix-hides-normalized-copy.md)
- [A killed `site prepare` left the sample sheet, and a killed report its cell maps](killed-prepare-leaves-sample-sheet.md)
- [After two withdrawals, the lineages could not be corrected](lineage-correction-refused-after-withdrawals.md)
- [The list of withdrawals named a donor who never withdrew](listed-withdrawal-names-other-donor.md)
- [A returning mirror undid the redaction of a result](mirror-undoes-redaction.md)
- [Pseudonyms from an overlapping range readmitted a withdrawn donor](overlapping-pseudonyms-readmit-donor.md)
- [One of two concurrent withdrawals reported an unpublished dataset](overtaken-withdrawal.md)
- [An overwritten file readmits a withdrawn donor](overwritten-file-readmits-donor.md)
- [A partial withdrawal ended the undecided state](partial-withdrawal-decides.md)
- [A pool's id erased a person in a third dataset](pool-id-erases-third-dataset.md)
- [A subset of a pool erased the pool's other member](pool-subset-erases-person.md)
- [A dataset that was lost during a withdrawal came back with the donor](prepared-again-dataset-keeps-withdrawn-donor.md)
- [An upgrade step named a command that is always refused](readmission-step-refused.md)
- [One reassigned cell erased another person](reassigned-cell-erases-person.md)
- [A rebuilt server vouched for withdrawals](rebuilt-server-vouches-for-withdrawals.md)
- [Removing the named dataset left another undecided for good](removal-blocks-undecided-dataset.md)
- [Removing an undecided dataset let its cells be prepared again](removal-ends-undecided-search.md)
- [The third withdrawal missed a normalized copy](renumbered-rows-hide-normalized-copy.md)
- [Empty cells in a renumbered source made earlier versions undecided](repeated-cells-block-earlier-versions.md)
- [A second withdrawal left the dataset's own earlier version undecided](repeated-cells-leave-version-undecided.md)
- [Repeating a withdrawal after the loss of its dataset stopped the site](repeated-withdrawal-after-loss.md)
- [A late write stored a withdrawn donor's matches again](replay-restores-withdrawn-donor.md)
- [A reused sample sheet refuses a correct withdrawal](reused-sheet-refuses-withdrawal.md)
- [A restored site could not publish a dataset whose declaration had been changed back](reverted-declaration.md)
- [Row numbers as cell names kept a withdrawn donor in use](row-numbers-hide-withdrawn-donor.md)
- [A withdrawal reported success and erased nothing](second-withdrawal-erases-nothing.md)
- [A second withdrawal erased a pool's last member](second-withdrawal-erases-pool-member.md)
- [A shared control file made a withdrawal erase another person](shared-control-file.md)
- [A dataset by specimen hid the donor's other specimen](specimen-column-hides-donor.md)
- [Single donors of a z-scored cohort needed an option](standardized-donor-is-ambiguous.md)
- [A successor accepted a source whose annotations were reordered without the values](successor-accepts-permuted-annotations.md)
- [An upgraded dataset got no successor](successor-by-new-rules.md)
- [A successor lost a person who had not withdrawn](successor-drops-other-person.md)
- [A withdrawal published a private cohort](successor-publishes-private-cohort.md)
- [An unconfirmed withdrawal exited with 0](unconfirmed-withdrawal-exits-with-0.md)
- [An undecided dataset was published under another name](undecided-dataset-prepared-again.md)
- [Three kinds of corrected swap still erased the other person](undetected-donor-swaps.md)
- [A server that could not store a withdrawal called the site unreachable](unstored-withdrawal-blames-site.md)
- [A withdrawal after a corrected sample swap erased the other person](withdrawal-after-corrected-ids.md)
- [What a withdrawal covered depended on the order of digests](withdrawal-depends-on-digest-order.md)
- [A withdrawal erased a person of another cohort](withdrawal-erases-other-cohort-at-same-path.md)
- [A withdrawal erased the other member of a pool](withdrawal-erases-pool-member.md)
- [A withdrawal hid from a restored site that its source had been replaced](withdrawal-hides-supersession.md)
- [A withdrawn donor's row of the sample sheet stayed](withdrawal-keeps-sample-sheet-row.md)
- [A withdrawal missed datasets with another gene list](withdrawal-misses-same-source.md)
- [A withdrawal skipped datasets without a donor column](withdrawal-skips-dataset-without-donors.md)
- [A withdrawal skipped a small subset](withdrawal-skips-small-subset.md)
- [Two catalogs showed a withdrawn donor's exact number of cells](withdrawn-cell-count.md)
- [A later source with fewer features brought back a withdrawn donor](withdrawn-cells-with-fewer-features.md)
- [A dataset without a successor was listed as published](withdrawn-dataset-listed-as-published.md)
- [A dataset without a successor stayed published](withdrawn-dataset-stays-published.md)
- [A withdrawn donor returned as 17.0](withdrawn-id-returns-as-float.md)
- [Rows of `--donor-map` for later batches were discarded](addition-forgets-donor-map.md)
- [`--add` stored cells that `--exclude` had kept out](addition-forgets-exclusions.md)
- [`--add` accepted another measurement of the markers](addition-has-other-measurement.md)
- [`--add` dropped or detached an earlier batch with the same file name](addition-replaces-batch.md)
- [An earlier version without donors escaped withdrawals](assignment-misses-earlier-versions.md)
- [Reusing one file name ended the comparison for every batch](detachment-of-all-batches.md)
- [A swap stayed in place if the corrected source excluded the person](excluded-rows-hide-correction.md)
- [A further exclusion left the matching cells of other batches shared](exclusion-skips-stored-batches.md)
- [A link of donors in a stopped site was lost with its disks](link-lost-with-disks.md)
- [`site datasets` named no problem while a changed source blocked transfers](listing-omits-changed-source.md)
- [A withdrawal kept the cells of an id that the source had merged](merged-ids-escape-withdrawal.md)
- [A restored dataset with two moved batches could not be prepared](moved-batches-wait-for-each-other.md)
- [`--reassign-donors` changed too few cells, or too many](reassignment-of-whole-ids.md)
- [Correcting a link in a new cohort published withdrawn persons again](reassignment-readmits-withdrawn-persons.md)
- [A withdrawn person's cells were imported again without one feature](reduced-copies.md)
- [After scanpy had normalised a source, the remedies led in a circle](refusal-hides-changed-option.md)
- [A swap with a withdrawn person could not be corrected](refused-correction-keeps-withdrawn-person.md)
- [A source given with `..` counted as deleted once the working directory was renamed](relative-source-path.md)
- [Repeating one batch could drop another](repetition-harms-other-batch.md)
- [A withdrawal left the target of a linked result](replaced-link-keeps-target.md)
- [Undoing a wrong correction after a withdrawal was refused](reverted-swap.md)
- [What a killed erasure left escaped the next one](temporary-files-escape-erasure.md)
- [A source that the site's user could not reach counted as deleted](unreachable-source.md)
- [A withdrawal ignored an edit that named the person for the first time](withdrawal-ignores-other-sources.md)
- [A withdrawn person's diagnosis stayed in the catalog](withdrawal-keeps-excluding-column.md)
- [A remote worker kept the cells of a removed version](worker-keeps-removed-version.md)
- [R's 1e+05 became another person than 100000](donor-id-with-exponent.md)
- [A suspected dataset with doublets refused both remedies](suspected-dataset-refuses-donors.md)

## Removals, policies and dataset names

- [`cluster up` prepared a removed dataset again](cluster-up-undoes-removal.md)
- [A confirmation accepted an outdated policy without saying so](confirmation-hides-policy.md)
- [A restore undid the deletion of a policy](deleted-policy-returns.md)
- [One failed write blocked a site after a later policy edit](failed-policy-key-write.md)
- [A filter selected by another dataset's column](filter-of-other-dataset.md)
- [With a full mirror, a researcher whom the policy no longer listed kept reading runs](full-mirror-delays-policy-edit.md)
- [A transfer sent the labels of another dataset](labels-from-other-dataset.md)
- [A taken dataset name was refused only after the preparation](late-name-refusal.md)
- [A server of 0.3.0 confirmed a removal that it did not store](old-server-confirms-removal.md)
- [A removal on a replaced machine, or in a confirmed copy, deleted the site's results](other-directory-removes-results.md)
- [A site with an outdated policy listed every researcher](outdated-policy-lists-every-researcher.md)
- [A site refused a waiting run by a policy that it knew to be outdated](outdated-policy-refuses-run.md)
- [A raised donor floor was not applied](raised-floor-not-applied.md)
- [A site accepted releases that its policy forbade](receiver-policy-ignored.md)
- [A registration had one copy and no checksum](registration-with-one-copy.md)
- [A restore undid the removal of a dataset that had been registered twice](removal-misses-earlier-registration.md)
- [A removed dataset kept its filters](removed-dataset-keeps-filter.md)
- [A dataset got the rules of another name](rules-of-other-dataset.md)
- [The status of a removed run was a plain success](status-hides-removal.md)
- [A new run succeeded on a superseded dataset](superseded-dataset-starts-run.md)
- [Listed researchers lost the runs of a superseded dataset](superseded-runs-hidden.md)
- [After a clock step, the audit log omitted a policy edit](clock-step-hides-policy-edit.md)
- [After a hard-link copy, a stopped site removed nothing](hard-link-copy-blocks-removal.md)
- [A misspelt partner looked as if nothing had left](misspelt-filter-lists-nothing.md)
- [A misspelt table of the policy restricted nothing](misspelt-policy-table.md)
- [Two tables of unknown datasets were judged wrongly](policy-table-comparison.md)
- [A power loss undid a policy edit that the servers held](power-loss-undoes-policy-edit.md)
- [A repeated request that the policy refused had no audit entry](repeated-denial-has-no-entry.md)
- [A repeated release did not renew its run](repeated-release-does-not-renew.md)
- [The run of two retired sites could not be removed](retired-sites-block-removal.md)
- [A site with over 100,000 removals lost its servers](too-many-removal-keys.md)
- [One wrong clock made retention delete new results](wrong-clock-expires-runs.md)

## Backup and restore

- [A backup of a generated site directory led to the loss of the site's secret](backup-adds-secret-to-template.md)
- [`backup` replaced the last archive with a dataset or with the original secret](backup-drops-dataset-or-secret.md)
- [`backup` and `check` reported a lost dataset during its removal or a withdrawal](backup-during-erasure.md)
- [With a failed disk, a backup held a removed run](backup-holds-removed-run.md)
- [`backup` missed several kinds of loss](backup-misses-losses.md)
- [A site with a full mirror could not be backed up](damaged-site-has-no-backup.md)
- [A `restore` that was killed in its last step could not be repeated](interrupted-restore.md)
- [A removal in a test restore deleted the original site's result](removal-in-restored-copy.md)
- [`restore` accepted another site's mirror](restore-accepts-other-mirror.md)
- [A restore deleted a dataset that had been renamed](restore-deletes-renamed-dataset.md)
- [A restore kept a corrupt redacted dataset and deleted the intact one](restore-discards-intact-dataset.md)
- [A restore made an undecided dataset usable](restore-ends-undecided-state.md)
- [A restore erased cells whose donor had been corrected](restore-erases-corrected-donor.md)
- [A restore kept a withdrawn person's other specimens](restore-keeps-other-specimens.md)
- [A restore that was killed while it wrote its marker could not be repeated](restore-killed-at-marker.md)
- [`check` reported damage right after a restore](restore-omits-secret-copy.md)
- [A restored site released labels from a source that had been replaced](restore-returns-to-old-source.md)
- [A restore brought back a removed or superseded dataset](restore-undoes-dataset-removal.md)
- [A restore undid an edit of the policy](restore-undoes-policy-edit.md)
- [A restore undid a stopped site's removal of a run](restore-undoes-run-removal.md)
- [A restored site exported withdrawn donors, removed runs and outdated labels](restored-site-exports.md)
- [A restored site left its restored state before it had the run records](restored-state-ends-early.md)
- [A site created a second secret after a restore from before its upgrade](second-secret-after-old-backup.md)
- [A site on a volume snapshot exported erased or outdated data](snapshot-exports.md)
- [One unreadable copy prevented any backup](unreadable-copy-blocks-backup.md)
- [An unverified backup replaced the last intact copy of a result](unverified-backup-replaces-intact-one.md)
- [During a backup, a withdrawal stopped nothing](withdrawal-waits-for-backup.md)
- [A backup omitted the cells of a dataset named `preparing-*`](backup-omits-dataset-by-name.md)
- [A backup did not list the tables that its restore needs](backup-omits-needed-table.md)
- [`backup` kept an outdated file for losses that it did not hold](backup-reports-false-losses.md)
- [After a killed backup, a site depended on the backup volume](killed-backup-blocks-site.md)
- [A reinstalled site used a withdrawn donor, under a second secret](reinstalled-site-forgets.md)
- [A restored site deleted dataset versions that nobody had removed](restore-deletes-earlier-versions.md)
- [A restored site forgot a withdrawal of release 0.4.0](restore-excuses-old-withdrawal.md)
- [A slow backup stalled filters and label transfers](slow-backup-stalls-releases.md)

## Disks and stored files

- [`chmod -R` made a serving site refuse every export](chmod-blocks-serving-site.md)
- [Two threads that imported the readers at once stopped all repairs](concurrent-imports-stop-repairs.md)
- [A corrupt version in the header kept a node down](corrupt-ledger-version.md)
- [A site that had found both copies of a result corrupt did not replay it](corrupt-result-not-replayed.md)
- [One corrupt byte of the write-ahead log rolled a server back unnoticed](corrupt-wal-rolls-back-server.md)
- [Files below a mount point escaped removals and withdrawals](files-below-mount-point.md)
- [A command that root ran kept the site from starting](files-of-root.md)
- [A site deleted another program's `preparing-*` directory](foreign-scratch-directories.md)
- [An h5ad export ignored failed writes](h5ad-write-errors.md)
- [Killed commands left cell-level data or a key in temporary files](killed-commands-leave-files.md)
- [A mirror that was mounted late stayed outdated](late-mount.md)
- [A log segment's directory was not flushed before a send](log-segment-directory-not-flushed.md)
- [A lost dataset was prepared again with other rules](lost-dataset-other-rules.md)
- [A release reported a lost result as a changed source file](lost-result-reported-as-source.md)
- [A flipped bit in a manifest delivered another gene](manifest-damage.md)
- [A flipped bit in `servers.toml` or `policy-key.toml` went unnoticed](node-files-without-checksum.md)
- [A passing read error ended a run or the catalog updates](read-error-ends-run.md)
- [A server with a read-only disk kept a replay that it could not start](read-only-server-blocks-replay.md)
- [A site's rejection of a record was reported as a disk error](rejection-reported-as-disk-error.md)
- [A run succeeded with one copy of its result](result-with-one-copy.md)
- [A result without an intact copy cannot always be replayed](result-without-copies.md)
- [`cluster servers` listed a server as up that could not store a withdrawal](server-up-with-full-node-directory.md)
- [Two nodes could serve with one data directory or mirror](shared-data-directory.md)
- [Two sites with one mirror exported a wrong matching](shared-mirror.md)
- [`backup` and `site export` waited on a frozen disk without a message](silent-wait-on-frozen-disk.md)
- [Five runs stalled after a power loss on 500 machines](stall-after-power-loss.md)
- [A node exited on a full disk after a power loss](start-on-full-disk-after-power-loss.md)
- [A site could not start on a full or read-only mirror](start-with-full-mirror.md)
- [A briefly full disk destroyed a dataset during a withdrawal](truncated-array.md)
- [One failed disk blocked export and backup](unreadable-disk.md)
- [A corrupt cursor could skip records, and a large ledger answered unverified](unverified-ledger.md)
- [A flipped bit in a site's ledger blocked its exports](corrupt-ledger-blocks-commands.md)
- [With a failed ext4 volume, commands did not read the other disk](failed-ext4-blocks-export.md)
- [A former mirror kept withdrawn donors](former-mirror-keeps-data.md)
- [Three failures of storage were left until a restart, or misreported](leftovers-of-failed-storage.md)
- [A directory that was linked to another file system took no new files](linked-directory-takes-no-files.md)
- [One file below a mount point passed for the volume](missing-volume-accepted.md)
- [A volume that returned under a serving site hid its files](mount-over-serving-mirror.md)
- [`check` and `backup` filled a mirror that was configured by mistake](repair-fills-wrong-mirror.md)

## Diagnosis with `check`

- [Root's `check` recreated a missing mirror with root as its owner](check-creates-mirror-as-root.md)
- [`check` failed after a restore with a newer mirror](check-fails-after-restore.md)
- [`check` reported damage while runs were removed](check-fails-during-removal.md)
- [`check` called a deleted secret and audit log intact](check-misses-deleted-stores.md)
- [`check` did not report a policy edit that the servers lacked](check-misses-policy-edit.md)
- [`check` and the dashboard passed a node with a full disk](check-passes-full-disk.md)
- [`check` called a site with both copies on one disk ok](check-passes-one-disk.md)
- [`check` passed a policy that allows no link](check-passes-policy-without-links.md)
- [`check` reported a running removal as incomplete](check-reports-running-removal.md)
- [`check` did not exit after its disk probe had timed out](check-waits-for-blocked-probe.md)
- [`check` as root passed a site that could not read its policy](check-as-root-misses-owner.md)
- [`check` called an audit log intact that had lost an entry](lost-audit-entry-unreported.md)

## Replication, statuses and lists

- [Ended runs were lost with all five copies](all-five-copies-lost.md)
- [Servers that had all lost a request answered without it](all-servers-lost-request.md)
- [A cancellation did not end the run of a silent or read-only site](cancellation-does-not-end.md)
- [A cancelled run succeeded after its servers had lost their disks](cancelled-run-succeeds.md)
- [After a step of a server's clock, a list omitted the newest run](clock-step-hides-newest-run.md)
- [A run lost its committed rounds with all five ledgers](commits-lost-with-all-ledgers.md)
- [A paused server confirmed a cancellation that no site held](confirmation-of-an-earlier-record.md)
- [A column name could control other users' terminals](control-characters-in-reason.md)
- [An emptied or restored node counted for a status](emptied-node-counts-for-status.md)
- [A list omitted the runs of other researchers](list-omits-shared-runs.md)
- [A list omitted the runs of sites that its server had never seen](list-omits-unseen-sites.md)
- [A truncated list omitted a run that was newer than its last entry](list-order-after-wait.md)
- [Lists were refused while a restarted site's runs ended](list-refused-while-runs-end.md)
- [A site name that was once misspelled blocked every list](misspelled-site-blocks-list.md)
- [A server's old catalog selected a superseded dataset](old-catalog-plans-run.md)
- [A server with an old catalog refused a researcher's own report](old-catalog-refuses-record.md)
- [A server's old catalog showed hidden runs](old-catalog-shows-hidden-runs.md)
- [A node never caught up after an old copy of its data directory was copied over the present one](old-ledger-keeps-new-cursors.md)
- [Across a partition, a status lacked a reported round or notice](partition-hides-round.md)
- [A prefix selected only among the newest 10,000 runs](prefix-of-old-run.md)
- [Rebuilt servers forgot an edit that their site had lost](rebuilt-server-lacks-lost-edit.md)
- [A rebuilt server answered with an empty list](rebuilt-server-lists-no-runs.md)
- [A repeated submit made an old run the newest](repeated-submit-reorders-run.md)
- [A restored site published its old catalog to a server that had missed an edit](restored-catalog-at-outdated-server.md)
- [A restored server cancelled a succeeded run](restored-server-cancels-succeeded-run.md)
- [A restored site published its old catalog for a moment](restored-site-publishes-old-catalog.md)
- [One stopped server blocked every export of a restored site](restored-site-waits-for-every-server.md)
- [With retired sites, a list needed every server](retired-sites-block-list.md)
- [The number of rounds in a status decreased after a server's loss](rounds-decrease.md)
- [A run waits while its three servers are down](run-waits-for-its-servers.md)
- [A silent site counted for an answer](silent-site-counts.md)
- [A snapshot exported a run whose record showed its removal](snapshot-ignores-notices.md)
- [A server from a volume snapshot counted for quorums](snapshot-server-counts.md)
- [A request whose last copy is at a retired site is lost (open)](last-copy-at-retired-site.md)
- [Lists omitted runs without a warning](lists-omit-runs.md)
- [A lookup by name listed the whole history](name-lookups-list-all-runs.md)
- [A cancellation that no site had stored blocked the run's status](unconfirmed-cancellation-blocks-status.md)

## Atlases

- [A cancellation changed an atlas's reported outcome](atlas-cancel-changes-outcome.md)
- [A site exported a replaced or removed atlas as the current one](atlas-export-misses-update.md)
- [An atlas ran for ever after one of its runs was removed](atlas-hangs-after-run-removal.md)
- [An inconclusive run's scores left under `accept_inconclusive = false`](atlas-ignores-accept-inconclusive.md)
- [An atlas showed no notice of a withdrawal](atlas-ignores-published-withdrawal.md)
- [A request during a change of servers raised `KeyError`](atlas-index-empty-during-reload.md)
- [One version of an atlas mixed old and corrected labels](atlas-mixes-label-versions.md)
- [The status of an unfinished atlas took back a run's outcome](atlas-status-goes-back.md)
- [An atlas stopped when the certificate that had signed it expired](atlas-stops-after-renewal.md)
- [A backup replaced the only file with an atlas or its alignment](backup-misses-deleted-atlas.md)
- [Concurrent updates created two versions with one number](concurrent-updates-fork-atlas.md)
- [A failed atlas became unfinished, and blocked its researcher's commands](ended-atlas-blocks-commands.md)
- [An export did not say that an inconclusive run had entered its axes](export-omits-inconclusive-axes.md)
- [Atlas commands waited for a hung server in every request](hung-server-delays-atlas-commands.md)
- [NA in a label map became an atlas label](label-map-na.md)
- [Labels left, and runs started, after a confirmed `atlas cancel`](labels-after-atlas-cancel.md)
- [A site that lost both disks could not regain its alignments](lost-alignment-needs-all-sites.md)
- [A server's lost disk and an absent site blocked every command on an ended atlas](lost-progress-blocks-drop.md)
- [A gene and a marker shared one column of the map](map-joins-gene-and-marker.md)
- [A site that had lost a write still confirmed it](outdated-site-confirms-atlas-write.md)
- [A record's merge dropped deliveries and notices](record-drops-deliveries.md)
- [A confirmed removal of an atlas left the run of two absent sites](removal-misses-absent-pair.md)
- [A revocation undid a confirmed removal of an atlas at absent sites](revocation-undoes-atlas-removal.md)
- [A reverted site did not request an atlas's labels again](snapshot-keeps-superseded-labels.md)
- [An atlas that completed without a client was paused once a site stopped](unobserved-atlas-end.md)
- [An update of a paused atlas replaced its exported axes](update-forgets-exported-axes.md)
- [A withdrawal changes other donors' atlas labels (open)](withdrawal-changes-atlas-labels.md)
- [A server aligned a summary after a withdrawal, an edit or a revocation](withdrawn-summary-is-aligned.md)

## Changes of servers

- [An added server never counted for a site](added-server-stalls-runs.md)
- [A change of servers lost cancellations after a site had restarted](change-skips-copy.md)
- [A paused change of servers reverted a later one](delayed-change-reverts-later-one.md)
- [Deployed servers hid runs until the change](deployed-servers-hide-runs.md)
- [A server with a failed data volume could not be removed](failed-server-cannot-be-removed.md)
- [A server stored runs that it does not hold](fourth-server-stores-run.md)
- [An interrupted replacement of servers stalled runs](interrupted-replacement-stalls-runs.md)
- [A site with a full disk forgot a change of servers at its restart](membership-not-stored.md)
- [`get_overviews` failed once after a change of servers](overviews-fail-after-change.md)
- [A server that rejoined with its ledger omitted runs](rejoined-server-skips-runs.md)
- [Removed servers cancelled a succeeded run](removed-servers-cancel-succeeded-run.md)
- [Removed servers that kept running gave old answers](removed-servers-keep-answering.md)
- [One server's death during a change of servers stopped its runs](server-death-during-change.md)
- [A server that had missed a membership never learned it](server-misses-membership.md)
- [After a removal of a server, the others no longer vouched for an absent site](shrinking-change-ends-vouching.md)
- [One site's list of servers stalled the runs of other sites](site-list-stalls-other-runs.md)
- [A site stayed cut off after all its servers had been replaced](site-misses-every-server.md)
- [A snapshot from before a change of servers exported a withdrawn donor](snapshot-with-old-membership.md)
- [A stray entry in a server's `withdrawals/` stopped `change-servers`](stray-entry-blocks-server-change.md)
- [A submit never returned while a server's removal was incomplete](submit-spins-during-change.md)
- [A command never learned that its three servers had been removed](client-misses-change-of-servers.md)

## Certificates and revocation

- [A bundle with a mistyped name renamed a node](bundle-renames-node.md)
- [A running client ignored renewals and revocations](client-keeps-certificate-files.md)
- [An empty certificate file stopped a serving site's releases](invalid-certificate-stops-releases.md)
- [A list from a restored CA undid a revocation](list-of-restored-authority.md)
- [A withdrawal during a key replacement corrupted run records](notice-signed-during-key-replacement.md)
- [A repeated deployment created a second CA](redeploy-second-authority.md)
- [Copying a repeated deployment undid a revocation](redeploy-undoes-revocation.md)
- [A restored node accepted a revoked peer](restore-undoes-revocation.md)
- [A new list had no effect during a key replacement](revocation-during-key-replacement.md)
- [A revoked key deleted results](revoked-key-removes-results.md)
- [A revoked researcher's run went on](revoked-researcher-run-continues.md)
- [A waiting run was refused although its researcher had renewed](run-refused-after-renewal.md)
- [A run with an invalid notice could neither end nor be cancelled](run-stuck-after-key-replacement.md)
- [A site sent scores to a partner that it had revoked](scores-to-revoked-partner.md)
- [A slow clock at the CA undoes a confirmed removal (open)](authority-clock-undoes-removal.md)
- [A copy of generated files admitted a revoked worker again](copy-readmits-worker.md)
- [A list from a CA with a fast clock locked out every node](fast-authority-clock-locks-out.md)
- [A restored CA reported a revocation that revoked nothing](restored-authority-revokes-nothing.md)
- [A worker that the inventory had moved still served its first site](worker-keeps-former-site.md)

## Upgrades

- [A client of 0.3.0 accepted a status without a read quorum](earlier-client-reads-without-quorum.md)
- [Upgraded nodes missed a request that a client of 0.3.0 had confirmed](earlier-release-weakens-quorums.md)
- [Going back to the previous release left a site that could not start](going-back-with-old-mirror.md)
- [An incomplete backup of 0.2.0 was restored without an error](incomplete-old-backup.md)
- [An upgrade broke the releases of a run of 0.1.0](old-run-donor-placeholder.md)
- [Repeating a withdrawal of 0.3.0 still missed a dataset](repeated-old-withdrawal.md)
- [The printed command published excluded cells](upgrade-command-drops-options.md)
- [A dataset of 0.3.0 was not restored because its scale had become ambiguous](upgraded-dataset-forgets-value-scale.md)
- [A dataset of 0.3.0 could not be prepared again under its name](upgraded-dataset-keeps-no-name.md)
- [An exclusion blocked the releases of an upgraded dataset](upgraded-exclusion.md)
- [The first upgraded server failed runs of the previous release](upgraded-server-fails-old-runs.md)
- [What the import bugs of release 0.5.0 have left at a site](damage-of-release-0.5.md)
- [After the documented way back, a site exported nothing](going-back-does-not-export.md)
- [The migration linked two strangers from one path](migration-links-strangers.md)
- [A dataset of release 0.4.0 could not always be prepared again under its name](old-dataset-keeps-its-name.md)
- [A withdrawal missed the person in an old dataset with the same id, or without donors](unlinked-old-ids.md)
- [A default mirror that 0.5.0 had left kept a withdrawn donor](upgrade-forgets-default-mirror.md)

## Stalls and processes

- [Four blocked replays delayed all others](blocked-replays.md)
- [Child processes executed scripts in the working directory](child-process-imports-user-script.md)
- [`Client` raised `TypeError` for NumPy arguments](client-rejects-numpy-scalars.md)
- [`cluster up` on a copy started the original's nodes](copied-cluster.md)
- [A failed `cluster up` stopped the running nodes](failed-cluster-up.md)
- [A node that computes wrong bytes goes unnoticed](faulty-computation.md)
- [A server with a frozen disk logged a traceback for each exchange of withdrawals](frozen-server-logs-tracebacks.md)
- [A large sample size paused a run for good](large-sample-size.md)
- [Matching 3 million cells on one machine needed more than 4 GiB](match-exceeds-4-gib.md)
- [Preparation kept every HDF5 file open](open-input-files.md)
- [The suspected hang at start-up was a port that two clusters had selected](port-collision.md)
- [A cluster was reported ready while a site still refused steps](ready-before-catch-up.md)
- [A cluster that did not become ready left no evidence](ready-timeout-logs.md)
- [A deployment over the output of 0.2.0 replaced edits of the unit](redeploy-replaces-unit-edits.md)
- [A server's restart turned a paused run into a queued one](restart-resets-round-deadline.md)
- [Three slow partners blocked a fourth](slow-partners.md)
- [A stopped release worker blocked a site's filters and releases](stopped-release-worker.md)
- [`fedmatch match` failed after a suspension](suspended-match.md)
- [Workers imported the readers' libraries](worker-imports-readers.md)
- [A client could not submit after a change of directory](client-after-chdir.md)
- [Waiting clients locked out the shard that they waited for](clients-take-all-descriptors.md)
- [A server logged a traceback when a client disconnected](disconnection-logs-traceback.md)
- [Equal releases destroyed each other's keys](equal-releases-livelock.md)
- [A failing worker got every retry](failing-worker-gets-every-retry.md)
- [After a fork, a client returned another run's status](forked-client.md)
- [A server that was slow now and then starved a run](handover-starves-long-rounds.md)
- [An invalid host of a worker stopped a withdrawal before its successor](invalid-worker-host.md)
- [An atlas started a process for most label transfers](label-transfers-start-processes.md)
- [A kill during the copy to the mirror discarded a preparation](late-kill-discards-preparation.md)
- [A long queue blocked a server's event loop](long-queue-blocks-server.md)
- [Preparation took time quadratic in the number of donors](many-donors-quadratic-sample.md)
- [With many meta-cells, a preparation passed its memory check and then ran out](memory-estimate-ignores-metacells.md)
- [A message above the limit closed its link, for ever](oversized-messages-close-links.md)
- [A site's log had lines that were not JSON](plain-lines-in-site-log.md)
- [A site's command imported cells into a server's directory](site-command-in-other-role.md)
- [A site on a slow link never caught up](slow-link-times-out.md)
- [A researcher's text could control the steward's terminal](unescaped-names-reach-steward.md)
- [A worker whose restart failed kept a withdrawn donor](worker-survives-failed-restart.md)
- [An invalid certificate file kept a site from starting workers](invalid-certificate-stops-workers.md)

## Tests and benchmarks

- [Two doctored records were sometimes unchanged](doctored-record-edits-a-copy.md)
- [The fault check excused failures that no fault had caused](fault-check-excuses-later-losses.md)
- [The fault check rejected a correct backup, and accepted too many other failures](fault-check-misses-reverted-release.md)
- [The fault check reported every unconfirmed withdrawal](fault-check-rejects-unconfirmed-withdrawal.md)
- [The fault check fails with seed 503](fault-check-seed-503.md)
- [The test of a start's reads failed now and then](intermittent-test-of-record-times.md)
- [A test of the queue's status raced with its runs](queue-test-outlasts-its-queue.md)
- [The README's installation made `make test` run a stale copy](readme-install-replaces-editable.md)
- [A test of replays waited for an unlikely run id](replay-test-waits-for-a-random-id.md)
- [A test of `match` injected no fault if its run ended early](suspension-test-outlasts-its-run.md)
- [The benchmark and a cluster disagreed on the large tumour](tumour-benchmark-difference.md)
- [The fault check excused failures and had blind spots](weakened-fault-checks.md)
- [Three privacy tests had been weakened](weakened-privacy-tests.md)
- [No archive pinned the stored formats of 0.5.0](no-archive-of-release.md)
