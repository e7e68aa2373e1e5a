# The scrubber wrote checkpoint files while garbage collection deleted others

**Status: fixed.** Seed 9296 of the simulator found it, at d2ae2695. It came with the repair of manifests, so no release has it.

**How it showed.** The seed never ended. The scrubber waited for the lock on blobs' names, which a suspended job held.

**Cause.** The scrubber repaired the newest checkpoint's marker and manifest on its own lane, without the store's lock on writing. The simulator knows that only the writing lanes take those locks.
A real replica would not have hung, but could have made a marker again just after garbage collection had swept it.

**Fix.** The repair takes the lock, and runs on the lane that commits and deletes checkpoints. That replaces a first patch, which put the repair off during a deletion and left the race.
A seed that has not ended after ten minutes now stops the sweep, with its number and every stack.

**Test.** `TestTheScrubberRepairsAMarkerOnTheLaneThatDeletesMarkers`.

**Cost.** Once in each round of the scrubber, that lane reads the manifest twice.
