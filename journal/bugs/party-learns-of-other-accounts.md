# A party learns some things about accounts that are not its own

**Status: open.** Found while parties were designed, and by an independent check of them.

**How it shows.**

1. A party with 1,024 accounts that may each be overdrawn by 2^53 can find any balance. It reserves nearly the largest balance for the payee, and bisects between `APPLIED` and `OVERFLOW`.
2. A declined credit says that the payee is unknown, closed, blocked or in another currency.
3. Positions show how many operations the ledger has.

**Cause.** A balance has 64 bits, so some credit must be declined because of the payee's balance. A party that can reach that edge can find the edge. `maxPartyOverdraft` bounds each account, and nothing bounds a party.

**What was tried, on paper.** None of these was built.

| For the balance | Why it fails |
|---|---|
| Bound one operation's credit | Holds add up. The test places 1,024 holds of 2^53 each. |
| Bound what holds may reserve for one payee | The decline then shows what others have reserved for that payee, to a party with one account. |
| Bound each overdraft so that all 2^32 accounts together are safe | That is 2^30, or 11 million euros: too little for a settlement account. |
| Divide the bound by the party's number of accounts | Earlier accounts keep what they have drawn, so the sum is harmonic, and the bound must be 2^58/n. A bank with a million customers could then use only 2^38 of its settlement account's overdraft. |
| Add up the party's debts only if the payee is near the edge | Whether that check runs depends on the payee's balance, so the edge only moves. |
| Keep each party's total debt, and bound it | This would work. But every transfer, by any writer, must then read both owners and update a sum. It would slow the plain transfer for a case that only an admin can create, by giving one party a thousand overdrafts of 90 trillion euros. |

For the second, one outcome could stand for all four reasons. But the payer's own balance shows whether a payment was made, so a payment of one cent from an account in each currency still finds an open account and its currency.
Only the difference between unknown, closed and blocked could be hidden, and a bank needs that to return a payment with a reason.

For the third, a position is the order of the one log. Receipts, `after`, cuts and the rewind after a restore all compare positions, so a party must be able to order them. Numbering each party's records apart would
need a count for each party at each position, and an assignment would renumber the past.

**Until then.** Keep the overdrafts of one party's accounts below 2^62 in total.

**Test.** `TestManyOverdraftsRevealNoBalance` in `internal/server` is marked as expected to fail.
