# A restarted donor kept its old lease's segments until its disk was low

**Status: fixed.** It was found by an independent check of [the rules for pinning](../pin-when-following-stalls.md), and was never released. It lost no write.

**How it showed.** A receiver died with its target pinned, and a donor with 16 MiB of room restarted. That donor's disk was low for a moment.

**Cause.** An inherited lease keeps all its segments until a receiver names it. The donor gave that lease up only after 10 s, or once the disk was low.

**Fix.** The donor gives it up once the disk is tight, which is the line for the segments of any other lease.

**Test.** `TestARestartedDonorGivesUpItsOldLeaseOnceTheDiskIsTight` in `internal/replica/rebuild`.

**Cost.** A tight donor's lease does not outlast a restart, so a copy that has no other donor may have to pin again. A new lease still keeps all its segments for two seconds, unless the disk is low.
