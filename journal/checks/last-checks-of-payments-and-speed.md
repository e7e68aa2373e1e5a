# The last checks after payments and the speed work: no write was lost, and three runs failed

**Status: current.**

## The outside checker

`blackbox/run -every` ran at 6e765311. The machine's load was 120 to 170, and another process filled its memory and was killed meanwhile.

| Flags | Acknowledged writes | Violations |
|---|---|---|
| `-seed 9201` | 298,520 | One `member`, and one `progress` of 5.26 s |
| `-seed 9202 -retain 30s -dated-ids` | 286,454 | None |
| `-seed 9203 -retain 30s -earlier` with 21020fdc | 386,329 | One `late-retry`, and one `status` |

None of the four was traced to its end.

- `progress` and `late-retry` came in the same two seconds of two separate runs, as memory ran out. The retry's outcome was unknown, not wrong.
- `status` said that the cluster was available during 4.7 s without a commit, in the episode `small-packets`.
- `member promote 2 5` exited with 0, and the cluster then had five members, not seven. Both slots were members, and 0 and 4 were standbys. The primary had probably swapped them in first.

The recorder of [an earlier check](check-of-local-answers-and-quorum-reads.md) ran twice at that commit, once through an upgrade, and found nothing.

## Seed 6302

At e437de40 and 84578a01 it failed P5: "a checkpoint is made". Our first account was wrong. It said that replica 0 stayed six entries behind for good, and d33c854b made the simulator retry less.
That changed a fault test and not the system, and it has been undone. The replica's progress shows what happened:

| Seconds after the faults ended | Executed | Committed |
|---|---|---|
| 0 | 70 | 289 |
| 4.1 | 178 | 301 |
| 8.2 | 290 | 313 |
| 10 | 313 | 319 |

Replica 0 had been slow for 6 s, while the others wrote as fast as their disks allowed. With a disk like theirs, it needed 8.2 s for those old writes. That is by design: one slow follower sets no pace, and status shows it as lagging.

The bug was that the replica went on committing changes of settings meanwhile, although it was too far behind to read their outcomes. Each ended as unknown, was sent again, and forced a checkpoint.
Those 29 repeats added over 2 s to the backlog, and the limit is 10 s.

Now a replica that has a backlog reads the settings before it commits a change, and refuses the change as not ready if it cannot. The admin API already made such a read, so an operator could seldom have met this bug.
The fix shifts the seed's timing, so `TestAReplicaThatIsFarBehindCommitsNoChangeOfSettingsInVain` pins the case: seven attempts committed seven changes, and now commit one.

A replica that is seconds behind still reports that it is ready. Its writes are answered by the primary, and its reads fail after 1.2 s. Letting it copy a peer's checkpoint instead was not tried.

## A run of seeds filled 122 GB

No single seed did that. The likely cause was a `sync.Pool` inside the id index, which kept each finished run alive for two collections, in a heap that may grow elevenfold between collections.
With the pool outside the index, and a memory limit, 8,800 seeds ran to their end.
