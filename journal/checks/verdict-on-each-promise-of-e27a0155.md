# A verdict on each promise of e27a0155

**Status: current.**

These are the 168 promises that the documents of e27a0155 made, without their stated exceptions, judged at cluster version 6. 86 are kept, 38 are broken, and 44 were not tested.

- **Broken** means that an open bug contradicts the promise beyond its exceptions, in however narrow a case. The table links one such bug.
- **Kept** means that a check on real processes tried the promise, often only in part, and saw no breach that is still open.
- **Not tested** means that none of the checks below is known to have tried it. CI's tests may.

| Evidence | What ran |
|---|---|
| core | An independent check of 69394ab6: 19 recorded runs, mostly under light load, with 5.25 million receipts and 1,686 faults. |
| operator | An independent check of 69394ab6: a rolling upgrade with a rollback, and about 100 random runs of the archive's commands. |
| clients | An independent check of 69394ab6: the clients, certificates, and the examples in Go and curl. |
| fixes | Independent checks of later fixes, from 75758d54 to 51e1e925. |
| 20 GB | [A second failure during a rebuild](second-failure-during-a-rebuild-of-20-gb.md), on 75758d54. |
| last | [The last promise check and outside check](last-promise-check-for-version-6.md). They also repeated much of "core" on the final code. |

