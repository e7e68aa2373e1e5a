# With slow disks or processors on the spare followers, the rate of writes swings, and status often says that no replica may fail although writes are being slowed to keep a spare

**Status: open.**

**How it showed.** Nine of the 56 bounded points of `-credit-sweep` fail. The rate swings by over a quarter, or status allows no failure although
writes are being slowed. Status errs on the safe side.

**Cause.** By reading: these followers report progress in steps of a second or more, and the controller and status estimate their lag in different
ways.

**Fix.** The controller's gain is now half of what it was, which steadies the milder points. With disks or processors at 35% on five replicas, and other random
choices of gateway, 5 runs of 12 had missed the test's limits, and now none of 18 does. The sweep as a whole is no better: about eleven of its points still fail. The next thing to try is to steer by the estimate that status uses.

**Test.** `TestSlowSparesSetASteadyPaceAndStaySpares` and `TestSlowSparesAreNotWaitedForInVain` in the simulator, which is expected to fail:
`scripts/known-bugs -v known-slow-spares-swing-and-stop-counting`.
