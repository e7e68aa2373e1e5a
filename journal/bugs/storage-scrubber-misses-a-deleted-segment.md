# The scrubber passed a segment whose file had been deleted

**Status: fixed.**

**Who found it.** An independent check of storage.

**How it showed.** A segment was deleted under a running replica. Several rounds later it was still missing, while status reported a fresh scrub and no damage.

**Cause.** The store keeps files open between reads, so the scrubber went on reading the deleted file. The id index did the same.
And the scrubber never read the hard state, the newest marker or the checkpoint before the newest.

**Fix.** The scrubber opens each blob by its name. A deleted file stays open until its repair, since it may be the last copy. A deleted run of the index is built again.
The hard state and the marker are written again if they are bad. Damage to the previous checkpoint prompts a new checkpoint, since no peer need have those files.

**Tests.** `TestTheScrubberFindsASegmentThatWasDeletedWhileOpen` and its three neighbours in `internal/execution/statemachine`, and
`TestTheScrubberRepairsTheHardState` and `TestACorruptPreviousCheckpointIsReplaced` in the simulator.

**Cost.** Each round also reads the files that only the previous checkpoint has.
