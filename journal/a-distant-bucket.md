# The archive expects a slow bucket that fails

**Status: current.**

## The problem

Amazon S3 takes tens of milliseconds a request, answers 503 while it scales, and breaks downloads. We had tested only against a sound service on loopback. Behind a stand-in with those faults:

| Fault | At 862f73da | Now |
|---|---|---|
| One upload in 20 gets 503, with a backlog of 5 MB in 300 segments | Not archived in 30 s; 28 MB read to upload 4.6 MB | 9 s; 4.8 MB each way |
| One download breaks off | `restore` and `archive verify` fail | Both go on |
| A past balance by time, in 1,300 segments, at 0.2 s a request | No answer in 45 s (18 s just before this work, since a retry then kept its descriptors) | 9 s |
| The same at 1 s a request | not run | 83 s |

## The decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who retries | The client library, six times, with a body that can seek | A loop of our own: it would repeat the library's list of passing errors. Only 409 `ConditionalRequestConflict` is missing from that list. |
| Where an upload's bytes wait | On disk, read twice: for the MD5, and paced for the wire | In memory: one read, but the part would then leave in one burst, which pacing exists to prevent. |
| A listing or an error that breaks off | The transport reads it whole, so that the library sees a failed request | Retrying in each caller |
| A download that breaks off | A new request from the last byte. It fails after six in a row that bring no byte. | A limit for each object: large objects would fail first. |
| Multipart uploads | Above 128 MiB, with `If-None-Match` on the last request | The library's high-level upload: for a checksum it buffers each part in memory. |
| A search by time | Eight probes a round, so at most eight rounds of two round trips in the tests | One probe at a time: about 34 rounds. Listing all names: 500 requests for a quiet year. |
| The limit on an old read | 8 s without an answer from the bucket | 8 s in all: no retry could end a longer chain. |
| An interrupted verification | `--start POSITION`, which begins at the snapshot before | A file of state: the command would need a place for it, and would have to trust it. |
| Amazon's dual-stack endpoint | Off if the URL names another endpoint | Off by default: a firewall that allows what 862f73da used would stop the archive on upgrade. |

After an early refusal, net/http may still be reading the body while the library rewinds it for the next attempt. So the transport lends the body for one round trip only.

A search now passes around a damaged descriptor that it does not need. Before, damage to the first descriptor failed every read by time.

## A restore

`BenchmarkArchive -distant -accounts 8000000` restores 3.5 GB from SeaweedFS, through a proxy that adds 100 ms and fails one request in twenty. The aim was 300 MB/s, which is 2 TB in two hours.

Three runs on 18 cores gave 1,231 (the mean of three restores), 1,268 and 1,159 MB/s, after 1.8 s for the plan. The bucket and the restored directory were in memory, so a real disk or link binds first.

## What binds now

- A restore makes 16 requests at once, so segments must average 2 MB for 300 MB/s at 100 ms. A quiet ledger seals a segment a minute, and restores about 150 of those a second, which is a year in an hour.
- The rest of an old read is a chain of about 30 requests: the levels of posting lists in turn, and two requests for each block.
  The Go client meanwhile sends the read to another replica every 5 s or so, which multiplies the requests but does not end the first.
- The library sends a region that it does not know to us-east-1, and does not always retry its one request for a bucket's region. Give `region` in the URL.
