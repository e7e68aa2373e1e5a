# A replica that was far behind read the rest of its log again after every thinning

**Status: fixed.**

**Found by** the simulator, at seed 10376 of 108f31a5.

**How it showed.** The simulator hung a follower's execution for six seconds. The follower then had about 140 thinnings to replay, and was not done 10 s after the faults had ended.
It replayed 9 thinnings a second at first and 30 at the end, where the live log had 25.

**Cause.** A job of execution stops short whenever it must wait for a thinning, a checkpoint or the index. The executor then dropped the entries that it had read from the disk, and read up to 2 MiB of log again.
So a replay cost the number of its stops times the size of a read. A trace of the lanes showed 90 ms of reading between two thinnings of 10 ms.

**A wrong guess.** 8eb16c05 blamed the checkpoints for competing with the thinnings, and held them back. That left the seed at 9.7 s, and is reverted.

**Fix.** The executor keeps each read until its entries have been executed.

**Test.** `TestAReplayOfManyThinningsIsFasterThanTheLogWas` replays four seconds of log, with 99 thinnings. The replay read 47.8 MB in 1.08 s, and now reads 0.85 MB in 0.6 s.
The mutant `replay-reads-the-log-again` restores the bug.

**Cost.** A few reads of 2 MiB stay in memory while execution waits.
