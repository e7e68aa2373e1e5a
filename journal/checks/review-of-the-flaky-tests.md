# A review of the tests that were changed to stop them from failing now and then

**Status: current.**

Some tests failed now and then on a starved machine, and were changed. An independent review planted the bugs that they guard against. One change let a planted bug through, and that is mended. Another is slightly looser, and is accepted.
The review also attacked the two changes that shorten a restart, and found no fault.

## The changed tests

| Test | Change | Planted bugs | Verdict |
|---|---|---|---|
| `TestPages` and `dev.txtar` | [A write's receipt may say "already committed"](../bugs/checks-first-call-is-taken-for-no-duplicate.md) (017df1da) | A command that sends every write twice passed both, and also the new example. A page could also leave the words out of a real retry. | **Looser, and mended.** `TestPages` now allows the words only for a command's first use, and ends with new payments until one lacks them. It catches both bugs. A single needless resend still passes, as the API allows it. |
| The API's tests of memory | [`liveHeap` measures again while the process allocates](../bugs/checks-heap-is-measured-while-the-server-reads.md) (4ad3053c) | A quota three times too large failed three of the five attacks, and an eviction that closes nothing failed four. The old measurement failed the same ones. The fifth failed once large requests were not refused either. | As strict. In the three tests that were traced, no measurement was repeated more than once, so no timeout had time to free memory. |
| The two tests of the bound on readers | [The server's timeouts are off](../bugs/checks-stalled-readers-time-out-during-their-test.md) (9ac4d897) | A bound of 1,025 failed both. One share for all certificates failed one, and places that are never freed failed the other. | As strict, or stricter. |
| The tests of `internal/server/node` | [They use the default `Tuning.Taken`](../bugs/checks-restarted-node-is-taken-for-a-second-process.md) (017df1da) | A second process that never gives up failed `TestSecondProcessOnASlotGivesUp`. A restarted one that gives up at the first report failed `TestEveryReplicaIsWipedInTurn`. | As strict for the setting that ships. No deadline has changed. |
| `operate.txtar` | [It waits for the log to age, and does not sleep](../bugs/checks-sleep-is-taken-for-the-age-of-the-log.md) | A dry run of retention that ignores the age of an idle log failed it. | The same output and exit status, with no bound on how fast the log ages. Its first try would have been accepted if the oldest record were under a second old, so the script now makes sure that it is older. |
| `operate.txtar` | It repeats `set rebuild-max-rate`, and a write before the founding, until each gives the expected result | None; it was only read. | **Slightly looser:** a command that fails only now and then passes. Accepted, since a paused replica rightly causes that. |
| Two tests of a resumed cluster | They share a body (683c5383) | A replica that never objects to a peer failed both. | The same steps and assertions. |
| Two tests of a thin primary under jitter | They share a body (683c5383) | None. Both are expected to fail, and still fail at their assertion. | The same figures: half of what four followers need is the old limit of twice the rate. |
| The simulator's start-up, and a test that had a copy of it | They share two functions (683c5383) | None; it was only read. | The same draws in the same order. The test's clean-up now also stops its tasks. |

## The changes that shorten a restart

Both are part of [one fix](../bugs/promise-restart-outlasts-p5-on-slow-memory.md).

| Change | What was tried | Outcome |
|---|---|---|
| The hash tree is built once (c58a0ad0) | 400 restorations of up to a million accounts, in random pieces, some with a wrong estimate of the count, and then 70 more openings | The tree equalled that of the accounts which were never restored, and the root equalled a direct sum. Every check word of the table was right. The code does not depend on the cluster version. |
| | A wrong node of the first level, and a wrong overdraft or balance with a check word to match, during a restoration | A read of the account reported each. A wrong node now also makes the root wrong, where it used to spoil only its own accounts. |
| The peers are asked while the log is read (a08eaac5) | Peers that name another log after a delay, with short and long histories, under the race detector. The disk began to fail at each of its calls in turn. | No file changed, no question outlived the start, and no goroutine was left. The verdict is still for the roster in the log. A start cannot be cancelled, before or after the change. |

The second in which peers must answer now ends sooner. So a peer that begins to answer during a long scan no longer counts. That is the known case of [peers that answer late](../bugs/operator-wrong-directory-is-changed.md).
