# A rebuild that replayed a smaller roster spread the time of two fast clocks

**Status: fixed.**

**Found by** an independent check of the core.

**How it showed.** A cluster had grown from three to five. Two of the first three clocks were an hour fast, another member was down, and one replica was rebuilt. Receipts went an hour ahead for good, and a hold expired early.

**Cause.** The rebuilding replica went by the roster that it had replayed so far, in which two clocks are a quorum. It told the peers with right clocks that this time had been reached, and they believed any sender.

**Fix.** Only a voter's word on the time counts, since a voter has the log up to its own seat. A replica without a vote also discards its holdover clock whenever its members change, so that it brings no such time to its seat.

**Test.** `TestARebuildThatReplaysASmallerRosterSpreadsNoFastClock` in the simulator. The check's script passes.

**Cost.** None.
