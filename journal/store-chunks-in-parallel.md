# A fast copy verifies and writes its chunks in parallel

**Status: partly superseded.** [A pipeline](rebuild-at-the-links-speed.md) has replaced the batches.

**The problem.** With no cap on the links a copy reached about 300 MB/s. We aimed for 600, indexing included, which is 2 TB in under an hour.

## Where the time went

The machine had far more work than processors, so wall time said little. We took a CPU profile of a receiver that copied 3 GB with rate control off, onto
a file system in memory, and timed each lane.

| Stage of the receiver | Processor seconds for each GB | Threads | Busy at 390 MB/s |
|---|---|---|---|
| Reading and decrypting | 1.3 | one for each donor | |
| Verifying, which is SHA-256 | 1.2 | **one** | 75 to 95% |
| Writing, of which 0.4 was a copy into aligned memory | 1.1, and the wait for the disk | **one** | 70 to 95% |
| Indexing | 3.2 | up to four, of which two or three were in use | |
| The index's filters | 0.9 | one | |

Each donor's reads took 35 to 50% of one thread, for 130 MB/s. So one donor can supply about 300 MB/s, and until [the weights](fixed-donor-weights.md) a near donor supplied nearly everything.

Two serial stages were each nearly full, with only 8 MiB of slack between them and the signal to back off. At 600 MB/s that is 13 ms. The signal was on at
nine ticks in ten, so with rate control on, the copy settled well below what either stage could do.

## What we changed

- **One job verifies and writes the chunks that have arrived, on up to four threads.** That replaces two serial stages, and keeps several writes in the disk's queue. On a slow link
  a job has one chunk, and uses one thread as before.
- **A chunk is written from the frame in which it came.** Large frames now end at a page boundary, so the copy is gone.
- **64 MiB may wait for the disk,** and the copy backs off at 32. Four segments may wait in memory for the index, so that none is read back and hashed again.

Larger writes and preallocation gained nothing that we could tell from noise, on this machine's disk: 600 to 1,000 MB/s in most trials of each form. We did not adopt them.

## What is left

The receiver needs about 7 s of processor for each GB, more than half of it for the index. At 600 MB/s that is over four cores, of the six that a replica uses by default.
The lab cannot show 600 MB/s on its one disk, which would have to read and write that much at once.
