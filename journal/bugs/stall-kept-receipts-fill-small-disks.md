# Kept receipts can fill small disks before the refusal of random ids begins

**Status: open.**

**Who found it.** [An independent check](../checks/check-of-exactly-once.md) of exactly-once.

**How it shows.** History fills with random ids, on disks that have little room beyond it. Clients then change to UUIDv7. Each new record pushes out old ones that leave receipts, until every write is refused.

**Cause.** Random ids are refused only once some receipts have been kept. By then history may owe more receipts than the disk can hold.

**What was tried.** A prototype refused random ids as soon as the receipts that history owes would not fit. It passes the test. It was not kept, because the same rule would refuse those ids without notice
at an upgrade, or when retention is first set, on a disk that still has room for months. That would be an outage where there is now a forecast.

**The test** is `TestUUIDv7IDsGoOnAlthoughTheDisksHaveNoRoomForAllReceipts` in the simulator. It is expected to fail.

**What to do.** Add space when status forecasts that kept receipts will fill the disk.

**Cost.** None.
