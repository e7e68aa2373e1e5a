# With a `vacate` shorter than `heartbeat`, a healthy cluster swapped a member for its standby at every heartbeat

**Status: fixed.**

**How it showed.** With `heartbeat = "1500ms"`, `election = "4s"` and `vacate = "1s"`, an idle cluster changed its members every 1.5 s.

**Cause.** Silence was measured from the last heartbeat that was answered, and nothing compared `vacate` with the other timeouts.

**Fix.** A cluster file whose `vacate` is not more than its `election` is refused. The election timeout can grow at run time, so the primary also never vacates or swaps before four have passed.
With less, the simulator found that a primary which lost all its links took the seat of a healthy follower before it resigned.

**Test.** A case in `TestAnErrorComesWithItsKeyAndRemedy`.

**Cost.** A file with such settings must be corrected before its replica starts.
