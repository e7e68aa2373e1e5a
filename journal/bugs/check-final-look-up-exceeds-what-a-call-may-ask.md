# The simulator's last look-up was larger than any call may be, and ran out of time

**Status: fixed.** Found by seed 3273, once a fix had changed its run.

**How it showed.** The run broke P5: after 10 s a healed replica had not answered "for every id". All five replicas voted, and had executed the whole log.

**Cause.** The check asked for every id of the run in one read, which was one job. The simulator may suspend a job at 40% of its disk calls. The trace shows that job advancing throughout, in its second search when the time ran out.
That read had 2,965 ids. With a longer limit it ends after 10.22 s, against 40 ms where the job is not suspended. The API refuses a call with more than 1,024 ids.

**Fix.** The check asks each replica for the same ids and accounts, in reads of at most 1,024 ids. Each read has the same 10 s. So a larger run has more time in all, but no legal call has more.

**Test.** That seed passes, but its run now differs from an earlier check on, so that proves little. An independent review split only the reads of the failing state: they passed, and the slowest took 3.98 s.
It accepted the change, and found no commit that adds disk calls to a look-up. The time allowed for each id of that run has about tripled.

**Cost.** None in the product.
