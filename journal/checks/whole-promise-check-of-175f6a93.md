# The whole promise check on one commit, 175f6a93

**Status: current.**

All 225 runs took 92 minutes, with 30 cores booked on 28 of a machine's 32. Other work shared those cores. For the last half hour that included CI, at load averages of 300 to 500.

Of the 217 runs without a planted fault, 199 passed, 17 broke a promise, and one was inconclusive. None lost an acknowledged write, changed the order, or ran an id twice. Seven of the eight planted faults were caught.

| Runs | What broke | Cause |
|---|---|---|
| `moving-target`, `site-fire`, `standby` | Writes were refused for lack of space. | The three ran side by side, and filled the machine's disk: it had 1 to 2 GB free just then. The check books cores, but no disk space. |
| `hostile/payments`, with 5 and 7 replicas | A cut came too soon. | [The checker was wrong.](../bugs/check-forbids-cuts-while-time-stands-still.md) |
| `hostile/chaos`, 3 replicas, seed 2 | No restart within five minutes. | A member was put on [a snapshot from before its wipe](../bugs/stall-snapshot-from-before-a-wipe.md) while another restarted. That is an open bug. |
| `broken-copies-many-accounts`, 5 replicas | No write for over 10 s. | Loading five million accounts [took 10.9 s](../bugs/promise-restart-outlasts-p5-on-slow-memory.md). The run got 2.7 of its 8 cores. |
| `hostile/flood`, all sizes; `hostile/bad-disks`, 7 replicas | No write for 5 to 14 s, while status said "available". | Not traced. The runs got 0.9 to 2.1 of their 4 cores. |
| `grey-primary`, 3 replicas | It did not settle within a minute. | Not traced. The run got 1.5 of its 4 cores. |
| `black-box/every-fault`, 7 replicas, seed 2; `black-box/long-freezes`, 5 and 7 | Receipts were dated 105 to 267 ms early. | Not traced. The promise is 0.1 s plus the network's delay. The checker allows for no delay, and none was measured. |
| `black-box/archive`, all sizes | Five pages of the log ended although they had room. | By reading: a page of archived history makes only one scan, and so ends with its segment. The manual says to go on until `at_end`. |
| `planted/log-is-not-synced` | The planted fault lost no write. | All five replicas found that their disks lacked history, and stalled. So the case no longer tests the checker. |
