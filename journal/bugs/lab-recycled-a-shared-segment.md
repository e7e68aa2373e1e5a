# On a generated history, one replica overwrote a segment that all replicas shared

**Status: fixed.**

**Found by** a smaller run of `rebuild-2tb`, before the full one.

**How it showed.** After the wipe, all four donors reported the same segment as damaged, and the copy never ended.

**Cause.** The lab replaces equal segments by links to one copy. Replicas had since begun to overwrite the files of expired segments. The lab took each such renamed file for a new blob, and shared it under its temporary name.

**Fix.** The lab shares only finished blobs. A link that gets a temporary name becomes an empty file.

**Test.** `TestARecycledFileLeavesThePool`.

**Cost.** None. The product was not at fault.
