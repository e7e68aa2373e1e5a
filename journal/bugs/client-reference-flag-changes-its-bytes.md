# `--reference` stored other bytes than it was given

**Status: fixed.** Found by an independent check of the commands.

**How it showed.** A reference in Latin-1 was stored with replacement characters, and a different one under the same id passed as a duplicate.

**Cause.** The flag parser passes strings through JSON. An earlier fix had given only `--memo` a decoder of its own.

**Fix.** Every string and path keeps its bytes, so the ledger's own check refuses such a reference. The special type for memos is gone.

**Test.** `cmd/ledgerlog/testdata/typed.txtar`.

**Cost.** None.
