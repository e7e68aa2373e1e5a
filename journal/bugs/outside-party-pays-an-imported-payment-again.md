# A party that repeats one of its imported payments pays it twice

**Status: open.** Found by an independent check from the outside. It is fixed for new imports, and remains in ledgers that a5bef346 has imported.

**How it showed.** `import` gave alice to party 7, with her payment `rent`. That party's look-up found nothing, and its retry paid again.

**Cause.** Every imported id went into space 0.

**Fix.** A payment goes into the space of whoever would send it again. A line may name that party in a column `party`. Otherwise `--sent-by` decides for a payment that has an id, and debits only one party's accounts.
Without either, the import is refused: the owner and the operator may each have sent such a payment, and a wrong guess lets the sender pay twice. So the finder's script stops at the import. It passes with `--sent-by owner`, and its control with `--sent-by operator`.

**What remains.** A ledger that is already imported has those ids in space 0. Its parties must leave such retries to the write role. Two mends were designed, and neither was built.

| Idea | Why not |
|---|---|
| Search space 0 too, for each write of a party | It doubles the search for ever. The answer must depend on who owns the debited account, or a party could probe others' payments, and a kept receipt names no account. |
| Add a second record in the party's space | A record that moves no money answers a retry with a decline or a conflict, and both advise a new id. |

**Test.** `TestAPaymentIsStoredAsTheRequestThatWouldRepeatIt` in `internal/archive/importer`, and the script `import` of the command. `TestAPartyCanRetryAPaymentThatWasImportedForTheOperator` is expected to fail.

**Cost.** An import with parties may need one more flag. Lines of different parties never share an entry.
