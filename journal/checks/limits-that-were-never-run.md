# The admitted limits that had never been run

**Status: current.**

At bb8dd17, the documents admitted eleven groups of limits that nobody had run again. Each counted as a bug until shown otherwise. This page has the outcomes, including those of
[an earlier check](checks-during-the-later-fixes.md#limits-that-had-been-admitted-and-never-run). The ids are those of [the promises](list-of-promises.md).

| Limit | Evidence | Outcome |
|---|---|---|
| `cold_start_wait` and `resume` can lose writes. | The outside checker's `lost-branch` | True. It takes three faulty members at once, and B1 allows two. |
| A disk that fails its reads during a start discards what it could not read. | `TestReadsThatFailOnlyDuringAStartLoseNothing` | No promise is broken. That disk is one faulty member, and its peers supply what it lost. |
| Receipts are dated behind if three replicas restart with one slow clock. | Script `wrong-clock` | True, with three faulty members. The three can't tell one slow clock from two fast ones, so no fix is possible. |
| The log's time stands still after three clocks were ahead. | Script `all-clocks-jump` | True. W12 allows two wrong clocks, and forbids the only cure, which is to go back. |
| After three were down at once, three replicas wait for the other two. | Script `resume` | By design: three disks may all lack a write, and the cluster stalls rather than guess (A2). |
| `cold_start_wait` awaits a process with too old a build. | A marked test | [A bug](../bugs/stall-old-build-outlasts-the-cold-start-wait.md), since partly fixed. The process exits, but the wait did not end while a supervisor restarted it. That broke C4. |
| Writes wait if every id index is lost. | The outside checker's `lost-indexes` | Five disks are damaged, and writes still resume by themselves. The wait at 2 TB was not measured. |
| A program that goes on filling most disks stalls reads and `set retention`. | `TestWritesResumeWhenMostDisksHadNoByteAndNoBallast` | No quorum can write a byte, so B5 allows the stall. Nothing is lost, and all resume when there is space (D6, D7). |
| A flood from a client's own address breaks its new connections. | The earlier check | True, and [never promised](../../docs/deploying.md#hostile-connections). |
| A flood from many addresses breaks new connections. | One run against the client port, with a fake replica behind it. Two clients connected, then 300, 900 or 1,500 loopback addresses opened a silent connection each, and then the two began their handshakes. | True, as [documented](../../docs/deploying.md#hostile-connections). Only 1,500 closed the unknown address's connection, and none closed the known one's. With `max_connections` used up, even 300 closed the known one's. An authenticated connection always survived, and a new handshake afterwards succeeded, so X5 holds. |
| A certificate's holder can keep the processors busy. | One run of 3 s against the same port, on two threads of a busy machine. One certificate sent pings without a pause. | True, and never promised. Another certificate's median write went from 0.2 ms to 5 ms beside 16 such connections, and to 37 ms beside 128. None failed. The delay grows with the connections, and more of them, or costlier requests, were not tried. |
| A failure waits for a lagging follower. | The earlier check | [A bug](../bugs/stall-follower-of-three-lags-after-a-pause.md). |
| A short window refuses a distant client. | The earlier check | [A bug](../bugs/client-distant-client-is-always-stale.md). |
| A kill leaves retries near the window's end unknown. | `TestAReceiptThatALateAttemptCouldContradictIsWithheld`, with a hung replica and not a killed one | True, and no promise is broken. The id was already past the window, so the unanswered attempt may yet run as new, and "unknown" is the only true answer. `TestAReceiptThatALateAttemptDidContradictIsWithheld` shows it running. |
| Frequent restarts keep the index unscrubbed. | `TestScrubbingResumesWithinTheIndex` | [A bug](../bugs/known-restarts-keep-the-index-unscrubbed.md), fixed. |
| A failure to open a file or list a directory stops a replica. | By reading only | It is one crash, with an error, and a restart is safe (A13, D2). Clients can't cause it, since their connections leave file descriptors spare. |
| Status warns of a full disk too early. | `TestStatusForecastsNoFullDiskIfRetentionFits` | [A bug](../bugs/status-forecast-ignores-retention.md), fixed. |
| A copy never ends if segments expire too soon. | A marked test | [A bug](../bugs/stall-segments-expire-before-they-are-copied.md), open. It breaks B10. |
| Two slow copies take turns. | `TestTwoCopiesEndOnLinksBarelyFasterThanTheLog` | Taking turns breaks no promise. But the second copy never ended, for [another reason](../bugs/stall-copy-follows-checkpoints-for-ever.md), which is fixed. |
| `member remove` waits for every standby's copy. | Script `removal-waits`, and reading | No promise is broken: writes go on, and [the rule](../../docs/protocol.md#changing-the-members) is needed for safety. A standby that is in the way can be removed in the same command. |
| 2 TB, the systemd unit and the Dockerfile | None | Still never run, as the README says. The machine had under 80 GB of free disk, no Docker daemon, and no systemd as its init. [What was checked instead](../../deploy/README.md) is no run of either file. |
