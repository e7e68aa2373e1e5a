# Status counted a follower as a spare although none of its acknowledgements reached the primary

**Status: fixed.**

**How it showed.** One follower's outgoing connections for entries were a black hole. It stored the whole log, and its beacons arrived. Status allowed two failures, and after them nothing committed.

**Cause.** Lag was measured by beacons alone, which have a connection of their own.

**Fix.** [Every member tests that connection with every other](stall-spare-ignores-links-between-followers.md). That also covers a connection between two followers,
which is needed only after the primary has failed, and of which the primary knows nothing.

**Test.** `TestAVoterWhoseAcknowledgementsNeverArriveIsNoSpare`, and the case "entries are lost" of `TestStatusReliesOnNoVotersWhoCannotTalk`.

**Cost.** Two empty probes a second to each member, and their replies.
