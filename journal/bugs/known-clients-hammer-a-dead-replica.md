# 500 idle Go clients dial a dead replica about 10,450 times in the first 5 s, where a deleted test allowed 250

**Status: open.**

**How it showed.** The clients make no call at all. After the first 5 s they go on at about 330 dials a second. No write is lost or delayed.

**Cause.** `dialUntilReady` in `client/internal/balancer/dialer.go` begins its back-off again each time that the goal of the dialer changes.

**Fix.** None has been tried yet. Keep the count of failures with the replica. The old limit is below one dial for each client, so only state that a
process shares can meet it.

**Test.** `TestManyClientsSeldomDialADeadReplica` in `client`, which is expected to fail: `scripts/known-bugs -v known-clients-hammer-a-dead-replica`.
