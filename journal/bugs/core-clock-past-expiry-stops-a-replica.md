# A replica whose clock is past its certificate's expiry does not start

**Status: open.** A running replica is cured, but any cure at the start would let expired keys in.

**Found by** reading, after the fix for [a clock that has gone back](core-one-slow-clock-blocks-a-cold-start.md).

**How it shows.** The replica exits at its start, with an error that gives both times and says to check the clock. It is one faulty member, and a cold start awaits it.
With new certificates from `ledgerlog certs`, the clock must be five years ahead.

**Cause.** Expiry is judged by the machine's clock.

**What was tried.** Certificates now go by [the clock as a quorum corrects it](core-replica-with-a-slow-clock-says-ready-and-denies-all.md). So a replica whose clock jumps while it is in touch with a quorum goes on accepting clients and peers.
That does not reach a new process, or one that has lost its connections: the readings come only over connections that it has verified.

**Why no rule helps.** Compare two histories, in each of which the replica has been down, and its clock shows a date past the expiry.

1. The clock is wrong, and the replica's peers dial it.
2. The clock is right, and thieves dial it with the peers' expired keys, and with clocks that they have set back.

The replica has the same files and gets the same bytes. To accept the peers in the first history is to give the ledger to the thieves in the second. So the peers' clocks and the log's last time are no evidence.
A clock that is behind differs, because accepting a certificate before its date gives nothing to the holder of an old key.

The replica could stay up and refuse everyone until its clock is right. It would be just as faulty, and a supervisor's restarts already have that effect.

**Test.** `TestAReplicaWhoseClockIsPastItsCertificatesExpiryStarts` in `internal/server/pki` is expected to fail.

**Cost.** An operator must correct the clock.
