# An operator could not lift a limit on rebuilds at a replica that had to finish a copy first

**Status: fixed.**

**How it showed.** An independent review limited rebuilds to 70 KB a second, wiped a replica, revoked a key and then lifted the limit. The replica answered that it did not yet know which certificates were revoked.
Every replica gives that answer while there is no primary.

**Cause.** Since [an earlier fix](ports-revoked-admin-stalls-rebuild.md), a replica takes the order only while its list of revocations is current. While it copies segments, it gets the list with the next checkpoint.
Later in a rebuild it gets the list only by copying on, at the limited rate. So a limit that a thief had set could outlast the thief's revocation, until someone restarted the replica.

**Fix.** A replica that could take no such order for 30 s suspends an operator's limit that is stricter than the configured one. It logs that, and restores the limit once its list is current again.
We did not let an unchecked caller lift the limit instead, because a revoked key would then have had an effect.

**Test.** `TestALimitOnRebuildsIsSuspendedWhileNoOperatorCouldLiftIt` in `internal/replica`.

**Cost.** While the limit is suspended, only `rebuild.max_rate` and the donors' own limits bound the copy. A limit that must always hold belongs in the configuration.

**What remains.** The command still reports an error for such a replica. To raise a limit that is in its configuration, change the file and restart the replica: the copy continues.
