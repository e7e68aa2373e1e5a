# `resume` never restarted the cluster while a machine ran that was in the cluster file but not in the cluster

**Status: fixed.**

**How it showed.** A blank replica had been started in a new slot, but not yet added. After a power cut, every `resume --confirm` began a roll call that never closed.

**Cause.** The call awaited every slot that answered polls. Polls go to the slots of the cluster file too, and a roll call does not.

**Fix.** The call awaits only slots of the cluster, and the plan leaves out a blank outsider. An outsider that holds a log still counts in the choice of the best log.

**Test.** `TestResumeDoesNotAwaitAMachineOutsideTheCluster`.

**Cost.** None.
