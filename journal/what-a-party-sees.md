# One rule says which accounts a record names, and a party's feed has a version

**Status: current.**

## The problem

Six functions decided which accounts a record touches, and they differed. A sweep of zero was in a party's statement but not in its log. An assignment was in the log but not in the statement.
A party read captures between others, and was told that open holds had ended, and that ended holds were open. And a feed silently changed its filter at each assignment.

## The rule

`Record.touchedLegs` and `Record.Names`, in `ledger/filter.go`, are the rule for an expanded record. The filter of the log and `Sight.Redact` call them.
Scans cannot afford to expand each record, so `EffectFinder.Effects` is the same rule on ordinals, and the two prefilters now call that. `NameFilter` searches bytes.
`TestEveryFilterFollowsTheRuleOfNames` checks on random logs that the effects equal the rule, and that no fast filter drops what the rule selects.

A condition names its account, but is no leg. So it puts the transaction on an auditor's statement of that account, and does not show the transaction to the account's party.

These are nanoseconds for each decoded record, to filter, expand and redact it, in three alternating runs on quiet cores. The mix is a random log of version 7, with every kind and many declines.

| Records and selection | a5bef346 | Now |
|---|---|---|
| Transfers, one account | 10, 11, 11 | 12, 14, 15 |
| Transfers, a party | 15, 16, 17 | 20, 21, 25 |
| The mix, one account | 150, 156, 168 | 236, 255, 264 |
| The mix, a party | 720, 745, 826 | 177, 193, 278 |

## Posting lists

Assignments and conditions now have postings, so a list of a5bef346 would give a short statement.

| Option | Result |
|---|---|
| Find an account's assignments in the state | The list of assignments has no positions. |
| Keep old lists if the ledger has no assignment | The first assignment would outdate them all, and nothing says whether a list's range has a condition. |
| **Add a format number to the stamp** | Chosen. Each build refuses the other's lists, so a rollback is safe too. In the archive, each format has its own directories, since a builder takes its place from the names there. |

## A feed through an assignment

A party sees the whole past of the accounts that it owns now. So an assignment changes pages that a feed has passed.

| Option | Result |
|---|---|
| Filter by the owner at each record's position | The new owner would lose the past, and the former owner would keep it. Owners' history has no positions either. |
| Show the assignment to both owners, and let the reader catch up | How much of the past a page had depends on when it was read, so the reader counts some payments twice. |
| Send the account's past when the feed reaches the assignment | Positions would no longer rise, and the past may be years of the archive. |
| End every party's feed at any assignment | One party's new customers would stop all feeds, and each party would learn their number. |
| **Give each party's set of accounts a version, and end the feed when that changes** | Chosen. |

The version is a count and a hash of the party's reassignments. Those are derived from the list of assignments, so no stored format changes, and every replica has the same.
The replica keeps nothing for a feed, so polling, a front and a change of replica all work alike. The version is checked before and after each page's scan, and a page that overlapped an assignment is read again.

Two changes end no feed, because they outdate no page: an account that was opened at or after the feed's position, and, for a feed of one account, any other account.

The pages of a cut at first had no version, so [an assignment between two of them](bugs/party-cut-across-an-assignment.md) gave an account without its open holds. Their token now carries the ownership.
