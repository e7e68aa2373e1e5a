# Machines that had been replaced restarted the log without its acknowledged writes

**Status: fixed.** What no rule can tell apart has a page of its own: [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md).

**How it showed.** All five machines were replaced, one at a time. The old ones were later switched on together, held a roll call, and served.

**Cause.** Only a short call compared a disk's id with its seat's, and a disk had an id only while it had a watermark.

**Fix.** Every disk has a lasting id, and no automatic call counts a disk that its log shows to be replaced. With watermarks, that also covers a machine whose successor began with a copy of its data.
Without them, the original of a copy is an old image like any other. See [the design](../old-machines.md).

**Test.** The script `replaced-machines-return`, the seeds' `replacedMachinesReturn`, and the specification's `forks-replaced-*`.

**Cost.** Up to nine more bytes for each seat in a roster.

**Review.** An independent review found that a roll call [still seated a replaced disk](protocol-replaced-disk-holds-a-roll-call.md), and that a vacant seat [named no disk](protocol-a-quorum-of-old-disks-forks.md). Both are fixed.
