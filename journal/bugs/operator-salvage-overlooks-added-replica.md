# `salvage` did not ask a standby that the cluster file lacked, and dropped a payment which that standby held

**Status: fixed.**

**How it showed.** A standby had been added with flags. It ran at position 3, and the salvaged log ended at 2.

**Cause.** The command asked only the addresses in the operator's file.

**Fix.** [The census](operator-salvage-takes-denial-for-silence.md) covers every slot in the cluster file, in the salvaged disk's roster and directory, and in the report of any replica that answers.
A slot with no known address stops the salvage until the operator names it.

**Test.** `cmd/ledgerlog/testdata/salvage.txtar`.

**Cost.** None.

**What remains.** A replica of which neither the file, the disk nor any running replica has heard cannot be asked.
