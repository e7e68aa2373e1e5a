# The list of promises, with verdicts at bb8dd17 and 672e5852

**Status: partly superseded.** Many of these bugs have been fixed since. The promises and their ids are now kept in [`blackbox/promises.toml`](../../blackbox/promises.toml).

This is the list that independent checks test ledgerlog against. It covers *the requirements* that the project was built to,
and `README.md`, `docs/`, `deploy/README.md`, the schema's comments, the Go client's package comment and the command line's help, as they were at commit bb8dd17.
**A promise may be added, but never weakened or removed.** The ids are stable. Numbers are for five members, and a page's name means that page in `docs/`.

Each promise has two verdicts: one from before [the fixes](../bugs/README.md), at bb8dd17, and the latest. A name in backticks is a test, or a rule or an episode of [the outside checker](../../blackbox/README.md).
The latest verdicts rest on [runs at e16a48e6](verdicts-on-the-promises.md) and [at a03a63f2](power-cuts-and-io-errors.md). They were brought up to 672e5852 from the bugs' pages and tests, and not by another run.
[The known issues](../../README.md#known-issues) follow any later fix.

**Of the 106 promises, 56 are still broken, 49 are kept as far as they were tested, and 1 was never tested.**

- **STILL BROKEN** links to the cases that break the promise. One bug that is open or partly fixed is enough, however narrow its case. Most also have a test that is expected to fail.
- **kept** names the checks that tested the promise and found nothing, which is not a proof. No promise can be relied on after [old disks have forked the log](../bugs/protocol-a-quorum-of-old-disks-forks.md).
- **never tested** says what is missing.

**At bb8dd17,** a verdict is **kept**, **BROKEN** (with the names of the bugs that showed it) or **not checked**. The column on how a promise was checked, and the rest of this paragraph, describe that first check.
Of the first 97 promises, 72 were broken, 14 kept and 11 not checked. A promise counts as broken if any bug names it, however narrow the case, and even if the outside checker found nothing.
The outside checker made 80 runs with 71 seeds: 3,084,306 acknowledged writes, 1,967,222 reads, and 7,694 faults in 1,725 episodes. It was still being extended meanwhile, so the early runs lack some episodes.
In two runs, the episode `older-images` forked the log and lost acknowledged writes; where the table says that a rule found nothing, it leaves out what followed those forks.
Apart from them, it found no lost write, no payment made twice, no wrong or stale balance, and no refused write that committed. Its ledgers were small, its load was some hundreds of writes a second, and the machine was busy.
A "kept" of that check covers only what the column before it says. A second reading of the same sources [added more promises](#added-by-a-second-reading).

## B. The requirements

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| B1 | A write that a client was told had committed survives any mix of crashes, pauses, partitions and wipes, while at most two of five replicas are faulty at once. **The docs promise less: L7, L8, L9, L10.** | requirements, promise 1 | P1 | `lost-write`, on 3,084,306 receipts. It fails in `older-images`, and nowhere else. | **BROKEN**: protocol-blank-stand-in-loses-write, protocol-former-members-restart-old-cluster, protocol-one-snapshot-forks-after-a-swap, protocol-replaced-machines-restart-old-log, protocol-snapshots-from-before-growth-fork | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md), [a second cluster displaces the real one](../bugs/storage-second-cluster-outranks-the-real-one.md) |
| B2 | All clients see one total order. **The docs promise less: L7.** | requirements, promise 2 | P2, P2-linear | `logs-differ`, `real-time` and `porcupine`. They fail in `older-images`, and nowhere else. | **BROKEN**: protocol-blank-stand-in-loses-write, protocol-flipped-bit-gives-wrong-receipt, protocol-former-members-restart-old-cluster, protocol-one-snapshot-forks-after-a-swap, protocol-replaced-machines-restart-old-log, protocol-snapshots-from-before-growth-fork | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md), [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) |
| B3 | A read reflects every write that was acknowledged before the read began. **The docs promise less: L7, L11.** | requirements, promise 2 | P2-reads | `stale-read` and `porcupine`, on 1,967,222 balances and look-ups. They fail in `older-images`, and nowhere else. | **BROKEN**: client-busy-replica-says-log-is-empty, client-readlog-lacks-acknowledged-write, protocol-flipped-bit-gives-wrong-receipt, protocol-former-members-restart-old-cluster, protocol-one-snapshot-forks-after-a-swap, protocol-replaced-machines-restart-old-log, protocol-snapshots-from-before-growth-fork, storage-index-flip-hides-payment, storage-returning-replica-pays-twice | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md), [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) |
| B4 | A rebuilt replica never votes or acknowledges a write until its recovery has finished, and no quorum counts it. | requirements, promise 3, and "Failures" | P3 | `no-quorum`, in 73 episodes of `amnesia` and `amnesia-in-blackout`. It found nothing. | **BROKEN**: default-wiped-running-replica-keeps-voting, protocol-blank-stand-in-loses-write | kept: `no-quorum`, `emptied` |
| B5 | When too few sound replicas are reachable, writes are refused or delayed, and never accepted unsafely. | requirements, promise 4 | P4 | `no-quorum`, in 287 spells without a quorum. It found nothing. | **BROKEN**: operator-init-founds-over-history | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [`init` beside survivors that it cannot see](../bugs/operator-init-founds-over-history.md) |
| B6 | Once enough replicas are healthy again, writes resume without operator action. **The docs promise less: L1, L2, L3, L4, L5, L6.** | requirements, promise 5 | P5 | `liveness` after every episode, and `progress`, which fails in `lonely-primary`. | **BROKEN**: client-sticks-behind-a-load-balancer, default-needless-roll-call-stalls-four, default-new-primary-restarts-vacate, known-election-polls-flood-a-thin-link, known-half-vacated-seat-stalls-three-voters, known-hung-watermark-blocks-cold-start, known-one-broken-link-blocks-cold-start, known-standby-blocks-cold-start, operator-demote-leaves-lagging-quorum, operator-interrupt-disables-salvage-checks, ports-small-calls-deadlock-http2-window, ports-stalled-upload-is-called-invalid, protocol-one-faulty-primary-stalls-for-ever, stall-go-clients-turn-overload-into-a-dial-storm, stall-last-spare-falls-behind-without-bound, stall-replica-refuses-clients-for-ever-after-a-surge | **STILL BROKEN**: [a half-vacated seat](../bugs/known-half-vacated-seat-stalls-three-voters.md), [a very thin link](../bugs/known-election-polls-flood-a-thin-link.md), [a bare quorum's thin primary](../bugs/stall-grey-primary-of-a-bare-quorum-stays.md), [three silent machines](../bugs/protocol-silent-standbys-block-a-short-cold-start.md), [upgraded disks look replaced](../bugs/protocol-upgraded-disks-look-replaced.md), [a torn list of older eras](../bugs/storage-torn-write-loses-starts-of-eras.md), [a second cluster halts the real one](../bugs/stall-second-cluster-halts-the-real-one.md), [a failure soon after a long pause](../bugs/stall-follower-of-three-lags-after-a-pause.md), [a follower that barely executes](../bugs/stall-answers-wait-for-a-follower-that-never-catches-up.md), [stock clients that fill a link with resends](../bugs/stall-stock-clients-fill-their-link-with-resends.md), [a restart on slow memory](../bugs/promise-restart-outlasts-p5-on-slow-memory.md), [a machine runs again after its copy has replaced it](../bugs/stall-false-proof-of-a-fork.md), [disks from a restore drill](../bugs/stall-stale-cold-start-condemns-a-sound-replica.md), [large batches after a stall of answers](../bugs/stall-breaker-outlasts-its-cause.md) |
| B7 | Once enough replicas are healthy again, rebuilds resume and end without operator action. **The docs promise less: L4.** | requirements, promise 5 | P5-rebuild | `liveness` after every episode, and `rebuild` 81 times. They found nothing. | **BROKEN**: known-distant-replica-never-regains-its-vote, known-full-replica-never-votes-again, known-restarted-replica-never-votes-under-overload, ports-revoked-admin-stalls-rebuild, protocol-distant-replica-repairs-for-ever, protocol-failed-candidate-blocks-recovery, stall-hung-donor-blocks-a-rebuild, storage-returning-replica-never-recovers | **STILL BROKEN**: [a disk that is enlarged by barely enough](../bugs/known-full-replica-never-votes-again.md), [history expires before it is copied](../bugs/stall-segments-expire-before-they-are-copied.md), [stock clients that fill a link with resends](../bugs/stall-stock-clients-fill-their-link-with-resends.md) |
| B8 | An operator can format a node and put it back, with the usual command. | requirements, paragraph 2; README | P5-rebuild | 348 wipes, each followed by the usual command and by `liveness`. | kept | kept: `forget`, `liveness` |
| B9 | A restarting or rebuilt replica does not trust its disk: it first hears from a quorum that includes the leader. **The docs promise less: L12.** | requirements, paragraph 3 | P3 | From outside only: `no-quorum` in `amnesia`, and `stale-read` after 707 old images. It does not see whom a replica hears. | not checked | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md). A roll call still needs no leader (L12) |
| B10 | A rebuild ends although the log grows and the checkpoints that it began from are compacted away. | requirements, "Failures"; rebuild.md | **missing** | `rebuild`, in 42 episodes of `slow-rebuild`, with tens of megabytes. It found nothing. | **BROKEN**: protocol-distant-replica-repairs-for-ever, stall-hung-donor-blocks-a-rebuild | **STILL BROKEN**: [history expires before it is copied](../bugs/stall-segments-expire-before-they-are-copied.md) |
| B11 | Rebuild traffic is throttled and spread over followers, so that it does not double commit latency. **The docs promise less: L13.** | requirements, "Failures"; rebuild.md | speed (elsewhere) |  | not checked | fixed: [the primary's neighbour is rebuilt](../bugs/promise-neighbours-rebuild-adds-a-round-trip.md) |
| B12 | Five replicas in three sites take 120,000 transfers a second from 40,000 sessions, and hold 2 TB each (20 GB in tests). **The docs promise less: L13.** | requirements, paragraph 2 | **missing** |  | not checked | never tested at 2 TB. With less history [the rate was met](../../docs/performance.md), but with [a connection for each session](../earlier-measurements.md#forty-thousand-connections) the latency targets were missed |
| B13 | A node that comes back with an old or empty disk catches up before it votes or answers. **The docs promise less: L8.** | requirements | P3 | `stale-read`, `replay` and `no-quorum`, with clients at every replica, after 348 wipes and 707 old images. `stale-read` and `replay` fail in `older-images`. | **BROKEN**: default-wiped-running-replica-keeps-voting, protocol-former-members-restart-old-cluster, protocol-snapshots-from-before-growth-fork | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md) |

## W. Writes and their answers

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| W1 | A receipt is final: the operation keeps that position, time and outcome for good. | guarantees, "What a client is told" | P1 | `lost-write`, on every receipt and every repeat of one. It fails in `older-images`, and nowhere else. | **BROKEN**: client-late-single-call-pays-twice, protocol-flipped-bit-gives-wrong-receipt, storage-returning-replica-pays-twice | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [a second cluster displaces the real one](../bugs/storage-second-cluster-outranks-the-real-one.md), [a proxy holds a write past the window](../bugs/client-late-single-call-pays-twice.md), [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md), [retention is lengthened and then shortened](../bugs/client-lengthened-window-pays-twice.md) |
| W2 | A retained id runs once; a retry gets the first receipt, marked as a duplicate, from any process through any replica. | guarantees, P2; storage, "Exactly once" | once | `id-twice`, with retries at other replicas and at two at once. It found nothing. | **BROKEN**: client-full-batch-of-old-retries-is-always-refused, client-late-single-call-pays-twice, client-memo-bytes-replaced, client-retry-inside-window-pays-twice, client-slow-retry-is-resent-for-ever, client-zero-id-pays-twice, storage-install-keeps-wrong-index, storage-returning-replica-pays-twice | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [a proxy holds a write past the window](../bugs/client-late-single-call-pays-twice.md), [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md), [retention is lengthened and then shortened](../bugs/client-lengthened-window-pays-twice.md) |
| W3 | A retained id with another body gets an id conflict, moves no money and takes no position. | api, "Receipts" | outcomes | `id-twice` and `phantom`, in single calls and in batches. They found nothing. | **BROKEN**: client-memo-bytes-replaced | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md) |
| W4 | An attempt that fails with any reason but `OUTCOME_UNKNOWN` has committed nothing, and never will, including one refused for its deadline. | guarantees; api, "Errors", "Overload" | refused | `refused`, on 584,024 attempts at writes that were only ever refused: `NOT_READY`, `OVERLOADED` (with deadlines from 1 ms), `NO_SPACE` and exit code 1. | kept | kept: `refused` |
| W5 | A batch commits in the order given, with one receipt for each operation. | guarantees; ledger.proto | batch | `batch`, on 457,123 batches by `Submit` and the stream. It failed only after the log had forked in `older-images`. | kept | kept: `batch` |
| W6 | An invalid request commits nothing, even if only one operation of a batch is invalid. | api, "Errors" | invalid | `spoilt` and `phantom`, with one amount of zero in a batch. They found nothing. | **BROKEN**: client-undecodable-request-looks-unknown, client-zero-id-pays-twice, ports-truncated-body-commits | kept: `spoilt`, `phantom` |
| W7 | Outcomes follow the documented rules, no account passes its overdraft, and each currency sums to zero. | api, "Receipts"; tutorial | outcomes, limit | `replay` and `porcupine`, with one currency: applied, insufficient funds and unknown accounts. Overflow and the other outcomes were not tried. | kept | kept: `replay`, `porcupine`, and the model in `internal/execution/statemachine`. Also [tested from outside](power-cuts-and-io-errors.md): every outcome |
| W8 | Positions start at 1 and have no gaps. | api, "Values" | tail | `gap`, on two tails and every final log, from the position of the run's first write. | kept | kept: `gap` |
| W9 | By default nothing expires; with a limit, at least that much history is kept, and neither an outage nor a clock shortens it. | guarantees, "The duplicate window"; storage, "Retention" | retention, clocks | `retention`, with no limit and with `retain_age` of 30 s, through outages. It found nothing. Clocks and `retain_size` were not tried. | **BROKEN**: operator-capitalised-key-skips-unit-check | kept: `retention`, and the simulator's scripts with wrong clocks. Also [tested from outside](power-cuts-and-io-errors.md): `retain_size`, and `retain_age` while all clocks jumped |
| W10 | A request with a horizon runs only while all history from that position on is retained, however late it arrives. | guarantees; stream.proto | late-copy | Only by the reproductions named. | **BROKEN**: client-retry-inside-window-pays-twice | **STILL BROKEN**: [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md). That takes the same wrong hash twice. `late-copy` found nothing, and a write that names no horizon is under B15 |
| W11 | Accounts and balances never expire; opening an account again after its id has expired gives `ACCOUNT_EXISTS`. | guarantees; api | outcomes | `replay` of every balance after history had expired. Opening an account again was not tried. | kept | kept: `replay`. Also [tested from outside](power-cuts-and-io-errors.md): every outcome |
| W12 | A receipt's time never goes back, and is right to within 0.1 s plus the network's delay while at most two clocks are wrong. | guarantees, "Clocks" | dates, clocks | `time`: it never went back, and was never 0.1 s ahead. Every clock was right, so most of this promise was not tested. | not checked | kept: `time`, and the simulator's scripts with wrong clocks. Also [tested from outside](power-cuts-and-io-errors.md): 47 episodes of wrong clocks |
| W13 | No disagreement between clocks stops a commit, and P1 to P4 rest on no clock or timeout. | README; guarantees | clocks | Only by the reproductions named. | **BROKEN**: client-clock-step-breaks-deadlines | kept: the simulator's scripts, and the tests of `internal/consensus/clock` and `client`. Also [tested from outside](power-cuts-and-io-errors.md): 47 episodes of wrong clocks |
| W14 | The Go client's `ErrRefused` means that no attempt of that call has committed or ever will, and a call takes effect at most once. | client package; guarantees | refused, late-copy | `refused`, on 11,888 runs of `ledgerlog transfer` that exited with 1, and `id-twice`. Calls that outlast the window were not tried. | kept | **STILL BROKEN**: [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md). That takes the same wrong hash twice. `refused` and `late-copy` found nothing |
| W15 | The Go client fails over by itself, in the times that api.md lists, and follows changes of address. | api, "How the Go client fails over"; membership | speed (elsewhere) | Only by the reproductions named. | **BROKEN**: client-denied-tail-hangs-after-a-removal, client-idle-client-does-not-fail-over, client-one-hung-read-stops-every-tail, client-slow-link-livelock, client-slow-retry-is-resent-for-ever, client-sticks-behind-a-load-balancer, client-tail-ignores-new-addresses, known-clients-hammer-a-dead-replica | **STILL BROKEN**: [a failover during an overload is slower](audit-of-the-promises.md#narrower-promises-that-have-no-marked-test). [A write that waits through a restart can be refused](../bugs/client-write-through-a-restart-is-stale.md). `failover` and `slow-link` found nothing |
| W16 | The command line exits with 0 only if it succeeded, 1 only if it committed nothing, 2 if declined, 3 if unknown and 4 if removed. | api, "The command line"; `--help` | exit-codes (only `transfer`) | `exit-code`, `refused`, `member` and `removal` found nothing. | **BROKEN**: client-tail-command-never-ends, client-unknown-exit-without-id, client-zero-id-pays-twice, operator-admin-calls-ignore-log-id, operator-exit-1-after-the-change, operator-finalize-succeeds-without-finalising, operator-removed-replica-never-exits, ports-largest-retention-breaks-status | **STILL BROKEN**: [a crash of a container's first process](../bugs/client-crashed-command-looks-declined.md) gives 2. `exit-code`, `member`, `removal` and `finalize` found nothing |
| W17 | An acknowledged write survives any *number* of crashes, pauses and partitions while at most two disks have forgotten, and any number of disks may be lost one after another. | README, promise 1; guarantees, P1 | P1 | `lost-write`, through 7,694 faults. It fails in `older-images`, and nowhere else. | **BROKEN**: protocol-blank-stand-in-loses-write, protocol-snapshots-from-before-growth-fork | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md), [a second cluster displaces the real one](../bugs/storage-second-cluster-outranks-the-real-one.md) |

## R. Reads

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| R1 | A balance or a look-up is that of the position that it names, at any ready replica, standbys included. | ledger.proto; membership, "Standbys" | P2-reads | `replay`, at members and standbys. It found nothing. | **BROKEN**: storage-index-flip-hides-payment, storage-install-keeps-wrong-index, storage-returning-replica-pays-twice | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) |
| R2 | A tail has no gaps, shows only committed records, and can be resumed at any replica. | guarantees; api | tail | `gap` and `logs-differ`, on tails that move every 3 s. They found nothing. | **BROKEN**: client-busy-replica-says-log-is-empty, client-one-hung-read-stops-every-tail, client-salvage-overstates-shared-position, client-tail-ignores-new-addresses | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) |
| R3 | A tail is usually 0.1 to 0.3 s behind, and reaches every acknowledged write while two replicas execute. | guarantees; api | **missing** | `gap`: each tail reached the last receipt. Its delay was not measured. | **BROKEN**: client-one-hung-read-stops-every-tail, client-slow-link-livelock | kept: `gap`. The [median delay](power-cuts-and-io-errors.md) was 64 to 83 ms |
| R4 | A read of an expired position fails with `EXPIRED` and names the first position that is retained. | api, "Errors" | retention | `retention`: 240 final logs were read from the position that `EXPIRED` named. It found nothing. | **BROKEN**: client-tail-command-never-ends | kept: `retention` |
| R5 | A request that names another log's id fails with `WRONG_LOG`. | api, "Readers and the log's id" | **missing** | `spoilt`, on writes in the stream. It found nothing. | **BROKEN**: client-salvage-overstates-shared-position, client-tail-leaves-log-id-empty, operator-admin-calls-ignore-log-id | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md). `spoilt` and `wrong-log` found nothing |
| R6 | gRPC, gRPC-Web, JSON and the batch stream work with stock clients, and any ready replica accepts any call. | api | **missing** | Every run uses grpc-go, JSON and both forms of the stream at every replica, and found nothing. gRPC-Web was not tried. | **BROKEN**: client-typescript-example-never-exits, client-undecodable-request-looks-unknown, operator-one-bad-certificate-blocks-admin-calls, ports-resumption-locks-out-renewed-holder, ports-small-calls-deadlock-http2-window, ports-stalled-upload-is-called-invalid, stall-replica-refuses-clients-for-ever-after-a-surge | **STILL BROKEN**: [a distant client and a tiny `retain_size`](../bugs/client-distant-client-is-always-stale.md). Each form of the API works, [gRPC-Web included](power-cuts-and-io-errors.md) |

