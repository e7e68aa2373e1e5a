# A replica that was far behind caught up slowly, because each thinning competed with a checkpoint

**Status: fixed.**

**Found by** the simulator, at seed 10376 of 108f31a5.

**How it showed.** A follower executed nothing during six seconds of grey faults. It then had about 140 thinnings to replay, and was not done 10 s after the faults had ended.

**Cause.** Each thinning began together with the writing of a checkpoint, and the two take turns at the store's lock. Execution waited only for the thinning.

**Fix.** While execution is over 64 entries behind, and waits while a thinning has work, no step of a checkpoint's tables begins.

**Test.** That seed, which CI runs. The follower now answers a read 9.7 s after the faults.

**Doubts.** The gain is small. The replay still takes longer than the live execution did, and neither that nor the six seconds' stop was traced. The change was not measured on real processes.

**Cost.** Such a replica finishes a checkpoint later, by at most one thinning for each step.
