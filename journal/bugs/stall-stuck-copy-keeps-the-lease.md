# A replica whose copy was stuck kept every donor's only lease, so another replica's rebuild never ended

**Status: fixed.**

**How it showed.** It was suspected from reading, and then shown in the rebuild's test network. One replica asked for its lease with every poll and fetched nothing, as one does whose disk hangs.
A second replica needed a lease, because checkpoints came faster than it could copy their state. It lost its target 245 times in 20 s.

**The cause.** A poll renewed a lease, whether or not its holder was still copying.

**The fix.** If another receiver wants a later checkpoint, a holder loses its lease at any donor from which it has requested and awaited nothing for ten seconds.

**The test** is `TestAStuckCopyDoesNotKeepTheLeaseFromAnother` in `internal/replica/rebuild`.

**The cost.** A copy that pauses for that long, while another runs, may have to fetch the balances of a later checkpoint.
