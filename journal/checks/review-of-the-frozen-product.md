# A review of the frozen product

**Status: current.**

An independent check of seventeen changes between e3f153ca and ccb4d973, mostly by reading. It asked whether a change could lose a write, give a wrong answer, leak between parties, deadlock or race.
It found no bug.

## What was read

| Change | Verdict |
|---|---|
| e9b870a3: execution runs the reads that wait for it | Sound. `accept` and `run` lie under one hold of the lock with no return between them, so each read that is accepted runs. It runs after `publish`, and so sees whole entries. A mutex and a wait group order the memory. The three reads use only memory. A panic on either goroutine ends the process. |
| 4d8213fc, 87084ec6, a35dc420: pages that are read ahead | Sound. The key has the tenant, the account, the token, the limit and the direction. A page goes to one caller, who first makes a linearizable read of its own. A party gets no such page. Eight pages wait at most, each for a second. Pooled records are copied before their memory is given back. |
| 4d8213fc: `wirejson`, and transfers without messages | Sound. Escapes, unknown enum numbers, oneofs and empty fields agree with protojson, and a test compares every message of the schema. The list is field 1 in all four responses, and no code in the server reads it back. |
| 447c026d: one account of a cut on the shared connection | Sound. A request for a page never shares a batch, and an offset beyond the cut's end is clamped. |
| aba8b309: the owner in the row | Sound. An assignment, the end of a standing and a restoration each set the copy. A restoration is right whether the assignments come before or after the rows. The highest party and the first slot do not collide. |
| 412997cd: signatures of open holds | Sound. A new hold, an adjusted one and a restored one all pass through `changeHolds`. The signature and the count of holds come from the same nets, which keep an account whose legs cancel. No group's memory is reused while a snapshot exists. |
| 4f82f181, 5e11ee0b, 61d63a62, 8872009c: smaller objects | Sound. The state machine is replaced only while the directory is being opened, before any part copies its pointer. `BeginInstall` still goes through the state machine. |
| 7659eabc, 86d4e1c7: new files | No line of code differs. |
| 8216e9ca: cheaper seeds | Sound. `yields` is false whenever no peer is forked. Five packages' own tests no longer run under the race detector. Those packages start no goroutine, and the step `test` still runs them. |
| 774e9a59: `--as` | Sound. The flag now leads to a certificate or to an error, and never to plain text. |
| 8d217bed: a donor's read gate | Sound. The gate is first come, first served, always admits one read, and holds no lock during a read. |
| cbdd87ae: a primary that starves a follower | No loop was found. The starved follower counts in the successor's trial, and the former primary's breaker stays open until its link to that follower passes. The two tests that now thin every link to the follower keep their rates and assertions, and are as strict. |
| 7d733593: posts in a request of their own | Sound. A later call can overtake a post, but the client promises no order between calls that overlap. |

## What was run

The tests of `wirejson`, and the new unit tests of owners, signatures, encoded lists and read-ahead, passed. So did the two tests of reads beside execution, under the race detector.

Those two read only balances. So a temporary test opened and posted 80,000 holds under the race detector, while two readers looked holds up and a third scanned them.
64,481 look-ups and 855 scans met open holds. Each saw a whole entry, and there was no race.

No cluster and no seed was run. Shutdown, installs and rollbacks beside such reads were only read.

## Small things that are left

- The eight places for pages that are read ahead are not shared out among certificates. One reader can take them all, which costs the others only speed.
- A donor compresses a piece inside its read gate, so the depth limit takes that time for the disk's.
