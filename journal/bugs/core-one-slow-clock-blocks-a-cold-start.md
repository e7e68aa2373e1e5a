# After a power cut, one machine whose clock had gone back stopped the whole cluster

**Status: fixed.**

**Found by** an independent check of power cuts.

**How it showed.** One member booted with a clock that was 25 hours slow, and exited because its certificate was not yet valid. The others awaited it for as long as the clock was wrong.

**Cause.** Certificates were judged by the local clock, and are backdated by only a day.

**Fix.** A replica's chain is verified as of its own start if the clock is earlier. That goes for the peers' chains too, which may have been renewed later than this replica's. Expiry is judged as before.

A running replica still waits for the date of a renewal that was issued ahead, because ordinary TLS clients check that date. Clients' certificates still go by the clock, so the slow replica votes but refuses them.

**Test.** `TestAReplicaWhoseClockHasGoneBackStartsAndAcceptsItsPeers`. `TestARenewalThatWasIssuedAheadIsUsedOnlyFromItsDate` guards the renewal.

**Cost.** Replicas and the Go client accept a replica's certificate before its date.