## A. Availability and flow control

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| A1 | Three voters that can reach each other keep the cluster running, and a restarted replica gets its vote back from them. | guarantees, "What enough replicas means" | P5 | `progress`, 1,043 times. It fails in `lonely-primary`. | **BROKEN**: default-needless-roll-call-stalls-four, known-election-polls-flood-a-thin-link, known-half-vacated-seat-stalls-three-voters, protocol-failed-candidate-blocks-recovery, protocol-one-faulty-primary-stalls-for-ever, stall-hung-donor-blocks-a-rebuild, stall-last-spare-falls-behind-without-bound | **STILL BROKEN**: [a half-vacated seat](../bugs/known-half-vacated-seat-stalls-three-voters.md), [a very thin link](../bugs/known-election-polls-flood-a-thin-link.md), [a bare quorum's thin primary](../bugs/stall-grey-primary-of-a-bare-quorum-stays.md), [a second cluster halts the real one](../bugs/stall-second-cluster-halts-the-real-one.md), [a failure soon after a long pause](../bugs/stall-follower-of-three-lags-after-a-pause.md), [a machine runs again after its copy has replaced it](../bugs/stall-false-proof-of-a-fork.md) |
| A2 | After three or more were down at once, the cluster restarts by itself once every replica that had a seat is back, though two be blank. | guarantees; runbooks, "The power was cut" | P5 | `liveness`, in 131 episodes of `power-cut`, `blackout` and `amnesia-in-blackout`. It found nothing there. | **BROKEN**: known-hung-watermark-blocks-cold-start, known-one-broken-link-blocks-cold-start, known-standby-blocks-cold-start | **STILL BROKEN**: [three silent machines](../bugs/protocol-silent-standbys-block-a-short-cold-start.md), [upgraded disks look replaced](../bugs/protocol-upgraded-disks-look-replaced.md), [a torn list of older eras](../bugs/storage-torn-write-loses-starts-of-eras.md), [a second cluster halts the real one](../bugs/stall-second-cluster-halts-the-real-one.md), [a restart on slow memory](../bugs/promise-restart-outlasts-p5-on-slow-memory.md), [disks from a restore drill](../bugs/stall-stale-cold-start-condemns-a-sound-replica.md) |
| A3 | A replica that was silent for `vacate` while the cluster ran is not awaited in a cold start. | guarantees | **missing** | Only by the reproductions named. | **BROKEN**: default-new-primary-restarts-vacate | **STILL BROKEN**: [three silent machines](../bugs/protocol-silent-standbys-block-a-short-cold-start.md). The seat can also [last a tenth longer](audit-of-the-promises.md#narrower-promises-that-have-no-marked-test) |
| A4 | If some quorum of sound, connected replicas could carry the load, one does within 5 s, even if the primary is slow or its links are thin. **The docs promise less: L14.** | flow-control, property 1; guarantees | progress | `progress` and `served`. `served` fails in `thin-to-two`. | **BROKEN**: known-election-polls-flood-a-thin-link, known-grey-primary-replaced-late, known-recovered-quorum-found-late, known-reordered-forwards-are-dropped, known-thin-inbound-replica-keeps-taking-writes, ports-revoking-many-connections-deposes-primary, promise-thin-primary-is-never-replaced, stall-dead-standbys-depose-every-primary, stall-last-spare-falls-behind-without-bound | **STILL BROKEN**: [a very thin link](../bugs/known-election-polls-flood-a-thin-link.md), [a link that nearly suffices](../bugs/stall-nearly-sufficient-link-is-noticed-late.md), [heavy jitter](../bugs/stall-jitter-fails-every-pilot.md), [a stuttering primary](../bugs/stall-stuttering-primary-is-replaced-late.md), [very slow spares](../bugs/known-slow-spares-swing-and-stop-counting.md), [a follower that barely executes](../bugs/stall-answers-wait-for-a-follower-that-never-catches-up.md), [a distant client and a tiny `retain_size`](../bugs/client-distant-client-is-always-stale.md), [large batches after a stall of answers](../bugs/stall-breaker-outlasts-its-cause.md) |
| A5 | At ten times capacity goodput stays above 80%, and within 5 s after a surge or a fault all that is offered is served, even if clients resend at once. **The docs promise less: L14.** | flow-control, property 3 | no-collapse (elsewhere), overload | `served`, after 47 floods. It found nothing. Goodput was not measured. | **BROKEN**: known-status-overstates-spares-on-thin-links, stall-go-clients-turn-overload-into-a-dial-storm, stall-replica-refuses-clients-for-ever-after-a-surge, stall-trials-starve-modest-certificates | **STILL BROKEN**: [stock clients that fill a link with resends](../bugs/stall-stock-clients-fill-their-link-with-resends.md), [very slow spares](../bugs/known-slow-spares-swing-and-stop-counting.md), [a failure soon after a long pause](../bugs/stall-follower-of-three-lags-after-a-pause.md), [large batches after a stall of answers](../bugs/stall-breaker-outlasts-its-cause.md) |
| A6 | A replica that could keep up as a voter regains its vote, at any distance and load. | flow-control, property 4 | P5-rebuild | Only by the reproductions named. | **BROKEN**: known-distant-replica-never-regains-its-vote, known-restarted-replica-never-votes-under-overload, protocol-distant-replica-repairs-for-ever | **STILL BROKEN**: [history expires before it is copied](../bugs/stall-segments-expire-before-they-are-copied.md), [a disk that is enlarged by barely enough](../bugs/known-full-replica-never-votes-again.md) |
| A7 | Certificates share capacity max-min fairly: one that asks for less than an equal share is not refused. **The docs promise less: L14.** | flow-control, property 5; api, "Overload" | fairness (elsewhere) | Only by the reproductions named. | **BROKEN**: client-short-deadline-fails-other-callers, known-flood-refuses-modest-writes-at-first, stall-trials-starve-modest-certificates | **STILL BROKEN**: [a certificate's own old retries](../bugs/client-old-retries-crowd-out-some-new-transfers.md) |
| A8 | Under overload a response takes about 0.3 to 0.5 s, and no replica holds a write for more than 2 s. | api, "Overload" | overload | Only by the reproductions named. | **BROKEN**: client-full-batch-of-old-retries-is-always-refused | **STILL BROKEN**: [a follower that barely executes](../bugs/stall-answers-wait-for-a-follower-that-never-catches-up.md) |
| A9 | With two, two and one replicas in three sites, the cluster survives the loss of any site. | guarantees | **missing** | Only by the reproductions named. | **BROKEN**: protocol-one-faulty-primary-stalls-for-ever, stall-spare-ignores-links-between-followers | **STILL BROKEN**: [a half-vacated seat](../bugs/known-half-vacated-seat-stalls-three-voters.md), [a failure soon after a long pause](../bugs/stall-follower-of-three-lags-after-a-pause.md) |
| A10 | On SIGTERM a replica sends its clients away, hands over if it is primary, and exits within 25 s. | runbooks, "Routine work" | **missing** | `sigterm`, 96 times in a healthy cluster. It checks the exit and its code, and not the handover. | kept | kept: `sigterm`, and `TestARollingRestartLosesNoRequest` |
| A11 | The `[protocol]` settings other than `cold_start_wait` never affect safety, and `election` changes only how long a failover takes. | configuration; flow-control, property 6 | **missing** | Only by the reproductions named. | **BROKEN**: protocol-short-vacate-swaps-for-ever | kept: two values of `vacate`, and `TestAClusterWorksWithTheSmallestAcceptedSettings` |
| A12 | A second process on a slot is told so and exits, and costs at most one of the two faults. | runbooks, "A site is lost"; protocol | **missing** | 43 episodes of `twin` lost nothing, and writes went on. The checker ends the twin itself, so its exit was not tested. | not checked | kept: `twin`, and `TestSecondProcessOnASlotGivesUp`. Also [tested from outside](power-cuts-and-io-errors.md): one script |
| A13 | No input, fault or command makes a replica panic or stick, and starting it again is always safe. | runbooks; monitoring | (makes a run inconclusive) | `crash`, in every run. It found no panic and no unexplained exit. | **BROKEN**: client-slow-link-livelock, client-tail-command-never-ends, known-hung-watermark-blocks-cold-start, ports-cancelled-refusal-panics, ports-grpc-web-trailers-escape-quota, ports-small-calls-deadlock-http2-window, ports-strangers-leak-memory-for-five-minutes, storage-tiny-index-memory-stalls | **STILL BROKEN**: [a disk that is enlarged by barely enough](../bugs/known-full-replica-never-votes-again.md), [history expires before it is copied](../bugs/stall-segments-expire-before-they-are-copied.md), [a second cluster halts the real one](../bugs/stall-second-cluster-halts-the-real-one.md), [a machine runs again after its copy has replaced it](../bugs/stall-false-proof-of-a-fork.md), [disks from a restore drill](../bugs/stall-stale-cold-start-condemns-a-sound-replica.md). Those stick. `crash` found no panic |
| A14 | By default the primary slows writes so that one voter beyond the quorum does not lag, and one failure is brief even after a long overload. | guarantees, "Followers that lag" | spares | Only by the reproductions named. | **BROKEN**: known-slow-spares-swing-and-stop-counting | **STILL BROKEN**: [very slow spares](../bugs/known-slow-spares-swing-and-stop-counting.md), [a failure soon after a long pause](../bugs/stall-follower-of-three-lags-after-a-pause.md). [A very thin spare is not awaited](audit-of-the-promises.md#narrower-promises-that-have-no-marked-test) |

## S. Status and monitoring

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| S1 | If status says "available", writes commit; it says "stalled" once writes have waited for 2 s, and then exits with 1. **The docs promise less: L14.** | flow-control, property 2; monitoring | available | `status`, on 20,424 reports. One report said "available" in the first 0.1 s after a restart on nearly full disks; none lied for longer. | **BROKEN**: ports-largest-retention-breaks-status | **STILL BROKEN**: [stock clients that fill a link with resends](../bugs/stall-stock-clients-fill-their-link-with-resends.md). [The promise check](whole-promise-check.md) saw that once. `status` found nothing, but the docs also admit failures on very thin links (L14) |
| S2 | If status says that k more may fail, failing any k stops writes for under 5 s. **The docs promise less: L14.** | guarantees, "Followers that lag" | spares | `spares`, 165 times with S3. It fails in `spares-cut`, and failed once in `spares-thin`. | **BROKEN**: default-wiped-running-replica-keeps-voting, known-election-polls-flood-a-thin-link, known-status-overstates-spares-on-thin-links, operator-older-build-is-called-safe-to-stop, stall-lag-is-underestimated-when-load-falls, stall-spare-counts-a-voter-that-cannot-acknowledge, stall-spare-ignores-links-between-followers | **STILL BROKEN**: [shapers that pass bursts](../bugs/known-status-overstates-spares-on-thin-links.md), [links that drop large frames](../bugs/stall-spare-ignores-links-between-followers.md), [a follower that barely executes](../bugs/stall-answers-wait-for-a-follower-that-never-catches-up.md) |
| S3 | `status --safe-to-stop N` succeeds only if stopping N leaves a quorum and one more that keep up. | upgrades, "The commands" | **missing** | `spares`, in 48 episodes of `maintenance`. It found nothing there. | **BROKEN**: operator-older-build-is-called-safe-to-stop, stall-lag-is-underestimated-when-load-falls, stall-spare-counts-a-voter-that-cannot-acknowledge, stall-spare-ignores-links-between-followers | **STILL BROKEN**: [shapers that pass bursts](../bugs/known-status-overstates-spares-on-thin-links.md), [links that drop large frames](../bugs/stall-spare-ignores-links-between-followers.md), [a follower that barely executes](../bugs/stall-answers-wait-for-a-follower-that-never-catches-up.md) |
| S4 | Status needs no quorum, names the replicas that a stalled cluster awaits, and its advice ends the stall. | monitoring; runbooks | **missing** | Only by the reproductions named. | **BROKEN**: known-one-broken-link-blocks-cold-start, known-standby-blocks-cold-start, operator-standby-disk-misleads-advice, operator-two-paused-replicas-block-admin-calls, ports-largest-retention-breaks-status, protocol-resume-awaits-an-outsider, storage-returning-replica-never-recovers | kept: `status`, and the scripts of the simulator and of the command |
| S5 | `/readyz` is 200 only at a replica that serves clients, and `/livez` only while its loop runs. | monitoring | **missing** | `readyz`, 322 times without a quorum. It found nothing. `/livez` was not tried. | **BROKEN**: known-thin-inbound-replica-keeps-taking-writes, stall-dead-standbys-depose-every-primary | kept: `readyz`, and `TestAStuckLoopIsNeitherLiveNorReadyAndCanBeStopped`. Also [tested from outside](power-cuts-and-io-errors.md): one script |
| S6 | Each documented metric exists and means what the page says, and each alert can fire. | monitoring; deploy/README | **missing** |  | not checked | kept: `TestMetricsCountCommitsAndBackEveryAlert`, and `deploy/alerts_test.yml`. Few metrics are compared with the truth. Also [tested from outside](power-cuts-and-io-errors.md): the metrics' names |

## C. Cold starts, watermarks and salvage

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| C1 | With three disks blank, or old and exposed by their watermarks, the cluster stalls, and resumes by itself if the right disks come back. | guarantees, "When more than two disks forget" | beyond-f (elsewhere; blank only) | Only by the reproductions named. | **BROKEN**: operator-init-founds-over-history, protocol-replaced-machines-restart-old-log | **STILL BROKEN**: [`init` beside survivors that it cannot see](../bugs/operator-init-founds-over-history.md) |
| C2 | Two old images without watermarks lose nothing, also in a cold start. | README, promise 1 | P1 | `lost-write` and `no-quorum`, in `power-cut`, `amnesia-in-blackout` and `old-images` without watermarks. | kept | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md) |
| C3 | A watermark exposes an old image as `gone back`, except in exactly the three listed cases, and never makes a disk less safe. | guarantees, "Old images and the watermark" | **missing** | `watermark`, 25 times. It found nothing. | **BROKEN**: known-hung-watermark-blocks-cold-start, protocol-replaced-machines-restart-old-log | kept: `watermark` |
| C4 | With `cold_start_wait`, three vouched disks that had seats resume after the wait and not before, and lose nothing unless a watermark is fooled. | guarantees, "A cold start without every machine" | **missing** | `no-quorum` and `liveness`, in `cold-start` and `amnesia-in-blackout`. They found nothing. | **BROKEN**: protocol-blank-stand-in-loses-write | **STILL BROKEN**: [three silent machines](../bugs/protocol-silent-standbys-block-a-short-cold-start.md) |
| C5 | `resume` changes nothing without a token; with one it restarts the cluster from three disks with history, once, and loses nothing unless one has forgotten. | runbooks; admin.proto | **missing** | `resume` and `no-quorum`, in 20 cold starts. They found nothing. | **BROKEN**: operator-two-paused-replicas-block-admin-calls, protocol-one-faulty-primary-stalls-for-ever, protocol-resume-awaits-an-outsider | **STILL BROKEN**: [upgraded disks look replaced](../bugs/protocol-upgraded-disks-look-replaced.md). `resume` found nothing |
| C6 | Replicas that a cold start went without may return at any time, with or without their data. | runbooks, "The power was cut" | **missing** | `liveness`, after `cold-start`. It found nothing. | **BROKEN**: protocol-blank-stand-in-loses-write, storage-returning-replica-never-recovers, storage-returning-replica-pays-twice | **STILL BROKEN**: [a second cluster displaces the real one](../bugs/storage-second-cluster-outranks-the-real-one.md), [a second cluster halts the real one](../bugs/stall-second-cluster-halts-the-real-one.md), [a torn list of older eras](../bugs/storage-torn-write-loses-starts-of-eras.md), [a newer disk returns after every machine was restored](../bugs/stall-lost-branch-without-an-era-lingers.md) |
| C7 | An empty directory never founds a cluster, and `init` is safe to repeat: a cluster with history refuses it. | protocol, "Founding"; admin.proto | **missing** | Only by the reproductions named. | **BROKEN**: operator-init-founds-over-history | **STILL BROKEN**: [`init` beside survivors that it cannot see](../bugs/operator-init-founds-over-history.md) |
| C8 | `salvage` changes nothing without its flag, refuses when it is needless or a running replica holds more, and keeps all that the disk held, under a new log id. | runbooks, "Three disks are gone" | **missing** | Only by the reproductions named. | **BROKEN**: client-salvage-overstates-shared-position, operator-interrupt-disables-salvage-checks, operator-salvage-accepts-missing-log, operator-salvage-overlooks-added-replica, operator-salvage-takes-denial-for-silence, operator-standby-disk-misleads-advice, storage-verify-passes-corrupt-table | kept: `salvage`. Also [tested from outside](power-cuts-and-io-errors.md): 37 salvages that were killed and run again. Bugs with [a missing log file](../bugs/operator-salvage-misses-an-older-log-file.md), [a zeroed one](../bugs/operator-salvage-accepts-a-zeroed-log-file.md) and [a second salvage](../bugs/operator-second-salvage-keeps-the-id.md) were found, and fixed |
| C9 | A directory of another log, cluster or slot is refused and left unchanged. | runbooks; protocol | **missing** | Only by the reproductions named. | **BROKEN**: operator-wrong-directory-is-changed | **STILL BROKEN**: [the peers answer late](../bugs/operator-wrong-directory-is-changed.md) |

## M. Standbys and membership

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| M1 | P1 to P5 hold through every change of membership, and writes go on throughout. | guarantees, "Membership"; membership | membership | Every rule, in 298 episodes that change the membership under faults. They found nothing, but `older-images` loses writes after a growth. | **BROKEN**: operator-demote-leaves-lagging-quorum, protocol-blank-stand-in-loses-write, protocol-former-members-restart-old-cluster, protocol-new-primary-promotes-lagging-standby, protocol-one-snapshot-forks-after-a-swap, protocol-snapshots-from-before-growth-fork | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md), [three silent machines](../bugs/protocol-silent-standbys-block-a-short-cold-start.md), [a machine runs again after its copy has replaced it](../bugs/stall-false-proof-of-a-fork.md) |
| M2 | A standby holds everything, serves reads and tails, and forwards writes. | membership, "Standbys" | standby | Clients read, tail and write at every standby, and `logs-differ` reads each one's final log. | kept | kept: `replay` and `logs-differ` at standbys |
| M3 | A standby never counts toward a commit, an election, a read or a restart; its crash never counts as a fault; and writes never slow for it. | membership; guarantees | **missing** | `no-quorum`, with up to two standbys on the minority's side, and `progress` with them dead. They found nothing. | **BROKEN**: known-standby-blocks-cold-start, operator-standby-disk-misleads-advice, protocol-former-members-restart-old-cluster, stall-dead-standbys-depose-every-primary | **STILL BROKEN**: [three silent machines](../bugs/protocol-silent-standbys-block-a-short-cold-start.md), [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md) |
| M4 | The primary swaps a ready standby for a member that comes back blank, within about an election timeout, or that is silent for `vacate`; a shorter restart causes no swap. | membership, "Standbys"; README | standby | `swap`, 299 times. It allows 5 s, and not one election timeout. | **BROKEN**: protocol-new-primary-promotes-lagging-standby, protocol-short-vacate-swaps-for-ever | kept: `swap`, which allows 5 s |
| M5 | After a swap any two members may crash, and writes go on. | membership, "Standbys" | standby | `progress`, in 43 episodes of `takeover`. It found nothing. | **BROKEN**: protocol-former-members-restart-old-cluster, protocol-one-snapshot-forks-after-a-swap | kept: `takeover` |
| M6 | No automatic swap, and no command without its override, gives a site a majority that it did not have. | membership | membership | `site-majority`, on every membership that was read, and `unsafe-change`. | kept | kept: `site-majority` |
| M7 | The cluster refuses a change that would stall it, the promotion of a standby that is down or behind, growth without watermarks, and a removal while a replica that stays is down. | membership, "The commands" | membership | `unsafe-change`, 53 times, for a standby that is down and for a site's majority. It found nothing. | **BROKEN**: operator-demote-leaves-lagging-quorum, protocol-new-primary-promotes-lagging-standby, protocol-snapshots-from-before-growth-fork | **STILL BROKEN**: [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md). That growth now needs `--allow-old-disks`. `unsafe-change` found nothing |
| M8 | A `member` command that is interrupted or unknown can be run again, and makes its change once; one that fails with status 1, and a dry run, change nothing. | membership; api | **missing** | `member`, with interrupted commands and dry runs. It found nothing. | **BROKEN**: operator-exit-1-after-the-change, operator-remove-of-absent-slot-revokes | kept: `member` |
| M9 | A removed replica exits with status 4 and leaves its directory alone, and its certificates, and no others, are revoked. | membership; guarantees | **missing** | `removal`, 72 times, for a replica that was running. It found nothing. | **BROKEN**: operator-dev-fails-after-a-removal, operator-remove-of-absent-slot-revokes, operator-removed-replica-never-exits | kept: `removal` |
| M10 | A wrong address costs time but never safety; `member set` moves a replica with no restart of the others; and SIGHUP rereads addresses even with no quorum. | membership, "Addresses"; configuration | **missing** | 46 episodes of `relocate` found nothing. SIGHUP without a quorum was not tried. | **BROKEN**: client-tail-ignores-new-addresses, operator-runbook-steps-fail-as-written | kept: `relocate`, and the command's script `sighup`. Also [tested from outside](power-cuts-and-io-errors.md): one script with no quorum |
| M11 | Changes of settings are compare-and-set: each takes effect once, and never after `SETTINGS_CONFLICT`; shortening retention needs confirmation. | api, "AdminService" | **missing** | Only by the reproductions named. | **BROKEN**: storage-retention-by-age-unconfirmed | kept: the tests of settings in `internal/server` and `internal/execution/statemachine`. Also [tested from outside](power-cuts-and-io-errors.md): 664 changes of settings |
| M12 | The promises hold for three members with one fault, and for seven with three. | guarantees, first paragraph | membership | `progress` and the rules of safety, in 42 episodes of `shrink` and 44 of `grow`. At most two disks forgot. Images from before a growth are under B1 and M7. | kept | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [a failure soon after a long pause](../bugs/stall-follower-of-three-lags-after-a-pause.md), [very slow spares](../bugs/known-slow-spares-swing-and-stop-counting.md), [a restart on slow memory](../bugs/promise-restart-outlasts-p5-on-slow-memory.md) |

## D. Disks and memory

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| D1 | Corrupt or unreadable data is never served, and is repaired from a peer without an operator. | guarantees, "Disk corruption"; storage | rot | `replay`, `logs-differ` and `liveness`, after 800 damaged files. They found nothing. | **BROKEN**: protocol-distant-replica-repairs-for-ever, storage-lost-index-file-stops-replica, storage-verify-passes-corrupt-table | kept: `rot`, `lost-indexes`. Also [tested from outside](power-cuts-and-io-errors.md): 39 unreadable sectors |
| D2 | A crash at any point is harmless: a killed replica's directory passes `verify`, and a rebuild goes on from what it had copied. | storage; rebuild | verify | `verify`, 75 times. It fails in `slow-rebuild`. | **BROKEN**: promise-verify-fails-during-a-copy | **STILL BROKEN**: [a torn list of older eras](../bugs/storage-torn-write-loses-starts-of-eras.md). `verify` also [failed after 7 of 294 power cuts](power-cuts-and-io-errors.md), which had torn a write of the log. Nothing was lost |
| D3 | A write is synced on three disks before its receipt, so a power cut of all five loses nothing. | tutorial; architecture | P1 |  | not checked | kept: power cuts of the simulator's disks, and [367 of real processes on modelled disks](power-cuts-and-io-errors.md). No real machine lost power |
| D4 | One flipped bit in one replica's memory does not spread, does not reach readers of the log, and is repaired. | guarantees, "Corrupt memory" | memory | Only by the reproductions named. | **BROKEN**: storage-index-flip-hides-payment, storage-install-keeps-wrong-index | **STILL BROKEN**: [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) |
| D5 | When disks are nearly full, new writes get `NO_SPACE`, while retries, reads, restarts, rebuilds and `set retention` go on, and status says so. | disk-space | space | `space`, in 67 spells, with restarts and rebuilds between them. `set retention` was not tried. | kept | kept: `space`. Also [tested from outside](power-cuts-and-io-errors.md): `set retention` |
| D6 | Writes resume by themselves when a quorum has space, and a replica that was full catches up by itself. | disk-space; runbooks | space | `liveness`, after every episode with disks. It found nothing. | **BROKEN**: known-full-replica-never-votes-again | **STILL BROKEN**: [a disk that is enlarged by barely enough](../bugs/known-full-replica-never-votes-again.md) |
| D7 | One small or full disk stops only its own replica, and another program that fills a disk crashes nothing and loses nothing. | disk-space | space | `progress`, `crash` and `lost-write`, in 45 episodes of `full-disks`. | kept | kept: `full-disks` |
| D8 | One donor is enough for a rebuild, all copied data is verified, and a copy cannot fill a donor's disk. | rebuild, "What you can rely on" | **missing** | `rebuild`, with one donor faulty. It found nothing. | **BROKEN**: stall-hung-donor-blocks-a-rebuild, storage-verify-passes-corrupt-table | kept: `rebuild` |
| D9 | Data in a format that a build cannot read is never skipped, cut off or replaced. | storage, "Unknown formats" | **missing** |  | not checked | kept: the tests of unknown formats in `internal/storage`, and `finalize` |

## U. Upgrades

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| U1 | P1 to P5 hold while builds are mixed, and any replica may go back until `upgrade finalize`. | guarantees, "Upgrades" | upgrade | Only by the reproductions named. | **BROKEN**: operator-older-build-is-called-safe-to-stop | **STILL BROKEN**: [upgraded disks look replaced](../bugs/protocol-upgraded-disks-look-replaced.md). [A rollback can take a disk for blank](audit-of-the-promises.md#narrower-promises-that-have-no-marked-test). `upgrade` found nothing |
| U2 | `upgrade finalize` is refused unless every seated replica supports the version, and an old build then refuses a disk without changing it. | upgrades | upgrade | Only by the reproductions named. | **BROKEN**: operator-finalize-succeeds-without-finalising | kept: `finalize` |

## X. Security

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| X1 | Without a certificate a caller gets only health checks, and each role allows only what is listed; plain text is off by default. | configuration, "Certificates" | roles |  | not checked | kept: `TestEachCredentialOnEachProtocol`, `TestPlainTextIsOffUnlessAskedFor`. Also [tested from outside](power-cuts-and-io-errors.md): 13,439 forbidden calls |
| X2 | A client's certificate is never taken for a replica's, and a replica's proves its cluster and slot. | configuration; protocol, "Who is who" | **missing** |  | not checked | kept: `TestWhoMayTalkToWhom`, `TestThePeerPortAdmitsOnlyReplicas` |
| X3 | A revocation is as durable as a write, closes open connections on both ports, and is enforced before a restarted or blank replica serves anyone. | guarantees, "Revocation" | revocation | Only by the reproductions named. | **BROKEN**: ports-revoked-admin-stalls-rebuild | kept: the tests of revocation in `internal/server`, `internal/front/api` and `internal/server/transport`. Also [tested from outside](power-cuts-and-io-errors.md): 14,281 calls with revoked certificates |
| X4 | An admin's certificate cannot revoke itself, and a replica is not revoked if the others would be no quorum. | runbooks, "A key has leaked" | **missing** | Only by the reproductions named. | **BROKEN**: ports-revoke-behind-a-cut-link-loses-quorum, ports-revoke-two-in-a-row-loses-quorum | kept: `TestASecondRevocationCannotTakeTheQuorum`, and the command's script `runbooks`. Also [tested from outside](power-cuts-and-io-errors.md): one script |
| X5 | Whatever strangers send, their memory and processor time are bounded, and authenticated clients are served. | ports | strangers | Only by the reproductions named. | **BROKEN**: ports-strangers-leak-memory-for-five-minutes, ports-strangers-outlive-their-connections | kept: the tests of `internal/front/api` and `internal/front/preauth` |
| X6 | No certificate can take the others' connections, memory or log readers, and client memory stays within its quota. | api, "Sharing a replica"; ports | sharing (elsewhere) | Only by the reproductions named. | **BROKEN**: ports-grpc-web-trailers-escape-quota, ports-metrics-escape-quota, ports-unread-tail-is-never-disconnected | kept: the tests of quotas in `internal/front/api` |
| X7 | With plain text on loopback, a web page from another site cannot call the API. | configuration, "Plain text" | **missing** |  | not checked | kept: `TestAWebPageCannotUseAPlainTextPort`. Also [tested from outside](power-cuts-and-io-errors.md): one script |
| X8 | A renewed certificate is used within a second, with no restart, and the authority can be replaced without a quorum. | runbooks | **missing** | Only by the reproductions named. | **BROKEN**: operator-one-bad-certificate-blocks-admin-calls, operator-runbook-steps-fail-as-written, ports-resumption-locks-out-renewed-holder | kept: `TestARenewedCertificateNeedsNoRestart`, and the command's script `new-authority`. Also [tested from outside](power-cuts-and-io-errors.md): a renewal |

## O. Instructions

| Id | Promise | Source | In `promises.toml` | How it was checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|---|
| O1 | The commands in the README, the tutorial, the runbooks and deploy/README.md work as written. | those pages | **missing** | Only by the reproductions named. | **BROKEN**: operator-capitalised-key-skips-unit-check, operator-dev-fails-after-a-removal, operator-one-bad-certificate-blocks-admin-calls, operator-runbook-steps-fail-as-written, operator-salvage-accepts-missing-log, operator-two-paused-replicas-block-admin-calls, ports-resumption-locks-out-renewed-holder, protocol-resume-awaits-an-outsider | kept: [by hand](audit-of-the-promises.md#the-readme-and-the-tutorial), and the command's script `runbooks`. The systemd unit and the Dockerfile were never run |

## Added by a second reading

| Id | Promise | Source | How it is checked | Verdict at bb8dd17 | Latest verdict |
|---|---|---|---|---|---|
| B14 | A second replica may crash while one is being rebuilt: nothing is lost, writes go on, and the rebuild ends. | requirements | `progress` and `rebuild`, in `crash-in-rebuild`, `two-faulty` and `slow-rebuild`. | **BROKEN**: stall-hung-donor-blocks-a-rebuild, protocol-failed-candidate-blocks-recovery | **STILL BROKEN**: [history expires before it is copied](../bugs/stall-segments-expire-before-they-are-copied.md), [a failure soon after a long pause](../bugs/stall-follower-of-three-lags-after-a-pause.md) |
| B15 | A transfer runs exactly once however often its client retries, also during a rebuild, and by any form of the API. **The docs promise less: L10.** | requirements, "Main job" | `id-twice`, and `late-copy` in `late-copies`. | **BROKEN**: client-late-single-call-pays-twice, client-retry-inside-window-pays-twice | **STILL BROKEN**: [a proxy holds a write past the window](../bugs/client-late-single-call-pays-twice.md), [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [failing memory](../bugs/protocol-flipped-bit-gives-wrong-receipt.md), [retention is lengthened and then shortened](../bugs/client-lengthened-window-pays-twice.md) |
| B16 | "Two of five" counts the five members. A standby, a former member or a replaced machine costs none of the two. **The docs promise less: L8.** | requirements, as status reports it | The rules of safety, in `replaced-machines`, `snapshot-after-swaps` and `former-members`. | **BROKEN**: protocol-former-members-restart-old-cluster, protocol-one-snapshot-forks-after-a-swap, protocol-replaced-machines-restart-old-log | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md), [snapshots from before a growth](../bugs/protocol-snapshots-from-before-growth-fork.md), [a machine runs again after its copy has replaced it](../bugs/stall-false-proof-of-a-fork.md) |
| R7 | A read that claims to have reached the log's end holds every write that was acknowledged before it began. In particular, an empty page of `ReadLog` means that there is no such write at or after its position. **The docs promise less: L11.** | requirements, promise 2; ledger.proto | `empty-page` and `short-page`, throughout each run and in `crowd`. | **BROKEN**: client-busy-replica-says-log-is-empty, client-readlog-lacks-acknowledged-write | **STILL BROKEN**: [old disks fork the log](../bugs/protocol-a-quorum-of-old-disks-forks.md) |
| W18 | Openings are declined with `TOO_MANY_ACCOUNTS` at `max_accounts`, and not before. | api, "Receipts" | The promise check's `limit`. | not checked | kept: `limit` in [the promise check](whole-promise-check.md), and the model in `internal/execution/statemachine`. Also [tested from outside](power-cuts-and-io-errors.md): every outcome |
| C10 | After a salvage, the new log equals the old one through the position that the cluster names as shared. | runbooks, "Three disks are gone"; stream.proto | `salvage`. | **BROKEN**: client-salvage-overstates-shared-position | kept: `salvage` |
| D10 | A write or a sync that fails stops the replica, unless the disk is merely full. So does a file that it cannot open. | guarantees, "Disk corruption" | | not checked | **STILL BROKEN**, harmlessly: [4 of 9 failed opens](power-cuts-and-io-errors.md) did not stop the replica. By reading, those opens only delete a file, or check that it exists. All 52 failed writes and syncs did stop it |
| D11 | The scrubber rereads all retained data within `scrub_period`, and an alert fires if no round has ended for two periods. | guarantees, "Disk corruption" | | not checked | kept: the scrubber's tests in `internal/storage`, and `deploy/alerts_test.yml`. Also [tested from outside](power-cuts-and-io-errors.md): one script |
| O2 | Every command that is given `--log-id` refuses a cluster that holds any other log, and changes nothing there. | `--help` | `wrong-log`, in `other-log`. | **BROKEN**: operator-admin-calls-ignore-log-id | kept: `wrong-log` |

## Where the docs promise less than the requirements

This is what the docs said at bb8dd17. The requirements' version is the one that counts.

| Id | Weakens | What the docs say instead |
|---|---|---|
| L1 | B6 | After three or more replicas were down at once, the default waits for *every* replica that had a seat, for ever. Three healthy replicas with their data, and two dead machines, need an operator (`resume`, or blank stand-ins) or `cold_start_wait`. The requirements do not define "enough", and do ask for a stall rather than a guess, so this is a reading of it and not a contradiction. (guarantees, "What enough replicas means") |
| L2 | B6 | A voter stops counting when the primary *begins* to vacate its seat, so three running voters may elect no primary until the other two return. (the same section) |
| L3 | B6 | A standby with the best log and one broken link can block a cold start, although every member is healthy, until an operator stops it. This also contradicts M3. (guarantees, "Membership") |
| L4 | B6, B7 | A replica whose disk is full may stay `full` where a blank one would fit, until an operator empties it. (guarantees, "P5 has one known shortfall") |
| L5 | B6 | If a link is too thin for heartbeats, no bound on recovery is known. A failure that makes the quorum need a lagging follower stops writes for as long as that follower needs. (guarantees, "Followers that lag") |
| L6 | B6 | A replica with too old a build blocks a cold start, even under `cold_start_wait`. If the id index is lost everywhere, writes wait for hours. (guarantees, "Upgrades", "Disk corruption") |
| L7 | B1, B2, B3 | For up to 30 s, one replica with a flipped bit may give wrong balances, look-ups and receipts: "P1, P2 and 'for good' do not hold" there. The requirements' faults do not include corrupt memory. (guarantees, "Corrupt memory") |
| L8 | B1 | Membership adds to the count of faults: a former member's disk, its old image for ever, and any image from before a growth. So five members with no fault of their own may tolerate fewer than two. (guarantees, "Membership") |
| L9 | B1 | `cold_start_wait` and `resume` can lose writes, but only with three or more faults at once, which is beyond the requirements. (guarantees, "The corner") |
| L10 | B1 | With retention, an acknowledged write's record is deleted and its id may pay again; a call with no horizon may do so even when it was sent inside the window. The requirements expect bounded history. (guarantees, "The duplicate window") |
| L11 | B3 | `ReadLog` and `Tail` may lack an acknowledged write, usually for 0.1 to 0.3 s, and for as long as no second replica executes. Only balances and look-ups keep B3. (api) |
| L12 | B9 | The roll call seats replicas with no leader's answer. That goes beyond the requirements' recovery, and is what lets the cluster survive a power cut. (protocol, "The roll call") |
| L13 | B11, B12 | No replica has held 2 TB. With 40,000 connections a wipe delays calls by seconds, and some may fail. Stock gRPC clients have recovered from it only at half the reference rate. Most latency targets are missed. (sizing; performance) |
| L14 | A4, A5, A7, S1, S2 | These are the docs' own promises, and the docs admit that they fail: on links under about 1 Mbit/s (A4, S1, S2), and on real processes when a link between sites is the bottleneck (A5, A7). (flow-control, "What must hold") |

## What `internal/testing/promise/promises.toml` leaves out

At bb8dd17, that file had 39 rows. Every row above that is marked **missing** has no counterpart in it. The gaps that matter most are these:

- **Cold starts.** It has no row for the watermark, `cold_start_wait`, `resume`, `salvage` or `init` (C3 to C9), though these are the features that can lose data.
- **Membership.** Its two rows have no rules of their own, and its drills use no standbys and no `member` command. Nothing says that a standby never counts (M3), that a
  failed command changes nothing (M8), what a removal revokes (M9), or that addresses can change (M10).
- **What operators are told.** It has nothing on `--safe-to-stop`, status's advice, `/readyz` or the metrics (S3 to S6). Exit codes are checked for `transfer` only.
- **Crashes.** A replica that exits unexpectedly makes a run inconclusive, and breaks no promise (A13).
- **The two promises that are known to fail,** A5 and A7, are marked as tested elsewhere, so the quick check prints "not checked here" for them and exits with 0.
- **It states the docs' weaker P5** (L1 to L6), and gives writes ten seconds to resume where A4 and S2 say five.