| | Promise | Verdict | Evidence |
|---|---|---|---|
| B1 | A confirmed write survives any mix of crashes, pauses, partitions and wipes with at most two of five faulty at once. | broken | [bug](../bugs/protocol-snapshots-from-before-growth-fork.md) |
| B2 | All clients see one total order. | kept | core |
| B3 | A read reflects every write acknowledged before it began. | kept | core |
| B4 | A rebuilt replica neither votes nor acknowledges before recovery ends. | kept | core |
| B5 | With too few sound replicas, writes are refused or delayed, never accepted unsafely. | kept | core |
| B6 | With enough healthy replicas again, rebuilds and writes resume with no operator. | broken | [bug](../bugs/stall-snapshot-from-before-a-wipe.md) |
| B7 | An operator can format a blank node and put it back. | kept | core |
| B8 | A restarted or rebuilt replica distrusts its disk, and first hears a quorum including the leader. | kept | core |
| B9 | A rebuild finishes although the log grows and checkpoints are compacted. | broken | [bug](../bugs/storage-holds-with-retention-outrun-a-rebuild.md) |
| B10 | A rebuilding node never counts as a voter, even if another crashes; the cluster stalls rather than guesses. | kept | core |
| B11 | Rebuild traffic is throttled and spread over followers, so it does not saturate the leader or double commit latency. | broken | [2 TB](../generated-history.md) |
| B12 | It works in three sites with throttled links, 40,000 clients and 2 TB a replica (20 GB in tests). | broken | [2 TB](../generated-history.md) |
| G1 | (P1) B1, and any number of crashes, pauses and partitions while at most two disks have forgotten. | kept | core |
| G2 | (P2–P5) B2–B6 hold, also during membership changes and rolling upgrades. P1–P4 depend on no clock. Three members tolerate one fault, seven three. | broken | [bug](../bugs/stall-snapshot-from-before-a-wipe.md) |
| G3 | A receipt is final (position, time, outcome), even a decline. A refusal or id conflict committed nothing in that attempt. | kept | core |
| G4 | An id runs at most once, for ever, through any replica or proxy. | kept | core |
| G5 | By default history never expires and a retry gets the original receipt. Accounts and balances never expire. | kept | core |
| G6 | After expiry a retry gets its kept receipt (openings always), or "id expired" (UUIDv7, eight or more in that second). One conflict in four billion then passes as a duplicate. | kept | core |
| G7 | A client's fast clock (over 5 s) cannot close future seconds. Closed seconds never reopen. | kept | core |
| G8 | Retention keeps at least the set size or age, and the last ten seconds. Outages and clock jumps expire nothing early. | kept | core |
| G9 | Three connected voters keep the cluster running; 2+2+1 survives any site. Needs disk space and round trips well under `election`. | broken | [bug](../bugs/stall-follower-of-three-lags-after-a-pause.md) |
| G10 | After three or more were down, it restarts by itself in seconds once every seated member is up, three with data; blanks may stand in. | broken | [bug](../bugs/core-three-corrupt-logs-stall-a-cold-start.md) |
| G11 | A member silent for a minute while the cluster ran is not awaited. | kept | core |
| G12 | A slow replica, even the primary, is bypassed within 5 s if a healthy quorum has a clear margin. | broken | [bug](../bugs/stall-random-grey-faults-outlast-five-seconds.md) |
| G13 | With `cold_start_wait`, three vouched disks restart alone. | kept | core |
| G14 | Any number of disks may be lost in turn. Three blank at once stall the cluster. | kept | core |
| G15 | A cold start loses a write only with an unexposed snapshot and a forgetful majority (two disks, if from when there were three members). Otherwise standbys and former machines never count as faults. | kept | core |
| G16 | A disk older than its watermark shows `gone back` and counts as blank. | kept | core |
| G17 | When two branches meet, neither deletes a write and at most one serves; only an operator moves a replica across. | not tested |  |
| G18 | Clock disagreement stops no commit. Receipt time never goes back, and is right to 0.1 s plus network delay with at most two wrong clocks. | broken | [bug](../bugs/core-paused-primary-with-one-fast-clock-refuses-posts.md) |
| G19 | Corrupt data is never served; it is found within `scrub_period` and repaired from a peer while the replica votes. | kept | core |
| G20 | A corrupt write-ahead log counts as forgotten. Lost indexes are rebuilt without a wrong answer. A failed write or sync stops the replica, unless the disk is full. | kept | core |
| G21 | A flipped bit in one replica neither spreads nor gives a wrong answer; the replica repairs itself. | broken | [bug](../bugs/protocol-flipped-bit-gives-wrong-receipt.md) |
| G22 | A rebuild needs only the usual start, one donor and no primary; data is verified, and only confirmed checkpoints are offered. | kept | core |
| G23 | A copy ends if the link outruns the log, resumes after either side crashes, and cannot fill a donor's disk. | broken | [bug](../bugs/storage-holds-with-retention-outrun-a-rebuild.md) |
| G24 | A copy prefers followers, yields to clients, may always outpace the log by `min_rate`, and never exceeds `max_rate`. | kept | 20 GB; not `max_rate` |
| G25 | A replica that could keep up regains its vote at any load and distance; clients keep half the capacity unless it is the needed spare. | not tested |  |
| G26 | At ten times capacity goodput stays above 80%; all is served within 5 s after a surge or fault, even with instant resends. | broken | [bug](../bugs/stall-overload-commits-under-four-fifths.md) |
| G27 | One slow follower, or a standby, never sets the pace. Writes slow to keep one spare current, unless it is extremely slow. | broken | [bug](../bugs/known-slow-spares-swing-and-stop-counting.md) |
| G28 | A replica returning from a partition disturbs nobody. A primary resigns without a quorum or with a hung disk. | kept | core |
| G29 | Empty directories never found a cluster by themselves. A second process never unseats a live holder of its slot, and exits. | broken | [bug](../bugs/core-replaced-machine-passes-for-its-successor.md) |
| G30 | No `[protocol]` setting but `cold_start_wait` affects safety. | kept | core |
| A1 | Any ready replica serves any call by gRPC, gRPC-Web or JSON, with reflection. | kept | core |
| A2 | Ids are nonzero UUIDs or names of 1–16 characters, amounts positive 64-bit, currencies three capitals or digits, memos up to 1,024 bytes; anything else is `INVALID`. JSON `25.00`, `2500.0` and `1e6` are refused. | not tested |  |
| A3 | Positions start at 1 without gaps. Declines take one; id conflicts and expired ids do not. | kept | core |
| A4 | `Submit` commits up to 8,192 operations or 1 MiB in order, one receipt each; one malformed operation refuses all. | kept | core |
| A5 | The same id and body, from any certificate, returns the first receipt as `duplicate`; another body gives `ID_CONFLICT`. | kept | core |
| A6 | Balances, look-ups, holds and cuts reflect all earlier acknowledged writes. Batch reads take 1–1,024 ids, at one position, in order. | kept | core |
| A7 | Errors carry a `Failure` with the tabled reason and code. Only `OUTCOME_UNKNOWN`, or no `Failure`, leaves an attempt in doubt. | kept | core |
| A8 | A late read gives `DEADLINE_EXCEEDED`, an unknown method `UNIMPLEMENTED`; a quiet `Tail` survives a load balancer. | not tested |  |
| A9 | An expired id is answered as tabled in each interface, never as absent or declined. Without `accepts_expired` a batch fails although its other operations commit. | broken | [bug](../bugs/storage-forgotten-id-from-a-fast-clock-looks-absent.md) |
| A10 | With `after`, a retry never pays twice: it gets `STALE` if ids were forgotten, `WRONG_LOG` if the cluster is behind that position. | kept | fixes |
| A11 | `Tail` and `ReadLog` give only committed records, ordered, gapless, resumable at any replica. `at_end` covers all earlier acknowledged writes. The account filter includes `hold_legs`. | kept | core |
| A12 | Reading expired, unarchived history fails `EXPIRED` with `oldest`. | kept | core |
| A13 | A reader without `understands` = 5 gets the records before the first new kind, then `INVALID`; it never skips. | not tested |  |
| A14 | A request naming another log gets `WRONG_LOG` (with the last shared position after a restore or salvage) and changes nothing. | not tested |  |
| A15 | Overload gives `OVERLOADED`; a one-second deadline suffices; no write is held over 2 s; `partly_done` batches make progress. | broken | [bug](../bugs/client-overload-of-stock-batches-times-out-every-call.md) |
| A16 | A certificate asking less than an equal share is not refused; retries, look-ups and readers cannot crowd out transfers. | not tested |  |
| A17 | Connections, 256 MiB of request memory and 1,024 log readers are shared fairly. Status, health and metrics work at the connection limit. | broken | [bug](../bugs/client-health-checker-with-a-busy-certificate-is-turned-away.md) |
| A18 | Compressed bodies, bodies over 10 s late and oversize headers are refused; 30 s of unread responses disconnects. | not tested |  |
| A19 | `Stream` follows the documented packing, matches answers by tag, and refuses a wrong checksum or unmet `seen`. | kept | clients |
| A20 | A Go error matches exactly one of `ErrRefused` (nothing committed, or ever will) and `ErrUnknown`. `ErrIDExpired` matches `ErrUnknown`, and `Submit` still returns the receipts. | kept | fixes |
| A21 | The Go client is goroutine-safe, keeps each call's order, retries until the deadline, leaves a frozen replica within 0.6 s (seconds in overload), and learns new addresses unless `FixedAddresses`. | kept | core |
| A22 | A running Go client refuses a cluster that lacks what it has seen, and never moves to another log. | not tested |  |
| A23 | Async calls never block and call back exactly once; beyond `MaxPending` calls fail at once; `Close` is repeatable and fails sent writes as unknown; `Status` waits at most 3 s. | kept | clients |
| A24 | Go `ReadLog`, `ReadCut` and `Statement` resume at another replica; `Follow` outlasts any outage; a slow log visitor delays no other call. | kept | core |
| A25 | Exit codes: 0 done, 1 nothing committed, 2 declined or not found, 3 unknown, 4 removed. | not tested |  |
| A26 | `--json` prints one object a line; it and JSON responses give 64-bit numbers as exact strings. | not tested |  |
| A27 | The commands in the README, tutorial and payments pages, and all five examples, work as shown; `go test ./...` needs only Go. | kept | clients |
| M1 | Each currency's balances sum to zero; nothing overflows. | kept | core |
| M2 | An account spends at most balance − held + overdraft (-1 is unlimited). | kept | core |
| M3 | Declines follow the documented order; a transaction's receipt names the first failing account. | kept | core |
| M4 | A transaction of 0–256 legs, in any currencies, is all or nothing at one position; no read shows a part. | kept | core |
| M5 | Limits apply to net change, whatever the order of legs. | kept | core |
| M6 | `reference` (64 bytes) and `refers_to` are stored unchecked. `--legs` reads CSV by column names. | kept | fixes |
| M7 | A hold is checked as a transaction, adds net debits to `held`, and moves nothing. | kept | core |
| M8 | A hold ends once: posted in full, voided or expired. Later resolves learn how; an early one gets `UNKNOWN_HOLD`. | kept | core |
| M9 | Posting an open hold cannot fail, even after a freeze or lower limit. | broken | [bug](../bugs/stall-one-wrong-clock-refuses-a-resolve.md) |
| M10 | A hold resolves only before `expires`, outages included; then the cluster writes an expiry that frees the money. | broken | [bug](../bugs/core-suspended-primary-posts-an-expired-hold.md) |
| M11 | Repeating `hold place` with the same id and a relative expiry is a retry, not a conflict. | broken | [bug](../bugs/client-repeat-of-an-expired-hold-is-unknown.md) |
| M12 | An open hold outlives retention with its whole record. | kept | core |
| M13 | A `hold_end` follows each applied resolve; resolves and expiries carry `hold_legs`. | kept | core |
| M14 | An amendment needs admin, binds every later position, changes only given fields, and alone raises the version; `if_version` guards it. | kept | core |
| M15 | Blocks decline debits or credits. | broken | [bug](../bugs/client-renewal-to-admin-still-declines-a-blocked-debit.md) |
| M16 | With an overdraft below what is used, credits arrive and net debits are declined. | kept | core |
| M17 | Closing needs a zero balance and no open hold on either side, and is final. | kept | core |
| M18 | `max_accounts` (closed ones count) and `max_holds` decline the excess; lowering them ends nothing. | kept | core |
| M19 | A cut fixes every account and open hold at one position while payments go on; pages come from any replica, in the documented order. | kept | core |
| M20 | The latest four cuts are readable; older give `EXPIRED`, unknown `NOT_FOUND`, too frequent `TOO_MANY_CUTS`. Any writer can push cuts out. | broken | [bug](../bugs/api-expired-id-reads-as-an-expired-cut.md) |
| M21 | A digest follows the published encoding, and is recomputable from `cut show --json` and `tail --json`. | kept | core |
| M22 | `cut verify` needs only read, and exits 2 on a wrong digest. The cut and its records must be retained. | not tested |  |
| M23 | Each record names the certificate that committed it. | kept | core |
| S1 | A statement lists every applied operation naming the account, a transaction as one net line, with running, opening and closing balance and held. | kept | core |
| S2 | Ends are inclusive positions, times or whole UTC days; defaults are the oldest retained record and the log's end. A position beyond the end is invalid. | kept | core |
| S3 | A statement is never silently short: any gap since its start gives `EXPIRED` and the position after it. An unopened account gives `NOT_FOUND`. | broken | [bug](../bugs/archive-statement-just-after-pruned-history-is-expired.md) |
| S4 | With `at_end` it has every write acknowledged before it began. | kept | core |
| S5 | `next_page` works at any replica; pages agree in all but their lines. | kept | core |
| S6 | An unindexed replica answers `NOT_READY`, and the Go client asks another. | not tested |  |
| S7 | A statement cut short by `--limit` has no closing balance. | not tested |  |
| S8 | CSV has opening and closing rows and `memo_hex`; text resembling a formula, number or date is reversibly escaped. | not tested |  |
| S9 | A past balance gives balance and held at a position, time or day's end, and is absent before the opening. An old server refuses the request. | kept | core |
| S10 | A cut plus later applied records (`Record.Moved`) reproduces every balance. | not tested |  |
| S11 | With an archive, statements, past balances, look-ups and log readers reach expired history; a bucket outage gives `NOT_READY`. Writes and `GetHold` never read it. | broken | [bug](../bugs/archive-test-copys-bucket-at-the-same-url-is-served.md) |
| S12 | With an archive, looking up an expired id gives its record, or nothing if it never ran, or "id expired" after gaps or dropped receipts. | kept | core |
| R1 | The archive, in S3 or a shared directory, gets all history and outlasts every replica. | kept | core |
| R2 | Nothing expires until uploaded and read back by a second replica. | kept | core |
| R3 | Commits, elections and rebuilds never wait for the bucket. Rebuilds may use it, and it repairs a segment corrupt everywhere. | not tested |  |
| R4 | `backup` succeeds only once all earlier writes are archived. Snapshots come hourly, at each backup and at each change of settings. | kept | core |
| R5 | `set archive` refuses an unusable bucket; leaving or skipping needs confirmation. Replicas never delete objects. | not tested |  |
| R6 | `archive verify` reads every object, re-executes history (an earlier log's too) and prints cut digests. | broken | [bug](../bugs/archive-repair-calls-inherited-history-lost.md) |
| R7 | A restore reaches any position, time or `latest`, under a new log id, with the same positions, times, ids, holds, cuts and retry receipts. Ids after the target can run again. | broken | [bug](../bugs/archive-restore-splices-a-copys-snapshot.md) |
| R8 | Without `--accept-data-loss` restore only plans; `--export` lists the undone operations; an interrupted restore can be rerun. | kept | operator |
| R9 | Restored settings come from the snapshot before the target; revocations, members, addresses and archive from the newest. Overdue holds then expire. | kept | operator |
| R10 | The new log is archived beside the old, and earlier history stays readable. | kept | operator |
| R11 | A restore stops at, and names, a damaged or missing object; `--snapshot` starts earlier. | not tested |  |
| R12 | In a bucket outage writes go on, status and alerts give cause and time left, and archiving catches up by itself. | broken | [bug](../bugs/archive-repair-beside-an-unreadable-object-stops-backups.md) |
| R13 | `archive repair` re-uploads what is retained; a new archive starts with retained history; `skip` frees the disks, leaving a permanent gap. | broken | [bug](../bugs/archive-repair-beside-an-unreadable-object-stops-backups.md) |
| R14 | Pruning plans first, keeps all that a restore to that point or later needs, names other logs affected, and is safe concurrently and when rerun. | kept | operator |
| O1 | `status` needs no quorum, names the cause, remedy and awaited replicas, and exits 1 if no writes are accepted. "Available" means writes commit. | broken | [bug](../bugs/operator-status-says-stalled-with-no-inode-left.md) |
| O2 | If status says k more may fail, any k failures stop writes for under 5 s. | broken | [bug](../bugs/operator-status-counts-a-spare-that-is-too-slow.md) |
| O3 | `--safe-to-stop` passes only if a quorum and one spare remain (just a quorum, of three). It reserves nothing. | kept | fixes |
| O4 | On SIGTERM a replica redirects clients, hands over and exits within 25 s. | kept | core |
| O5 | Status shows roles, disk verdicts, rebuild progress, slow parts, wrong clocks and the limit holding writes back. The page is read-only. | broken | [bug](../bugs/operator-status-blames-the-network-after-a-restart.md) |
| O6 | `/livez` is 200 unless stuck; `/readyz` is 503 when recovering, lagging, cut off, slow or stopping; gRPC health agrees; none needs a certificate. | kept | core |
| O7 | The listed metrics exist, labelled as stated. Alerts warn of forks, archive lag, retention (a week ahead) and kept receipts (90 days). | not tested |  |
| O8 | Changes of role, primary and membership, and repairs, are logged; an unread log never blocks a replica. | not tested |  |
| O9 | One start command serves a first start, restart and blank disk. Every runbook works as written, including a dead disk and a lost site. | kept | core |
| O10 | A directory of another log, cluster or slot is refused. | broken | [bug](../bugs/operator-wrong-directory-without-checkpoints-is-overwritten.md) |
| O11 | `init` needs every replica, is repeatable, and refuses a cluster with history. | not tested |  |
| O12 | `resume` only plans without its token, needs three disks with history, and the token works once, until a participant restarts. Silent replicas may return later. | kept | core |
| O13 | Full disks lose nothing. Without a quorum of `ok` disks, writes get `NO_SPACE` while reads, retries, restarts, rebuilds and retention changes work; writes resume seconds after space returns. | broken | [bug](../bugs/storage-wide-holds-stop-writes-on-a-small-disk.md) |
| O14 | Before kept receipts fill the disks, only new non-UUIDv7 ids are refused. | broken | [bug](../bugs/stall-kept-receipts-fill-small-disks.md) |
| O15 | A replica holding writes that the cluster lost waits for `set-aside`, which keeps them recoverable; doubtful operations go to `dropped-*.txt`. The chosen branch serves seconds after the other stops. | not tested |  |
| O16 | `salvage` plans first, refuses if a running replica holds more, keeps all that disk's writes under a new log id, and can be rerun. | kept | operator |
| O17 | `verify` changes nothing, and checks checkpoint, segments, log and zero sums. | kept | core |
| O18 | Changes of settings are compare-and-set and repeatable; a late copy undoes nothing; `SETTINGS_CONFLICT` never takes effect. | not tested |  |
| O19 | A change that deletes history or receipts, or fills a disk within a year, needs confirmation. `retain-ids` is off by default and at least 24 h. | not tested |  |
| O20 | `set rebuild-max-rate` binds each replica until it restarts, and names those it missed. | not tested |  |
| O21 | Membership changes (3, 5 or 7 members; 16 replicas) stop no writes, need no restart, are never made twice, and take `--dry-run`. Success means the change was made. | kept | core |
| O22 | A standby serves clients and never counts. It replaces a blank, outdated or minute-silent member by itself, given a quorum, never giving a site a new majority. | kept | core |
| O23 | The five tabled unsafe changes are refused; adding, shrinking and `cold_start_wait` need `--allow-old-disks`. | not tested |  |
| O24 | A removed replica exits with 4, its certificates revoked. | not tested |  |
| O25 | A wrong address never costs safety. SIGHUP rereads certificates and addresses, even in a stall. | kept | fixes |
| O26 | Unknown keys and too-small values are errors; defaults are as tabled; `[log]` edits after `init` do nothing; UTF-16 and byte-order marks are accepted. | not tested |  |
| O27 | The package installs binary, unit and user, and never starts a replica; the unit needs a mounted disk. The Docker recipe works. | not tested |  |
| O28 | Disk and memory stay within the tabled sizes; history exceeds `retain_size` by at most a grace, two checkpoint intervals and a segment. | broken | [bug](../bugs/storage-slow-rebuild-needs-room-for-the-log.md) |
| O29 | `dev` restarts dead replicas and avoids taken ports. `bench` refuses a used ledger without `--shared`. | not tested |  |
| U1 | A cluster upgrades from 21020fdc one replica at a time under writes, and can roll back until finalised. | kept | operator |
| U2 | `finalize` raises the version by one, is repeatable, and refuses, changing nothing, while a replica is old, down or rebuilding. | kept | core |
| U3 | Finalising takes no voter away. An old build started afterwards exits, changing nothing. | kept | core |
| U4 | Data of an unknown format is never skipped, truncated or replaced. | not tested |  |
| U5 | At version 4, new operations and the archive get `NOT_FINALIZED`. Old limits remain: expired ids pay twice without `after`, memory faults hide payments, branches lose writes, revocation goes by date. | not tested |  |
| U6 | Old programs stay safe: readers stop at new kinds, and "id expired" looks unknown. | not tested |  |
| U7 | A replica that misses finalising and a retention period rejoins, keeping its data in `set-aside-N`. | broken | [bug](../bugs/stall-set-aside-state-leaves-no-room.md) |
| U8 | Data from bb8dd179 on opens; peers before 21020fdc are ignored. | not tested |  |
| U9 | `migrate` keeps cf594d3's balances, settings, revocations and retained records (position, time, outcome), only reads the old directory, and can be rerun. | not tested |  |
| U10 | `migrate` insists on the longest log, names corrupt files, and needs a majority, none an old image. | not tested |  |
| X1 | Every connection needs mutual TLS 1.3, with a certificate of this cluster; a replica's proves its slot. | not tested |  |
| X2 | Roles read, write and admin are enforced on every call, metrics included; commands use the least role. | kept | last |
| X3 | Plain text is off by default; `"loopback"` works only on a loopback address; other sites' web pages are refused. Plain-text clients are admins. | not tested |  |
| X4 | `pprof`, `status --serve` and a Go client without TLS keep to loopback, the last unless `AllowPlaintext`. | not tested |  |
| X5 | A revocation is durable, covers every certificate of the name whatever its dates, and closes open connections. | kept | clients |
| X6 | A starting replica serves no reads or writes before enforcing revocations. | not tested |  |
| X7 | New certificates of a revoked name need its token; `--keep-latest` spares one; `unrevoke` restores all; an admin cannot revoke itself. | kept | clients |
| X8 | Renewed certificates load without a restart (replicas within a second; `LoadTLS` too). The authority can be replaced without a quorum. | broken | [bug](../bugs/client-renewal-to-admin-still-declines-a-blocked-debit.md) |
| X9 | Your own authority works, with chains of up to four checked whole at load. | not tested |  |
| X10 | An unauthenticated connection gets 16 KiB of input, 10 s and 128 KiB of memory (400 MiB and one processor in all); an authenticated one 256 KiB. | not tested |  |
| X11 | Not promised: encryption at rest, malicious replicas, disks that lie about syncs. | not tested | it promises nothing |
