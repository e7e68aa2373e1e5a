# A member that its peers could not dial took every roll call, so a sound cluster never restarted

**Status: fixed.** An independent check of the core found it.

**How it showed.** After a power cut, replicas 2, 3 and 4 could not open connections to replica 0. Every other link worked. Replica 0 took office and resigned twelve times in 75 s, and no write committed.

**Cause.** There were two.

1. A non-voter's poll was answered only on the asker's connection, and the asker took such a report for proof of a working link. But answers and acknowledgements travel on a connection that their sender dials.
2. The lowest slot among equal logs always called first, however often its entry had failed, and each call restarted the others' wait. So any fault that passes polls and drops acknowledgements made the same livelock.

The simulator missed it because its cuts dropped replies too, so no random run had a replica that could dial but not be dialled. It also mended the links before it demanded the end of a cold start.

**Fix.** A replica without a primary sends its report by its own connection too, and marks the copy that returns on the asker's (`Report.Returned`). The copy still shows a better log, but does not help to begin a call.
A caller whose entry has failed twice in a row waits twenty election timeouts, so that another calls. The specification lets any replica with history call at any time, so it needs no change.

**Test.** `TestAReplicaThatAQuorumCannotDialLeavesTheRollCallToAnother` and `TestACallerWhoseEntriesFailLetsAnotherCall`.

**Cost.** Reports to non-voters are sent twice while there is no primary.

**In random runs.** A tenth of the seeds now demand a cold start beside such links (`internal/testing/sim/coldstart_ends.go`). Without the rule for a failed caller, 5 of the first 1,000 seeds fail.
