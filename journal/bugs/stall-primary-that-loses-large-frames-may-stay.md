# A primary that loses its large frames, and hears few followers, is now and then not replaced

**Status: open.**

**How it shows.** It was found while [a handover's wait](stall-grey-primary-of-a-bare-quorum-stays.md) was being mended. The primary loses every outgoing frame over 400 bytes, and every frame from a minority of the followers.
The followers are a sound quorum. In 3 of 500 random plans the primary never decided to hand over, and writes still failed after the promised 5 s. All three have three members. Nothing is lost.

**Cause.** It has not been traced, and no fix has been tried. The same plans fail at b56642f.

**The test,** expected to fail, is `TestAPrimaryThatLosesLargeFramesAndHearsFewFollowersIsReplaced` in the simulator.
