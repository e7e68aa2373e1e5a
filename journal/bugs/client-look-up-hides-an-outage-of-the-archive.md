# A look-up that could not read the archive gave a bare receipt, or said "refused, not committed"

**Status: fixed.**

**How it showed.** An independent check saw 44 look-ups return a kept receipt although the archive had the record. In an outage, the look-up of a paid UUIDv7 failed with "refused, not committed".

**Cause.** The replica and the Go client each dropped the archive's error if they had a receipt. Every failed read matches `ErrRefused`, whose words are about the call, but read as if they were about the payment.

**Fix.** Both return the error. A failed look-up still matches `ErrRefused`, but says that it tells nothing about the id. A paged read whose context ends gives the last refusal as its cause.

**Test.** `archive_losses.txtar` in `cmd/ledgerlog`. `TestOldReadsFallThroughToTheArchive` had demanded the receipt, against the manual, and now forbids it.

**Cost.** In an outage of the bucket, the look-up of a kept receipt fails, although a retry of the write still gets that receipt.
