# `ListHolds` is slow among wide holds, and a few callers overload a replica

**Status: open.**

**Found by** an independent check of the limits.

**How it shows.** Among 60,000 holds of 256 legs, a page took 0.55 s, even for an account with four holds. For [a busy payee](money-listing-a-busy-payees-holds-is-sixty-times-slower.md) of 10 million holds, a page took 2.5 s. There 32 concurrent callers got no page in 30 s, and another certificate's `Activity` took up to 13 s.

**Cause.** `Snapshot.ScanHolds` decodes every hold whose signature matches. A hold of twenty or more accounts sets nearly all 32 bits, and so matches everyone. A scan is also one step that cannot be cancelled, so scans pile up when their callers ask again.

**Possible fix.** Give wide holds a wider signature, and scan in bounded steps. No fix has been tried yet.

**Test.** `TestAPageOfHoldsDecodesFewWideHoldsOfOtherAccounts` in `internal/execution/ledger` is expected to fail. It counts decoded holds, and does not show the scans that pile up.
