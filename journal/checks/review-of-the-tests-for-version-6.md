# A review of the tests that changed with cluster version 6

**Status: current.**

An independent review read every change to an existing test, checker, script, scenario or mutant from e27a0155 to 8930a7f8.
It did not judge new test files. It checked that the mutants' patches apply, but did not run the mutants.

## Weaker, and mended

| Check | What had begun to pass | Now |
|---|---|---|
| `books` | Version 6's declines and expiries out of turn at any version, and a net change over 64 bits that version 6 applies | The simulator gives the books the version. |
| `books` | `TOO_MANY_CUTS` for the second cut of an entry | That reason counts only after four cuts. |
| The simulator's look-ups | "Id expired" for any unused id, once any id was forgotten | A recent UUIDv7 must be called absent. |
| The model of the write-ahead log | A disk that disowns its history after harmless corruption | Entries must possibly have been lost. |
| `newForgetfulPair` | With ten seconds always retained, no retry after a stall met an expired record | The old tests have their old settings, and a new test has the ten seconds. |
| The outside checker's final reads | Any pace | Without an archive, the limit is 30 s in all again. |

## Still weaker or narrower

- The lab and the outside checker give the books no version, so they accept the results of either. No check sees an expiry out of turn in a log's last entry.
- With an archive, the outside checker's final reads need only one record in each 30 s.
- `scenarios/payments.toml` demanded commits within 7 s of the primary's death, or 2 s in a small run. Only the checker's 10 s bounds that now.
- `reseated-unawares-then-stalled` waits for readiness before a write. The old script fails: the write is refused just after the replica gets its vote.
- Half as many simulator seeds run at the newest version without upgrades. The others now upgrade from version 5. The default seeds also pass with the old draw.
- The README's known issues count toward no budget of words.
- The lab and the outside checker delete the default watermark at each start. That keeps their faults, but neither tests a default watermark that survives.

## Right corrections

- `TestOldReadsFallThroughToTheArchive` accepts a refusal for a kept receipt in an outage, as the manual says, and rejects the bare receipt. That look-up is less available than it was.
- Both checkers, and the version 4 scripts, allow "id expired" where an id may be forgotten. The simulator now rejects "absent" for a forgotten id.
- With `retain_ids` at version 6, one id may close a second, where eight were needed. The test of an opening with an expired id is pinned to version 5.
- The test of waiting sockets has the same counts and limit, and no longer measures stalled handshakes too. It replaces the server's own limiter.
- `codes_test.go` makes its late read with a hung replica, since a poll now ends in time. `stall_test.go` executes each prompt change of settings.
- Tests that damage a manifest also damage its new copy. Tests that put an image back also delete the new watermark.
- The archive's end-to-end test waits out the ten seconds. The simulator retries `ErrUnverified`, although no default seed needs that.
- `apitest` models forgotten ids and the latest record's time. Tests of `flow` may import `knownbug`.

## As strict or stricter

`operate.txtar` repeats a command only on named errors. The rules `served`, `revoked`, `time` and `replaced-awaited`, the simulator's margin,
and the tests of statements and of emptied predecessors are stricter. The other changes add cases or follow moved code.

## The guarantees

`docs/guarantees.md` drops no promise of safety. It is narrower in three ways: openings and look-ups get "id expired" in more cases,
`retain-ids` closes seconds with few ids, and a test copy that has removed a slot can make the real replica exit.

## A seed that fails

Seed 1000000206, beyond the default seeds, misses "a sound quorum carries the load within 5 s" at 8930a7f8, also with the old check of the margin.
It passes at e27a0155. It was not traced.
