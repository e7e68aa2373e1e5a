# The window shrinks to a few entries if every confirmation takes 1.4 s, however little it confirms

**Status: open.** A review of the tests found that this case had been replaced by an easier one, with a pure delay.

**How it showed.** In a unit test, one job after another confirms all that was proposed before it began. With jobs of 0.1 or 0.7 s, the window grows beyond 1 MiB. With jobs of 1.4 s it has 3 KiB after fifty of them.
It has not been tried on real processes.

**Cause.** An entry waits for the job under way and then for its own. Two such jobs outlast a batch's lifetime, so the window takes the latency for a queue.

**What was tried.** [Sending one entry alone after a drain](../one-window.md), to learn the latency, doubled the unknown outcomes beside slow followers.

The cap on the window's span was then lifted, so that it could cover two such jobs. The unit test's window stayed at 3 KiB. In the simulator, with three replicas whose every execution took 1.4 s, it only turned refusals into unknown outcomes.
These count the second 15 s of 30.

| Writes a second | Answered, refused and unknown, with the cap | Without it |
|---|---|---|
| 50 | 4; 736; 17 | 1; 691; 60 |
| 200 | 4; 2,934; 16 | 2; 2,770; 164 |

So no window can be the whole fix. A write takes 1.4 to 2.8 s, and a gateway gives up after 2 s. That lifetime would have to grow with the jobs, which the manual's bound of 2 s rules out.
The lifetime is a multiple of `queue_delay_target`, so an operator can raise it.

**Test.** `TestJobsOfOverASecondDoNotShrinkTheWindow` has the original jobs and limit, and is expected to fail.

**Cost.** None, since nothing has changed.
