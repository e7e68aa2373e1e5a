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
| Overwriting | Only a damaged object | A bucket that only creates, as first planned, could never mend one bad upload, and the archive would stop there. |
| What `backup` is | A change of settings that changes only their version | An entry of its own. Every change of settings needs a snapshot anyway, since records do not show such changes. |
| What `archive skip` is | Leave for history to expire | Moving the archived position on, which would also give up what is still retained when the bucket returns. |
| Compression | None | In the prototype zstd saved 5%, and it would spoil ranged reads. |
| Credentials | The environment, or AWS's credentials file | Instance roles. The library's client for them asks a metadata address, and that could not be tested. `credential_process` reaches them. |

**A `file://` path that is local to each machine** looked harmless, because the verifier would find nothing. That guess was wrong. Roles change after a failure,
so a replica soon verifies what it had itself uploaded in an earlier attempt, and the archive is scattered over the disks. So the first uploader writes a random mark,
the log records it, and every later task must find the same mark. That also catches a share that is no longer mounted.

## What is left open

- A blob that was uploaded for a snapshot which was never verified stays in the bucket. Pruning does not find it.
- Pruning may delete a part of an old snapshot just as a new snapshot comes to have the same bytes. `archive verify` then names the part, and a restore starts from the snapshot before.
- A replica that was paused after it found an object damaged may replace that object after another has. The bytes are the same, unless the bucket damages that write too.
