# The first step of moving a replica makes the example cluster file unreadable

**Status: fixed.**

**How it showed.** An independent check followed the runbook with a copy of `deploy/cluster.toml`, and added a `[[replica]]` table. Every command then failed with "key replica already exists as a value".
A replica that was restarted with that file would not have started.

**Cause.** The example listed its replicas in an inline array, which TOML does not let a table extend. The documents and `member list --tables` speak only of tables.

**Fix.** The example uses tables. A file with an inline array still loads, and a replica is added to it inside the brackets.

**Test.** `TestATableCanBeAddedToTheExampleFile`.

**Cost.** None.
