# Version 8 changes each format in one place, behind one named rule

**Status: current.**

## The problem

Commit a5bef346 was released with cluster version 7, so that version's outcomes, state hash, protocol and stored bytes are frozen.
Several fixes need to change those, and were made side by side. One version for each fix would have meant as many upgrades, and as many paths to keep.

## What was agreed before the fixes

- All of them share version 8. A cluster behaves as a5bef346 does until the upgrade is finalised, and a5bef346 can read whatever this build has stored until then.
- A change of execution is one named field of `statemachine.Rules`, which the ledger gets through `ledger.Context`. A change of the protocol or of a message compares the roster's version with `vsr.Version8`.
- A stored record says by itself which form it has. A reader never needs to know the version at the record's position.
- The encoding of operations in the log does not change. So a retry that crosses the upgrade compares equal, and clients of a5bef346 keep working.
- A fix that changes only what is read, such as what a party sees, has no gate. It mends ledgers that are already stored.
- A message gains only fields whose zero value means "as before". What a client must understand is sent only if its `understands` is at least 8.
- An archive has no finalising. An object that a5bef346 cannot read is written only from version 8 on.
- Derived files, such as posting lists, carry their own format number, and are made again if it differs.

## The changes

| Format | Change in version 8 | Gate |
|---|---|---|
| The timeline of terms | A change's limits leave out the table of fronts. | `Rules.TermsOmitFronts` |
| The roll call | [All members but one go on by default](four-disks-restart-by-themselves.md), and members without seats count. No message changes. | The version of the caller's latest roster |
| Posting lists | [Assignments and conditions have postings](what-a-party-sees.md). The stamp and the archive's directories carry the format. | None: each build ignores the other's lists |
| Pages of the log | A party's page and request have `ownership`, outside `fields_checksum`. A failure has `reassigned`, inside it. | None: a5bef346 ignores the first, and so never gets the second |
| Settings | The list of earlier logs may go on, after a zero entry, with the logs that a restore or a salvage has replaced. `Health.forks` and a front's policy repeat it. | `vsr.Version8`, when the log begins; `understands` of 8 in a ping |
| `wal/stamp` | A new file, which holds its own birth time, that of `wal/`, and the view and commit that the disk has reached. | None: a5bef346 ignores it |
| An adjustment's record | [It may list only the changed legs](what-an-operation-costs.md). A flag beside `captured` says so, also in the API. | `HoldRules.ListsChangedLegs`; `understands` of 8 |
| An adjusted hold's row and records | A flag says that spent legs still count. | `HoldRules.KeepsSpentLegs` |
| The record of a resolve or an expiry | [It also has the hold's spent legs](bugs/party-feed-never-ends-a-hold.md), after a zero byte. No reader gets those. | `HoldRules.NamesSpentLegs` |
| Outcomes | A party's rights to a hold, the limit on the bytes of holds, and the order of a guarded transaction's declines. | `Rules.Holds`, `Rules.OrdersGuardedDeclines` |
| A forwarded batch | Two fields carry its surcharge. | None: a5bef346 ignores them |
| The dates of thinned ids | A last zero marks a log whose thinning has all been at version 8. Any other log [doubts unpunctual ids](bugs/storage-forgotten-id-from-a-fast-clock-looks-absent.md). A marked log [keeps each cut's receipt](bugs/api-expired-id-reads-as-an-expired-cut.md). | `Rules.DoubtsUnnotedDates` |
| The dates of a party's thinned ids | [Near and far dates have a cover each](bugs/party-uuidv7s-in-doubt-for-ever.md), under the party's number plus 2^16 or 2^17. | `Rules.SplitsPartyDates` |
| The list of generations | The last generation also notes the seats that are given between cold starts. | The version of the entry's roster |
| The table of writers | [An import that names its senders](bugs/party-payment-taken-for-an-imported-one.md) writes as an admin. | None: only this build imports at version 8 |
| A bookmark | It may end with [the entry through which every member has stored the log](a-start-reads-what-it-needs.md). | The version of that entry's roster |
| The hard state | It keeps the old end of a log with a hole, in bytes that a5bef346 ignores and stores as zero. | None |
| The directory of replicas | A moved replica's location has the address that it left. | `Layout.AddressLeft` |
| A rebuild's messages and files | [Polls say what a pinned copy lacks](pin-when-following-stalls.md), an inventory says that a lease lacks room and how much the donor has gained since, and a beacon may limit the log. An empty file `checkpoints/leased-…` records the lease. | None: a5bef346 ignores them all |
| The download of posting lists | [A poll may name a position, and an inventory a list](where-the-bytes-go.md). Two new messages fetch its pieces. | None: a5bef346 offers no list, and so gets neither message |
