# A beacon that was delayed across a restart could set the cluster time back by its delay

**Status: fixed.**

**How it showed.** Once in the simulator, as an entry that was dated over a second early. The phase that found it then waited for such frames to arrive, which hid the bug.
In a directed test, three beacons that were 5 s late set the cluster time back by 4.9 s. Each such beacon acted as one more wrong clock, so one was enough beside f wrong clocks.
The log's time never went back, but receipts could be dated too early.

**The cause** had two parts.

- A beacon echoes the recipient's monotonic clock, which bounds the beacon's delay. After the recipient's restart the echo was of another process's clock, and an echo
  in the future was taken for a round trip of zero. The old reading then passed for an upper bound on the sender's clock.
- A reading from another process than the last always replaced the last, even if its sender was a dead predecessor.

**The fix.** A beacon names the incarnation whose clock it echoes, by a hash of 28 bits, and no other incarnation uses the echo to bound a clock. A reading from another process does not replace an
unexpired reading of a later time. The simulator no longer waits.

**The test** is `TestLateBeaconsForADeadProcessDoNotSetTheTimeBack`.

**The cost.** One more field in a beacon, which older builds ignore. Between new builds a beacon omits its time of sending, which the frame's header repeats, so it is no longer than before.
A first version added the whole incarnation, and those 11 bytes made `TestThreeVotersElectAPrimaryOverAThinLink` fail.
If a replica restarts with its clock set back, its peers go by its last reading for up to two election timeouts.

**What remains.** A beacon from an older build names no incarnation. Its echo is refused if it is in the future, but can still look recent by chance.
The failure detector still takes another process's echo for a round trip, which affects only its timeouts and its choice of a primary.
