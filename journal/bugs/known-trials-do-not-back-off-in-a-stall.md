# Trials that allow for jitter do not back off while nothing commits

**Status: fixed.** No write is lost. Only a unit test has shown it.

**How it shows.** While nothing commits and round trips vary, a follower runs 20 such trials a minute, without end. Each may send its last and largest round onto a full link.
At 0286c766 at most six such rounds were sent in two minutes.

**Cause.** c489dd29 replaced the back-off by a rule: a trial allows for jitter only while commits are clearly slower than usual. With no commits, that always holds.

**Fix.** Each such trial that fails again doubles the pause before the next, from 3 s to a minute.

**Test.** `TestTrialsThatAllowForJitterBackOffWhileNothingCommits` has the earlier limit.
