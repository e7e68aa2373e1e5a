# While one replica's disk is hung or very slow, another replica's rebuild asks only that replica for its next entry, and never ends

**Status: fixed.**

**How it showed.** A follower returned after the healthy replicas had trimmed its next entry. Only a replica with a hung disk still listed that entry,
and answered polls from memory. The follower received nothing for as long as the disk hung.

**Cause.** A checkpoint was copied only if *no* peer listed the next entry, and a target was given up only if *every* peer had refused a blob. A hung
donor never refuses. The seeds missed it because they heal every disk before they require a rebuild to end.

**Fix.** An entry also counts as unavailable once most peers have trimmed it, or once some have and only suspects have not (`entryLeftBehind`).
Suspects no longer keep a blob from counting as stuck.

**Test.** `TestARebuildEndsAlthoughAnotherReplicasDiskHasHung` in the simulator. The replica had no vote after three minutes, and now votes after one
second.

**Cost.** A replica may copy a checkpoint where one lagging peer could still have served the log.

**Review.** An independent review ran 480 random rebuilds with and without this change, with loss, distance, bad donors, two receivers, and up to 25 checkpoints a second.
About as many ended within a minute (386 with it, 385 without), and the total time was within 1%. The target was replaced 11% more often.
