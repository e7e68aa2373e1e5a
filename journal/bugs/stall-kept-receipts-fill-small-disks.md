# Kept receipts could fill small disks before the refusal of random ids began

**Status: fixed.**

**Who found it.** [An independent check](../checks/check-of-exactly-once.md) of exactly-once.

**How it showed.** History filled with random ids, on disks that had little room beyond it. Clients then changed to UUIDv7. Each new record pushed out old ones that left receipts, until every write was refused.

**Cause.** Random ids were refused only once some receipts had been kept. By then history could owe more receipts than the disk can hold.

**Fix.** The debt counts from the moment that a record is written. A disk is crowded once its room is less than what history needs to reach its limit, plus 1.5 times the receipts that history owes.
The forecast, and so the alert 90 days ahead, follow the same rule. Three cases keep the old rule:

- A disk that is already far short, as it may be at an upgrade, or when retention is first set. No refusal can save it, and status says that history or its receipts will not fit.
- A ledger with `retain-ids`, whose receipts may never pile up.
- A debt of less than half the headroom, so that an error in the forecast of history cannot refuse a new ledger's accounts.

**What was tried before.** One prototype counted the debt, but not the growth of history, which takes the room after the refusal. Another refused only once the room was less than the headroom. The debt grows with history and the headroom hardly does, so that would only have hidden the bug from its test.

**Tests.** `TestUUIDv7IDsGoOnAlthoughTheDisksHaveNoRoomForAllReceipts` in the simulator, and `TestRandomIDsAreRefusedBeforeHistoryOwesMoreReceiptsThanFit` in `internal/replica/headroom`, at the example's 200 GB.

**Cost.** No rule is free. Take a disk that holds the retained history and a fifth more, and records whose receipts take 0.6 of their space. UUIDv7 ids can go on for ever only if random ids stop
once they make up a third of that history, when most of the disk is still free. So clients that never change their ids are stopped several times sooner than before.
But history is then below its limit, so a lower `retain_size` ends the refusal at once, and deletes nothing.
