# If every disk ran out of inodes, status said "stalled", and not that space was short

**Status: fixed.**

**Who found it.** An independent check.

**How it showed.** The disks counted as `ok` with no inode left. Each replica then failed at its next new file, and could not start again until inodes were freed. No write was lost.

**Cause.** A replica measured only free bytes.

**Fix.** It measures inodes too. A disk with fewer than 512 is `low`, so writes get `NO_SPACE` while reads go on. A disk with fewer than 32 is `full`, so its replica stops writing, and keeps answering status.
Status names the inodes. If most disks are `full`, its first line says "stalled", as for a lack of bytes.

**Test.** `TestStatusNamesALackOfInodesAndWritesResumeAfterIt`, in the simulator.

**Cost.** Writes are refused up to 512 files sooner. A replica that is started with no inode at all may have to wait for some, and then says so only in its log.
