# The window shrinks to a few entries if every confirmation takes 1.4 s, however little it confirms

**Status: open.** A review of the tests found that this case had been replaced by an easier one, with a pure delay.

**How it showed.** In a unit test, one job after another confirms all that was proposed before it began. With jobs of 0.1 or 0.7 s, the window grows beyond 1 MiB. With jobs of 1.4 s it has 3 KiB after fifty of them.
It has not been tried on real processes.

**Cause.** An entry waits for the job under way and then for its own. Two such jobs outlast a batch's lifetime, so the window takes the latency for a queue.

**What was tried.** [Sending one entry alone after a drain](../one-window.md), to learn the latency, doubled the unknown outcomes beside slow followers. Nothing further was built.

**Test.** `TestJobsOfOverASecondDoNotShrinkTheWindow` has the original jobs and limit, and is expected to fail.

**Cost.** None, since nothing has changed.
