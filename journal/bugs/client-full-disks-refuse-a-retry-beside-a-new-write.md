# With full disks, a shared Go client called the retry of a paid transfer "refused, not committed"

**Status: fixed.**

**How it showed.** An independent check of the clients kept trying new transfers on full disks. About half of 600 retries of paid transfers, made through the same client, failed with `ErrNoSpace`.

**Cause.** The client joins several callers' writes in one batch, and a replica refuses the whole batch if any id is new.

**Fix.** After such a refusal, each call that may be the cause is sent again alone (`client/split.go`).

**Test.** `TestARetryGetsItsReceiptBesideANewWriteThatLacksSpace`. `TestARefusalOfUndatedIDsSparesTheOtherCallsOfTheBatch` now expects the one more request.

**Cost.** While disks are full, a refused call takes one more request.
