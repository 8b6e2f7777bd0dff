# The record of a logarithm in obsm proves the scale of X

**Kind:** WRONG. Another instance of [a layer's record](../../bugs/log1p-record-of-a-layer.md); release 0.5.0 has it too.

**Promise.** A proof of a scale concerns that very matrix.

**Steps.** X has the MCMICRO intensities divided by their 99th percentile, up to 9.7. `scanpy.pp.log1p(data, obsm="morphology")` leaves X unchanged and writes `uns["log1p"]`, as checked with
scanpy 1.11.5. The script writes the same file without scanpy.

**Result.** The linear values are read as `log`, without a question.

**Cause.** `AnnDataFile.has_log_metadata` in `datasets/sources/anndata_files.py` considers only the layers as other subjects of the record.

**Control.** With the logarithms in a layer, the scale is ambiguous.
