# Archiving in batches that a second replica verifies

**Status: current.**

## The problem

There was no backup. History that retention expired was gone, and so was everything if three disks were lost.
At 120,000 transfers a second the segments grow by 600 GB a day, so years of history cannot stay on the replicas.

## The decision

Copy sealed segments to a bucket as they are, let expiry wait for that copy, and never let execution read the bucket.
Four rules make that safe, and there is no lease, lock or recovery path beside them.

1. **Every object is a function of the log.** Any replica may write it, any number of times.
2. **A descriptor is written by the replica that has read the blob back,** and that is never the uploader. So whatever a listing shows has been verified.
3. **Progress is a compare-and-set in the log.** Expiry stays a function of the log, and a late or repeated entry changes nothing.
4. **There is one rule for writing:** read first, create what is missing, replace what is damaged, leave the rest. A retry, a new uploader and `archive repair` are all that rule.

Any failure drops the batch, and the primary draws two replicas again.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who writes descriptors | The verifier | The uploader, as first planned. A snapshot whose blob the bucket had damaged would stay listed for ever, because the next attempt takes a newer checkpoint. |
| Trust the bucket's checksum | No, read back | A prototype sent SeaweedFS 4.18 an upload with a wrong SHA-256, and it was accepted. |
| Where blobs are | Under each log | One pool for all logs would spare a restored cluster its first upload. But pruning would then be garbage collection across logs that other clusters are writing. |
| A hash chain of descriptors | No | After a gap, the previous segment is thinned on some replicas and not on others, so they would write different bytes. Positions, the snapshots' manifests and the replay check the same. |
| A new snapshot needs a blob that a pruning deletes | A deleted name never returns. Only parts of the state can recur, so their names have the day of the log's age, and a pruning deletes only days before the oldest snapshot that it keeps. That costs one copy of the state a day. | A lock: an interrupted pruning would stop every snapshot. A grace period: a pause can outlast any. A copy for each snapshot: 24 a day, even on a quiet log. Claims and cutoffs, as in Dekker's algorithm, which d036919d built: they took a pruning to be over once its snapshots were gone. So a paused pruning that a second one had overtaken deleted a part that a new snapshot had uploaded again. |
| How the loss of a snapshot, or of the newest segments, shows | A marker after each batch, and the cluster's own progress | A link from each snapshot to the one before, which says nothing of the newest. One object that names the end, which a paused replica could overwrite with an older end. |
| Overwriting | Only a damaged object | A bucket that only creates, as first planned, could never mend one bad upload, and the archive would stop there. |
| What `backup` is | A change of settings that changes only their version | An entry of its own. Every change of settings needs a snapshot anyway, since records do not show such changes. |
| What `archive skip` is | Leave for history to expire | Moving the archived position on, which would also give up what is still retained when the bucket returns. |
| Compression | None | In the prototype zstd saved 5%, and it would spoil ranged reads. |
| Credentials | The environment, or AWS's credentials file | Instance roles. The library's client for them asks a metadata address, and that could not be tested. `credential_process` reaches them. |

**A `file://` path that is local to each machine** looked harmless, because the verifier would find nothing. That guess was wrong. Roles change after a failure,
so a replica soon verifies what it had itself uploaded in an earlier attempt, and the archive is scattered over the disks. So the first uploader writes a random mark,
the log records it, and every later task must find the same mark. That also catches a share that is no longer mounted.

## The archive as a donor

Its chunks take the same path as a peer's, so verification, disk credit and resumption are shared. Three ways to divide the work were weighed, and only the last was built.

| Rule | Fault |
|---|---|
| Archived segments come only from the archive | A bucket of 10 MB/s would make a rebuild of 2 TB take two days. |
| The archive is one more equal donor | The followers are hardly spared. |
| **The archive alone, while it keeps up with rate control** | Where the receiver could take more than the bucket gives, the followers serve as fast as before, only for less long. |

The peers' window could not be reused, because it assumes replies that the donor paces and that come in order. The archive has a token bucket, steered by the round trips to the primary.

## Measurements

`scenarios/archive.toml` at 32287002, with 4 GB retained and phases of 27 s. The machine had 32 cores, but its host took 411, 231 and 25 processor-seconds from the three runs.

| p99 of all clients, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before archiving | 42.2 | 26.9 | 24.4 |
| During the first upload, which took 61, 45 and 42 s | 28.2 | 23.3 | 21.9 |
| While archiving | 23.8 | 21.1 | 19.5 |
| During a rebuild from the archive | 27.6 | 27.8 | 23.6 |

Archiving does not make anything faster. The first phase was still compacting the preloaded index, so these runs cannot resolve a cost of 5%.
One run on 16 cores, with 1 GB and phases of 54 s, gave 28.9 ms before and 28.5 ms while archiving. The lab does not limit the link to the archive.

In every run the first upload had one gap of 200 to 310 ms in commits. The likely cause was `backup` straight after `set archive`: execution stalls while two checkpoints are unwritten.
A backup now waits for the earlier checkpoint. The one run since, on a starved machine, had a longest gap of 62 ms.

A backlog is now uploaded and verified on four streams. With 172 MB in segments of 2 MiB, on two cores and a busy disk, `BenchmarkArchive` gave 66, 33 and 61 MB/s on one stream,
and 83, 91 and 70 MB/s on four, in alternate runs. What four streams cost commits during a first upload has not been measured. An archive that keeps up stays on one paced stream.

## What the checks got wrong

- The outside checker's restore failed three times through its own fault. It split a request when it forgot the undone calls, it took the new log's epoch of 0 for a step back, and it waited for a look-up to lose a body that the archive now supplies.
- A test that damaged every first write let a mutant survive that never read a snapshot back: the damaged manifest had everything else repaired too. Each write is now damaged alone.
- A new SeaweedFS stores one object, and then none for 15 s.

## What is left open

- A manifest or a file of kept receipts that was uploaded for a snapshot which was never verified stays in the bucket. Pruning does not find it.
- A restore or a verification that reads what a pruning is deleting stops, and names the object. So does a verification after an interrupted pruning, or after a paused replica has published a snapshot that is older than a pruning kept. The next pruning removes those snapshots.
- A replica that was paused after it found an object damaged may replace that object after another has. The bytes are the same, unless the bucket damages that write too.
- A batch is uploaded and then verified, and the two never overlap. A snapshot's state takes one stream.
- No cloud bucket was tried, and so no real latency, Object Lock or encryption.
