# Old beacons from a replica with a very thin link hid a stall from status

**Status: fixed.**

**How it showed.** In simulator seed 770100, two replicas of three executed nothing, and the third could send only 8 KiB/s. No write was answered for 5 s, and status still said that the cluster was available.

**Cause.** A beacon says whether its sender has lately answered a write. The third replica's beacons queued for seconds, so they went on saying so long after its last answer. Each was taken as news of the present, and restarted the count toward a stall.

**Fix.** A beacon whose round trip took a second or more is no evidence that writes are being answered.

**Test.** `TestOldBeaconsDoNotHideAStall` in `internal/replica/health` fails without the fix. The seed passes with it. So do seeds 8124, 20714, 21981 and 22117, which failed in the same way at fab9d01f.

**Cost.** If the only replica that answers writes has such late beacons, and writes wait at another for 2 s, status reports a stall.
