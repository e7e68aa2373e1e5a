# Kept receipts can fill small disks before the refusal of random ids begins

**Status: open.**

**Who found it.** [An independent check](../checks/check-of-exactly-once.md) of exactly-once.

**How it shows.** History fills with random ids, on disks that have little room beyond it. Clients then change to UUIDv7. Each new record pushes out old ones that leave receipts, until every write is refused.

**Cause.** Random ids are refused only once some receipts have been kept. By then history may owe more receipts than the disk can hold.

**What was tried.** A prototype refused random ids as soon as the receipts that history owes would not fit. It passes the test. It was not kept, because the same rule would refuse those ids without notice
at an upgrade, or when retention is first set, on a disk that still has room for months. That would be an outage where there is now a forecast.

A second prototype bounded that cost. Even before any receipt was kept, it refused random ids once the room was less than both the headroom and 1.5 times the receipts owed. With 5 MiB of history and 4 MiB of room, UUIDv7 ids then went on,
for 26% fewer random ids. With 20 MiB and 22 MiB, all writes stopped as before: the debt grows with history, and the headroom hardly does. So it would only have hidden the bug from its test.

**Why no rule is free.** Take a disk that holds the retained history and a fifth more, and records whose receipts take 0.6 of their space. UUIDv7 ids can go on for ever only if random ids stop
once they make up a third of that history, when 72% of the disk is still free. After that point, only less history or fewer receipts could make room, and both are promised.
On a disk that just holds the history, the first random id would have to be refused. So a whole fix gives clients that never change their ids an outage three times as early, or at once.

In the test's cluster, disks with 4 to 6 MiB of room stop all writes, and disks with 7 MiB do not. With only UUIDv7 ids, 4 MiB suffice. At that small scale it is the index of the random ids that takes the room, before any receipt is kept.

**The test** is `TestUUIDv7IDsGoOnAlthoughTheDisksHaveNoRoomForAllReceipts` in the simulator. It is expected to fail.

**What to do.** Add space when status forecasts that kept receipts will fill the disk.

**Cost.** None.
