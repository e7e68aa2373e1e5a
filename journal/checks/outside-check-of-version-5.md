# Three runs of the outside checker at version 5, and all three failed

**Status: superseded.** The code has changed since, and [later checks](../README.md#checks-of-the-promises) followed.

They ran at 9f719560, with `blackbox/run -every`, on a machine with a load of 50 to 107 on 32 processors. Nothing has been mended since.

| Flags | Acknowledged writes | Violations |
|---|---|---|
| `-seed 8101` | 27,183, until the run ended early | `lost-write` and nine other rules, all from one `copy-meets` |
| `-seed 8102 -retain 30s -dated-ids` | 393,755 | One `standby-awaited` |
| `-seed 8103 -retain 30s -earlier` with 21020fdc | 498,815 | One `invites` |

## A copy took two real members, and answered real clients (8101)

The copy began from snapshots of members 2, 4 and 6, with 0 and 3 blank. The real 0 and 3 were then made to reach the copy in place of the real 2, 4 and 6.

1. The real primary heard nothing from 0 and 3, and vacated their seats after 2 s, which is this seed's `vacate`. They were then in touch with no primary.
2. The copy's cold start had gone without those two slots, so `wasLeftOutOf` held, as it does after a `resume`. Two seconds later both set their data aside, and rebuilt from the copy.
3. For 1.4 s, until the links were mended, they served the copy's ledger at the real addresses. At least 50 writes that they acknowledged are not in the real log. Reads were stale, and ids that the real log held ran again on the copy.
4. The real cluster went on with three members. The other two waited for `ledgerlog set-aside`, and status said so.

The copy never stopped, so "at most one serves" did not hold. The cause is the rule by which a replica returns unaided after a `resume`: it can't tell such a copy from that case.
**Mended:** [that rule is deleted](../no-replica-changes-branch.md).
One shorter run, `-seed 8101 -only copy-meets -duration 70s`, passed. It draws other snapshots and directions, so it did not show this. The episode now always plays the worst case too.

## Three silent machines (8102)

After a power cut, members 2 and 6 and the standby stayed down, and no write was taken until the standby returned. That is [a known bug](../bugs/protocol-silent-standbys-block-a-short-cold-start.md).

## A retry of a committed write was refused as stale (8103)

Nearly four minutes after finalising, a wiped replica installed a checkpoint. Within milliseconds, a retry on its batch stream got `REASON_STALE`. The write had committed 69 s earlier, and the retry set no `after`.
No money moved twice, but at version 5 that retry must get its receipt. [This is fixed.](../bugs/client-rebuilt-replica-calls-a-retry-stale.md)
