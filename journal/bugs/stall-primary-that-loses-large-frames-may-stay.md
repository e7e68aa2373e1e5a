# A primary that lost its large frames was now and then not replaced

**Status: fixed.**

**How it showed.** It was found while [a handover's wait](stall-grey-primary-of-a-bare-quorum-stays.md) was being mended. The primary loses every outgoing frame over 400 bytes, and at first every frame from a minority of the followers.
The followers are a sound quorum. In 3 of 500 random plans the primary never decided to hand over, and writes still failed after the promised 5 s. Nothing was lost.

**Cause.** Heartbeats still pass, so each follower reports a gap, and the primary rewinds its stream and sends the entries again. The progress monitor times one entry until it has arrived, or until nothing that was sent is outstanding.
The replica's tick can fall between the rewind and the sending. The stream then seemed to have nothing outstanding, and the monitor took the lost entry for delivered and began to time it anew.
In these plans that happened so often that the links were seldom late, and no verdict formed. In most plans a tick seldom falls there, so the other tests missed it. The unheard followers played no part.

**Fix.** Until the entries have been sent again, the stream reports how far it had reached before the rewind.

**Test.** `TestAPrimaryThatLosesLargeFramesAndHearsFewFollowersIsReplaced` in the simulator runs the three plans. With the fix, none of 700 plans failed.

**Cost.** None.

**Review.** An independent review found no sound primary that the fix deposes. It ran 40 cases of lost frames, short outages, restarts, failovers and overload, on slow loops whose ticks often fell between a rewind and the sending.
None changed its view more often with the fix than without.
