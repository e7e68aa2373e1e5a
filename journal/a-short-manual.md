# A manual in place of an audit trail

**Status: current.**

At 88c03a82 the pages for users and operators had about 56,000 words. They mixed instructions with verdicts, old runs and the constants of each mechanism, and known issues filled half of the README.
They were rewritten to about 19,000 words, by these rules:

- A page says what a user must do or may rely on. How a mechanism works is left to the code and to its journal page, such as the Go client's timers or the queue of handshakes.
- Only `docs/known-issues.md` links to bugs, and only `docs/performance.md` reports runs.
- The promises' ids are data beside the outside checker, and [their old verdicts](checks/list-of-promises.md) are here.

Membership and upgrades stayed pages of their own, because an operator reads those when planning, and the runbooks during an incident. The pages on ports and disk space became sections of those on deploying and sizing.
The rest of this page keeps the measurements, calculations and layout that the manual dropped, as they stood at 88c03a82.

## Many accounts

| Accounts | 100 million | 500 million |
|---|---|---|
| Memory | 7 GB | 34 GB |
| A checkpoint on disk | 2.5 GB | 13 GB |
| Each further checkpoint writes | about 30 MB, in 0.5 s | 52 MB, in 0.9 s and at worst 2 s |
| Loading, on 14 cores | 3.9 s | 10.7 s |
| Log that is kept for a peer's restart | up to 1.3 GB | up to 4.3 GB |
| [Kept receipts](../docs/sizing.md#kept-receipts) of the openings | 3.6 GB | 18 GB |

The times are from one run each of `go test ./internal/execution/statemachine -run - -bench ManyAccounts -benchtime 1x -accounts N`, with uniform traffic.
Under the wallet's load, a replica with 100 million accounts voted 33 s after a crash, most of which it spent catching up. [The journal](delta-checkpoints.md) has those runs.

A replica that was away for longer than its peers keep their log holds its accounts twice while it installs a checkpoint. Leave memory for that.
A cut takes about a second of one core for every 12 million accounts, and later checkpoints wait for it.

## A scale model of the id index

Every new id is looked for among all the retained ids. The table comes from a scale model of [the index](partitioned-id-index.md): the real code,
with history, memory and segments divided by 2,000. It counts reads and bytes, and times nothing. Run it at e3f153ca, with `go run ./internal/testing/indextrial -model`.
A machine with 4, 32 or 64 GiB gives the index 1.5, 15.5 or 31.5 GiB by default. A disk that does 70,000 reads a second can afford about 0.5 reads for each id at 120,000 transfers a second.

| Retained ids | `index_memory` | Reads for each new id: mean | worst | just after a restart | when a rebuild votes | Bytes written for each id | in a rebuild |
|---|---|---|---|---|---|---|---|
| 34 billion, all random | 1.5 GiB | 1.09 | 1.15 | 1.10 | 1.00 | 216 | 103 |
| | 4 GiB | 0.93 | 0.95 | 0.95 | 0.76 | 217 | 80 |
| | 16 GiB | 0.25 | 0.28 | **0.99** | 0.19 | 216 | 69 |
| | 32 GiB | 0.050 | 0.061 | **0.98** | 0.037 | 216 | 76 |
| | 64 GiB | 0.008 | 0.014 | **3.6** | 0.009 | 106 | 64 |
| 15 billion, all random | 1.5 GiB | 1.00 | 1.02 | 0.94 | 0.81 | 216 | 86 |
| | 16 GiB | 0.036 | 0.048 | **0.88** | 0.021 | 216 | 67 |
| 2 billion, all random | 1.5 GiB | 0.20 | 0.25 | 0.13 | 0.065 | 216 | 55 |
| 34 billion, half random | 1.5 GiB | 0.51 | 0.52 | 0.50 | 0.50 | 211 | 99 |
| | 16 GiB | 0.033 | 0.051 | **0.47** | 0.017 | 212 | 70 |
| 34 billion, a tenth random | 1.5 GiB | 0.056 | 0.070 | 0.040 | 0.031 | 212 | 72 |
| 34 billion UUIDv7, a tenth made up to a day before they are sent | 1.5 GiB | 0.096 | 0.10 | 0.086 | 0.11 | 216 | 105 |
| 34 billion UUIDv7 | 1.5 GiB | 0 | 0 | 0 | 0 | 40 | 29 |

**Allow half a byte of `index_memory` for each retained random id, or one byte to make reads rare.** With much less, a new random id costs about one read, and little more.
UUIDv7 ids that are sent when they are made need almost no memory and few writes, so **have your clients use UUIDv7**. Each retry or look-up of an old id costs about two reads. Look-ups use the page cache, so leave it a gigabyte or more. Open files that `max_connections` leaves over keep segments open, which saves a look-up 10 µs.
The replica that takes a request makes the reads of its ids twice, once for [the duplicate pre-check](../docs/storage.md#exactly-once).

The aims were 0.35 reads in 16 GiB, 1.5 reads in 1.5 GiB, 250 bytes, and a rebuilt index within twice its settled reads. The model meets them. These things fall short:

- **At one read for each id, that disk carries about 60,000 transfers a second,** and not 120,000.
- **A restart loads only the best 2 GiB of the filters before it votes,** however much memory there is. The rest load in the background, and until then a new id costs
  more reads, which are bold in the table. This has not been timed at full size. At 1 GB/s the vote would wait two seconds for filters, and 16 GiB would take a quarter of a minute.
- **Where memory is short, a rebuild ends with a compaction of the whole index.** For 34 billion ids that writes about 0.4 TB, which adds some 17 minutes at 400 MB/s
  to [the copy](../docs/sizing.md#rebuilding). `time_left` includes it.
- **A copy of 2 TB at 600 MB/s would be limited by the index,** if ids are random. It would write 0.7 to 1 GB/s and take about four cores, by arithmetic. The copy pauses when the index is behind.

After you change `index_memory` by a large amount, a replica may rewrite its index once, and is slow until it has.

## Memory

- **Accounts** take 68 bytes each, which is 0.7 GB for ten million. Set [`max_accounts`](../docs/configuration.md#log) to a number that fits in your memory.
  The default limit lets accounts take 6.8 GB. The changes since the last checkpoint take up to about 80 MB more, for each checkpoint that is unwritten.
- **Open holds** take 160 bytes each, with one leg and a memo of up to 32 bytes, and 128 more for every ten legs or 96 bytes of memo. An account that is amended, or named by an open hold,
  takes 48 more. Allow 4 bytes more for every account as well. So 2.4 million holds take 0.6 GB, and the default `max_holds` allows 2.6 GB, or up to 6 GB of large holds, plus their accounts.
  Every checkpoint and cut stores about 60 bytes for each.
- **Recent history** takes 256 MiB.
- **Clients** take some tens of KiB for each connection. Clients that are slow to send or to read can take [up to 512 MiB](../docs/api.md#sharing-a-replica) more in total.
  With 1,500 such connections opening and closing, a replica that otherwise peaked at 0.16 GiB reached 0.58 GiB. In an independent check,
  a replica reached 0.72 GiB, so allow a little more.
- **Many connections** take about 20 KiB each, and as much again in garbage. A replica must have room for its neighbour's clients too, so 40,000 clients of five replicas need 16,000 connections at one.
  The default [`max_connections`](../docs/configuration.md#clients) allows that, given a limit of 20,000 open files. A call that is not batched costs 40 to 125 µs of a processor, or about 250 µs as JSON on HTTP/1.
  A handshake costs 0.4 ms, and handshakes may use half of a machine's cores, up to eight. See [what a failure costs such a crowd](earlier-measurements.md#forty-thousand-connections).
- **Hostile connections** can take more than that. [The bounds](../docs/deploying.md#hostile-connections) are 400 MiB for all connections without a certificate together,
  and 256 KiB for each connection with a certificate, plus garbage that is not yet collected.
- **The id index** takes up to [`index_memory`](../docs/configuration.md#storage), which by default follows the machine or its control group. The more memory it has, the fewer disk reads it needs.

## The bound on the memory of connections

| | Calculation | Live memory, at most |
|---|---|---|
| Unauthenticated connections from unknown addresses | (1,024 + 256) × 128 KiB | 160 MiB |
| Unauthenticated connections from the address of a real client or peer | (1,024 + 256) × 128 KiB | 160 MiB |
| Sockets that wait for a handshake | 2 × 10,000 × 4 KiB | 80 MiB |
| The quota | | 256 MiB |
| Connections with a certificate | (`max_connections` + 256) × 256 KiB | 8.1 GiB by default; 4.4 GiB with a limit of 20,000 open files |

The costliest unauthenticated connection that we could construct held about 90 KiB. It did so by sending many tiny headers.

The 256 KiB for a connection with a certificate is the sum of its largest buffers: about 100 KiB for TLS, 60 KiB for HTTP and goroutine stacks, and one call.
A well-behaved connection holds some tens of KiB. If you can't spare the memory in the last row, lower [`max_connections`](../docs/configuration.md#clients).

The table leaves out two things:

- **Garbage** can be as large as all of the replica's live memory. A client that asked for pages of the log on 200 connections took a replica from 0.4 to 1.2 GiB.
- **The kernel's socket buffers** are bounded by `net.ipv4.tcp_mem`.

## The size of the headroom

The headroom is the sum of four parts.

| Part | What it covers | Size with the defaults, ten million accounts and 2 TB |
|---|---|---|
| The floor | History, ids and kept receipts that are not yet written to disk, one segment, two checkpoints, and 8 MiB | about 0.3 GB or more |
| [The ballast](../docs/sizing.md#when-disks-fill) | The size of the floor again, one `checkpoint_interval`, and 8 MiB | about 0.6 GB or more |
| The log's next file, and writes in flight | `wal_file_size`, and 16 MiB | 50 MB |
| Compactions of the id index | A third of a small index's size, falling to an eighth of a large one's | 25 to 130 GB |

The sizes in the last column are calculated, not measured. An empty ledger's headroom is 72 MiB. The metric `ledgerlog_disk_headroom_bytes` shows the current size.

## The archive's speed

These are three runs of `ledgerlab run scenarios/archive.toml --keep` with 4 GB retained and phases of 27 s, on a shared machine of 32 cores. The archive was a directory on the replicas' one disk.

| | |
|---|---|
| p99 at the reference load | 20 to 24 ms while archiving, and 24 to 42 ms before. Any cost is below that noise. |
| The first upload | 70 to 105 MB/s, with verification. It is one stream, so a log that grows faster than that outruns its archive. |
| A rebuild | 16 to 23 s. The followers sent 14% of the data. |
| A restore of 4.6 GiB and ten million accounts | 12 to 13 s, which is 16% of the disk's 2.4 GB/s. Segments come at about 1.4 GB/s. The rest is for the accounts, and for the id index, [which these runs built and a restore does not](restore-by-redo.md#speed). |

`init` then takes as long as the other replicas need to copy the restored one.

## The objects in the bucket

| Object | Holds |
|---|---|
| `logs/LOG` | The cluster's name, and the log from which this one was restored. |
| `LOG/blobs/HASH-SIZE-CHUNK` | A segment or a part of a checkpoint, after its table of chunk hashes. |
| `LOG/segments/LAST-FIRST` | The blob that has those positions, and their times. |
| `LOG/snapshots/POSITION-ENTRY` | The blob that is a checkpoint's manifest. |
| `LOG/lists/`, `LOG/lists-LEVEL/` | Posting lists, for [old reads](../docs/statements.md#old-reads). |
| `LOG/gaps/LAST-FIRST` | Positions that were pruned, or expired unarchived. |
| `LOG/batches/POSITION-ENTRY` | A marker of each finished upload, which shows the loss of its descriptors. |
| `LOG/claims/`, `LOG/cutoffs/` | Coming snapshots and prunings, so that neither undoes the other. |

All but blobs are text with a checksum. The journal has the reasons for [archiving](archive-in-batches.md) and [restoring](restore-by-redo.md) in this way.
