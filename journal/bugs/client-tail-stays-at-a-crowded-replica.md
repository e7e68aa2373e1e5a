# A Go `Tail` waited silently at a replica whose log readers were all taken, while the others were idle

**Status: fixed.**

**How it showed.** An independent check of the clients found it, on real processes. 1,024 stock gRPC tails waited at one replica. A Go `Tail` with the same certificate and all five addresses delivered nothing for 15 s, in 3 of 3 tries.

**Cause.** The limit belongs to one replica, but its refusal did not set `try_another`. The Go client retries a read of the log for ever, and moves only on that flag. Our tests checked the refusal, and not what a client does with it.

**Fix.** Both refusals for that limit set `try_another`. In the check's script the first record now comes within 40 ms.

**Test.** `TestTailLeavesAReplicaWhoseReadersAreAllTaken` fails without the fix.

**Cost.** If every replica is at the limit, a refused Go `Tail` goes round them, instead of waiting at one. At first it did so [far too fast](client-tails-redial-when-every-replica-is-crowded.md).
