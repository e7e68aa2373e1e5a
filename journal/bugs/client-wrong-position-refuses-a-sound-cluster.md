# One replica's wrong position made a Go client refuse a sound cluster

**Status: fixed.**

**How it showed.** An independent review gave a fake replica a last position that was one too high, as after a retry that it had wrongly executed anew. The client's receipt was right. But after a failover,
every sound replica refused the client with "this cluster's log has gone back". That lasted until others had written more, and so for ever if the client was the only writer.

**Cause.** The client [remembered the position in every response](client-follows-a-cluster-that-went-back.md). A second replica confirms receipts, records and reads, but not the position that comes with a receipt or a page.

**Fix.** The client remembers only the positions of receipts, records, balances and look-ups. Those are all that its caller is shown.

**Test.** `TestOneReplicasWrongPositionMakesNoClientRefuseTheCluster`. **Cost.** None.

**Review.** An independent review read the fix, and found that the client still remembers the position of every receipt, record and read that its caller is shown.
