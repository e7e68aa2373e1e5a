# Deduplication finds a resent batch by reading history sequentially

**Status: current.**

After a restart, replaying batches that had been sent twice cost two disk reads for each id, and stopped writes. A search now
looks up a sample of the ids in the index, and finds the others by reading the records that follow each hit.

**An older word on this page:** a *preview* means a prefetch.

---

**The problem.** [An independent check](checks/fifth-promise-check.md) killed the primary in a burst of large batches, and then every replica, on one processor each.
Writes stopped for up to 51 s. Every stack dump showed the replay reading the id index. The log held batches that had been sent again. A replica that had run all along
found their ids in memory, but a restarted one paid two reads for each. The fault was old.

**Following history** (f5ec5e3). Such a batch has its ids in the order that history has them. So a search first seeks every 64th id, and tries what follows
each hit in history on the ids that follow it in the batch. A guess counts only if the record has that very id, and the rest go to the index as before. It costs every large search one probe
more in 64. In fourteen runs writes then never stopped for over 1.4 s, but once a replica still took 34 s to vote; six had taken over 20 s before.

**We had thought that was all.** In further dumps no guess had succeeded, because the ids were in a run of the index but outside the stretch of history being searched. That costs the read, and gives no lead.

- Execution searched what had been added since the preview for every id, also those that the preview had found. It now leaves those out.
- After a restart, a run may be ahead of the replay, and hold the very ids that are to be executed. The first of them to run drops it, but a preview of 4 MiB came first.
  There is now no preview while such a run exists.

Both are in 49e774c; the check has the figures. We did not build the alternative, which is to load the newest ids back into memory at a restart: it would lengthen every
restart, and still not help a replica whose history is older than its memory.
