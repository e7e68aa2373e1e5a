# `verify` missed a loss that only the watermark shows

**Status: fixed.**

**Who found it.** An independent check of the offline tools.

**How it showed.** `verify` passed an old image of a directory, or a log whose end had left no trace. A start then found that the disk had gone back.

**Cause.** The offline commands read only the directory, and the watermark lies outside it.

**Fix.** `verify`, `inspect` and `salvage` compare the log with the watermark by the rule of a start. They read the default watermark, or the one that `--watermark` names, and say so if there is none.
`verify` fails. `salvage` lists the loss in its plan, and does not refuse, since it gives up later writes in any case.

**Tests.** `TestVerifyReportsDamageToTheLastWriteIfTheWatermarkNamesIt` and `verify-watermark.txtar`, in `cmd/ledgerlog`.

**Cost.** None.

A wiped replica lacks such entries too until it has caught up, which is no damage. So `verify` names the missing entry, calls the directory incomplete, and passes. With `start --watermark`, an old image that has since been started looks the same.
