# An account's records left out operations that were declined because of that account

**Status: fixed.** Found by an independent check of clients' records.

**How it showed.** `ReadLog` with an account's filter lacked a declined increase of a hold, and a transaction whose condition on the account had failed.

**Cause.** The filter looked only at legs. It was one of six copies of the rule for which accounts a record names.

**Fix.** `Record.Names` is the rule, and counts conditions and the declined account. The fast filters are derived from it, or tested against it: see [the design](../what-a-party-sees.md).

A resolve or an adjustment that is declined because of its hold, such as with `HOLD_EXPIRED`, stores no account, and so matches no filter.

**Tests.** `TestAnAccountHasEveryRecordThatNamesIt` in `internal/server`, and `TestEveryFilterFollowsTheRuleOfNames` in `internal/execution/statemachine`.

**Cost.** A filtered scan expands each declined record that is neither a transfer nor a transaction.
