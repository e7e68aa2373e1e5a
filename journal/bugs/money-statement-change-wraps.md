# A statement showed a very large debit as a credit of another amount

**Status: fixed.**

**How it showed.** An independent check of payments paid two legs of 5×10^18 from an account that held that much, and had an unlimited overdraft. Both balances still fitted in 64 bits. The statement's line said +8446744073709551616.

**Cause.** The ledger bounded only the balances that a transaction leaves. A line's change is the net, cut to 64 bits, and the check that lines add up wrapped in the same way.

**Fix.** From cluster version 6, a transaction or hold gets `OVERFLOW` if any net does not fit. That check comes after all others, so `verify` gives earlier records their old declines without knowing their version. A statement that meets such a record from an earlier version fails, and names its position.

**Test.** `TestNoLineShowsAChangeThatHasWrapped`, at both versions. The script that first showed the bug expects a line with the true change, and so cannot pass now that the transaction is declined.

**Cost.** A net change that does not fit in 64 bits must be split over two transactions.
