# Go tails redialled constantly when every replica was at its limit of log readers

**Status: fixed.**

**How it showed.** An independent check of the commands found it, on real processes. With 58 tails more than three replicas have places for, the clients made 300 to 400 dials a second. No record was lost or skipped.

**Cause.** [The fix for one crowded replica](client-tail-stays-at-a-crowded-replica.md) made each such refusal send the tail elsewhere. A tail gives up its place between pages, so the refusals passed from tail to tail,
and each refused tail went round the replicas, and later back to its nearest. The test of that fix crowded only one replica.

**Fix.** A tail still leaves at once if a replica refuses its first read. But at a replica that has been serving it, the tail retries for 1 to 2 s, in which a place usually comes free.
If the next replicas refuse the same read, the tail stays 1 to 4 s at each. Writes and other reads are handled as before. The check's script now shows 15 to 64 dials a second, and about 35 on average.

**Tests.** `TestTailBacksOffWhileEveryReplicaIsCrowded` fails without the fix. `TestOneCrowdedReplicaHardlyDelaysATail` checks that a tail still leaves one crowded replica promptly.

**Cost.** A tail that loses its place moves up to 2 s later, and each further crowded replica on its way costs up to 4 s. None in format or protocol.

**Review.** Another check found that the back-off is only in the new Go client. An earlier client at crowded new replicas still dials about 400 times a second. So rebuild the applications that tail the log.
