# A party that repeats one of its imported payments pays it twice

**Status: open.** Found by an independent check from the outside. The second payment is fixed. In a ledger that a5bef346 has imported, the party's look-up still finds nothing.

**How it showed.** `import` gave alice to party 7, with her payment `rent`. That party's look-up found nothing, and its retry paid again.

**Cause.** Every imported id went into space 0.

**Fix.** A payment goes into the space of whoever would send it again. A line may name that party in a column `party`. Otherwise `--sent-by` decides for a payment that has an id, and debits only one party's accounts.
Without either, the import is refused: the owner and the operator may each have sent such a payment, and a wrong guess lets the sender pay twice. So the finder's script stops at the import. It passes with `--sent-by owner`, and its control with `--sent-by operator`.

**A second fix, for ledgers that are already imported.** Those have the ids in space 0. A gateway now looks for a party's write there first, among the imported positions only.
If the same body is there, and the party owns the debited accounts, the operation gets its first receipt and stays out of the log. Imported history never changes, so this needs no new format, and works at version 7.
On real processes, with a directory that a5bef346 had imported, the retry paid again before, and is a duplicate now.

| Idea | Result |
|---|---|
| Search space 0 in execution | Every replica would search twice, and only from version 8. |
| Add a second record in the party's space | A record that moves no money answers a retry with a decline or a conflict, and both advise a new id. |
| Use the gateway's pre-check | That is skipped when the disk stalls, and when a receipt proves stale. |
| **A look-up at the gateway that is never skipped** | Chosen. A kept receipt names no account, but the retry does, and the digest shows that the bodies are equal. |

**What remains.** A look-up has no body. If it fell back on space 0, a party that asks about a new payment of its own could be shown the operator's, and so never send its own. A retry gives the true answer.
A retry still pays at a replica of a5bef346, or if it overlaps the assignment that gives the party the debited account. So does one whose memo [that import had changed](leads-import-changes-line-ends-in-a-memo.md), since the bodies differ.

**Tests.** `TestAPaymentIsStoredAsTheRequestThatWouldRepeatIt` in `internal/archive/importer`, the script `import` of the command, and `TestAPartyCanRetryAPaymentThatWasImportedForTheOperator` in `internal/replica`.
`TestAPartyLooksUpAPaymentThatWasImportedForTheOperator`, also there, is expected to fail.

**Cost.** An import with parties may need one more flag. Lines of different parties never share an entry.
In an imported ledger, each id of a party is tested against the index's filters twice. A write with a false positive first waits for a linearizable read, as do all of a party's writes whose ids the index has no filters for.
