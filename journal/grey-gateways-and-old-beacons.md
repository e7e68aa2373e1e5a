# Two ways in which a grey gateway kept its clients

**Status: current.**

The canaries and the frames of cluster version 5 shifted the simulator's timing, and two points of the grey sweep began to fail. Both causes were older than those changes.

| Point | Writes failed for | Cause | Change | Now |
|---|---|---|---|---|
| A follower's link in at 1%, three replicas, elections after 1.5 s | 5.07 s | The gateway waited for the primary's verdict for as long as the last beacon had been fresh on arrival. With a long election timeout, that was 3.6 s. | It judges by itself once the next beacon is overdue. | At most 3.6 s, at any size and timeout |
| The primary's link out at 3%, seven replicas, elections after 150 ms | 9.62 s | The former primary took clients back at the first fresh beacon. That beacon blamed its gateway, but it heeded such a verdict only once it followed the primary again. One write entered in between. | It heeds a fresh verdict at once. | 2.18 s |

To take clients back only once the replica follows also passed that point. But a sound follower then refused a read just after an election, in the script `paper-state-transfer`. **Dropped.**

The sweep tries each point with one start, so any change of timing can show another such cause. Run `.ci/run grey credit` after a change to what replicas send.

## Proving a returning spare sooner did not work

`TestSparesThatReturnFarBehindCauseNoCliff` expected two spares 20 s after two followers returned. With its start shifted in eight steps, they stopped lagging after 18 to 22 s, and were [proven](spares-need-evidence.md#limits) two to four seconds later.
Sending canaries during the last half second of lag gained nothing that eight runs could show: a fetching follower's link is shared by its donors, so no canary can show more than one share. **Dropped.**
The delay remains, as [a known bug](bugs/known-returning-spares-count-late.md).
