# Go clients take a plain overload for a pause, and keep the cluster overloaded long after a surge

**Status: fixed.** Found by an independent check of the client. It came with [the fix for stalled disks](stall-of-the-disks-refuses-patient-writes.md), and was never released.

**How it showed.** 300 clients with default timeouts offered five times the capacity for 12 s, with no fault. They held their refused calls and kept resending them.
Another client's light load then failed for all of the 20 s that were watched, and up to 5,167 of 36,000 calls ended in doubt.

**Cause.** `clientflow.Backlog` took 0.6 s without a successful answer for a pause. One of many clients in an overload gets few such answers.
A client with a backlog also never counted the cluster as overloaded, so each further wait prolonged the backlog.

**Fix.** A pause is a wait in which the log does not grow. Every response has the log's position, even a refusal or the response to a ping.
And a wait is no pause if it begins soon after a refusal, whether or not a backlog is draining. Refusals of calls with under 0.9 s do not count.

| Single runs on a busy machine | p90 of the surge's calls | In doubt | The light load fails after the surge for |
|---|---|---|---|
| Before | 22.8 s | 120 | over 20 s |
| With the first rule alone | 6.5 s | 0 | 6 s |
| With both, twice | 1.8 s; 1.9 s | 0 | 1 s; 3 s |

At 30,000 transfers a second with deadlines of 10 s, stalls of every disk for 1 s and for 3 s still fail no write.

**Tests.** `TestRefusalsWhileTheLogGrowsAreNoPause` and `TestAPauseAmidTheRefusalsOfABacklogDoesNotProlongIt`, in `client`, fail without the fix.

**Cost.** A second pause that begins within a second of a refusal does not prolong the first one's backlog, so calls may fail during that pause.
An overload that begins with a true pause still makes calls wait for up to nine times that pause.
