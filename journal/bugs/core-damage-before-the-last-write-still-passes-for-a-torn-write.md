# Damage before the log's last write could still pass for a torn write, so `resume` lost confirmed payments

**Status: fixed.**

**Who found it.** An independent check of [the earlier fix](core-one-bad-bit-in-the-log-loses-writes-at-resume.md).

**How it showed.** Two replicas lagged, the power failed, and a third replica's log was damaged. That replica kept its history, and `resume` went on without confirmed payments, in two cases.

1. The replica had started once since, and written no entry. One bad bit in the last write but one then lost 2 payments.
2. One bad bit in each of the last 20 writes lost 20.

**Cause.** The only accepted proof that a damaged write had been synced was the intact first frame of a later write, together with that write's mark. A start cuts off the last mark, and the second case leaves no intact frame.

**Fix.** A write is known to have been synced if a start has recovered it, or if anything shows that a later write began.

- A start stores, in the control file, where the log that it has synced ends. A log that later ends before that position has forgotten. This covers even the last write.
- A start searches everything after the log's end for marks, with or without their frames. A power cut leaves at most one, of the write that directly follows the log. Any other mark is proof.

Earlier releases ignore the new field and store it as zero, which means unknown. So it needs no cluster version.

**What else was considered.** Keeping the last mark at a start would have left the last write uncovered. The file's size in the control file cannot serve as the synced position, since it also counts space that was made ahead.

**Tests.** `TestDamageToWhatAStartHasFoundCostsTheHistory`, `TestDamageToSeveralLastWritesCostsTheHistory` and `TestABlankedWriteBeforeATornOneCostsTheHistory`.
`TestNoTornWriteCostsTheHistory` and every simulated run check that a sound disk keeps its history.

**Cost.** A disk with such damage counts as blank even if a checkpoint covers the damaged entries.

**What remains.** Damage that erases every trace of the later writes, marks included, leaves what a power cut could have left. It belongs to the open part of the earlier bug.
