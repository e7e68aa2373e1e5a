# The outside checker with real upgrades, and a walk through the runbooks

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

An independent check ran [the outside checker](../../blackbox/README.md) with new seeds, and followed the runbooks on real processes. Its author wrote none of the replicas' code.
The machine was starved: its load average was about 130 to 250 where a run noted it, on 32 processors.

**The result.** Only `images-before-shrink`, which aims at [an open fork](../bugs/protocol-a-quorum-of-old-disks-forks.md), lost a promised write or gave this build's clients a wrong answer.
The check found [one stall without end](../bugs/stall-primaries-take-turns-beside-thin-followers.md), and six small faults in commands and documents.

## The outside checker

Each seed ran once, and no episode was skipped unless the row says "only". "Upgraded" means that a build of bb8dd17 founded the cluster, and that the new episode `upgrade` came first.

| Commit | Seed | Standbys | `cold_start_wait` | Episodes | Faults | Writes acknowledged | Reads | Rules that failed |
|---|---|---|---|---|---|---|---|---|
| 5bd3f7e1 | 9500 | 0 | yes | 66 | 291 | 234,389 | 138,574 | None |
| 5bd3f7e1 | 9501 | 1 | no | 65 | 301 | 195,147 | 119,811 | `spares` in `spares-thin` |
| 5bd3f7e1 | 9502 | 0 | no | 66 | 308 | 145,279 | 82,397 | None |
| 5bd3f7e1 | 9506 | 2 | yes | 66 | 259 | 122,328 | 76,972 | `standby-awaited` in `cold-start` |
| 5bd3f7e1 | 9509, by the checker as it was before any fix, with `LEDGERLOG_ALLOW_OLD_DISKS=1` | 1 | yes | 27 | 142 | 41,755 | 26,413 | None |
| 5bd3f7e1 | 9512, only `images-before-shrink` | 0 | yes | 1 | 5 | 6,683 | 4,254 | `lost-write`, 265 times, and seven more rules |
| 5bd3f7e1 | 9504, only `upgrade` | 1 | no | 1 | 56 | 20,817 | 14,105 | `short-page`, 48 times |
| 04f78415 | 9521, only `upgrade` | 1 | yes | 1 | 56 | 19,186 | 12,923 | None |
| 04f78415 | 9503, upgraded | 0 | yes | 65 | 337 | 264,413 | 155,797 | None |
| 04f78415 | 9505, upgraded | 2 | no | 67 | 362 | 166,774 | 109,772 | None |
| a7718642 | 9519 | 1 | no | 65 | 288 | 199,258 | 120,377 | None |
| a7718642 | 9524 | 1 | yes | 66 | 267 | 134,554 | 81,671 | None |
| 875b913e | 9516, only `thin-failover` | 0 | no | 11 | 22 | 11,064 | 5,967 | `spares`, 6 times |
| 0b8ac3d9 | 9527, upgraded, then only `cold-start`, `salvage` and `lost-branch` | 1 | yes | 6 | 76 | 27,870 | 19,443 | None |

Each failure was traced. The ids are those of [the list of promises](list-of-promises.md).

- **`spares` (S2, A4) was a new bug:** [two members depose each other](../bugs/stall-primaries-take-turns-beside-thin-followers.md). The new episode `thin-failover` aims at it.
- **`standby-awaited` (M3, C4)** is [the bug of the silent standbys](../bugs/protocol-silent-standbys-block-a-short-cold-start.md): two members and one standby were down.
- **The fork (B1, B2, B3, W1, W2, R5, R7)** is as before. Its four phantoms were retries that the checker itself had sent with a changed amount, so no transfer reached the wrong accounts.
- **`short-page` (R7)** is [a bug of bb8dd17](../bugs/client-readlog-lacks-acknowledged-write.md). All 48 pages came from a replica while it ran that build. Since that run, the rule does not judge a replica for that time.

Every other rule found nothing. That includes U1 and U2, which no check had tried between two real builds.

### After the stall was fixed

These ran once each at 2930fb71, and no rule failed. Porcupine left one group of seed 9526 undecided. They do not cover later commits, or the two open bugs above:
`images-before-shrink` was not repeated, and no seed had both `cold_start_wait` and a standby.

| Seed | Standbys | Episodes | Faults | Writes acknowledged | Reads |
|---|---|---|---|---|---|
| 9501 again, by the checker of 5bd3f7e1 so that the faults were the same. Its `salvage` was skipped, since that command has changed. | 1 | 64 | 289 | 196,244 | 120,521 |
| 9516 again, only `thin-failover` | 0 | 15 | 30 | 16,751 | 8,870 |
| 9526 | 2 | 67 | 266 | 139,825 | 86,091 |
| 9530 | 0 | 65 | 279 | 188,190 | 109,395 |
| 9529, only `upgrade` | 0 | 1 | 49 | 32,202 | 19,934 |
| 9531, by the checker as it was before any fix | 2 | 25 | 140 | 65,314 | 45,390 |

## The runbooks

The walk began from `deploy/cluster.toml`. Each replica had its own address, cluster file, certificates, file system and watermark. `LEDGERLOG_ALLOW_OLD_DISKS` was not set.

| What was followed | Under a checked load | Outcome |
|---|---|---|
| The commands of the README and the tutorial, with a built binary and a shorter `bench` | No | As written. |
| A dead disk, a lost site whose old machine returns, a power cut with and without `resume`, a replica's leaked key, nearly full disks, a rolling restart | Yes: 22,972 writes, and no rule failed | As written. |
| Moving a replica | In the same run | [Step 1 broke the example file](../bugs/operator-example-file-takes-no-table.md). |
| An upgrade from bb8dd17, a rollback, `finalize`, and an old build that starts too late | Yes: 88,224 writes, and only `short-page` failed, while some replicas still ran bb8dd17 | With version 3, [the runbook stopped one version short](../bugs/operator-upgrade-stops-one-version-short.md). |
| Growing, shrinking, using a slot again, a move while stalled, a move to a larger disk, leaked keys of clients and admins, a new authority, reading data that was set aside | No | As written. |
| Three lost disks, also with a directory that bb8dd17 wrote | No | As written. With one old directory left in place, [status blamed the salvaged replica](../bugs/status-blames-the-salvaged-replica.md). |
| Mistakes and interrupts in `init`, `resume`, `salvage`, `verify`, `member` and `set`; a directory restored from a copy | No | Nothing was destroyed. A salvage that was killed at eight moments finished when it was run again. [`verify` ignored Ctrl-C](../bugs/operator-verify-ignores-an-interrupt.md), [a reversed swap said "Done"](../bugs/operator-reversed-swap-says-done.md), and [a size had an exponent](../bugs/status-shows-a-size-with-an-exponent.md). |

The load of four earlier attempts has no verdict. Three never finished their final reads, since they named replicas that had moved or left, and one was spoilt by a mistake in the walk's own script.

**Poor advice, which was [mended later](../bugs/operator-commands-blame-the-wrong-cause.md).** For a replica whose certificate is revoked, `status` says to check the network; only that replica's log names the cause.
An interrupted `status` says that the cluster is not taking writes. An `init` that gives up within about three seconds does not name the replicas that are frozen.

**Not followed:** the runbooks for memory, the id index, packet loss and divergence, and every step that needs systemd, Docker or another user.
