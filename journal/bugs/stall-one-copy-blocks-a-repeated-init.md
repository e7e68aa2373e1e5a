# One copied directory kept an interrupted `init` from being repeated

**Status: fixed.** Found by the simulator, in three seeds of 1,300. No release has the bug.

**How it showed.** A power cut interrupted a founding whose entry was on every disk. One directory was then restored from a copy. Every `init` failed and advised a salvage, although four originals were running.

**Cause.** [A founding refused any copy](../a-copy-has-no-history.md), so that two copies of one directory cannot found two clusters with one log id. That danger exists only if the log comes from copies alone.

**Fix.** A founding goes ahead if some disk has history in the log. Such a disk is an original, and was seated by a founding that had passed the same check.

**Tests.** `TestAnInterruptedFoundingIsRepeatedBesideACopy`, and `TestThereIsNoFoundingOnACopy` for the other side.

**Cost.** None.
