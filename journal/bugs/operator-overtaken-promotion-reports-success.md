# `member promote` reported a larger cluster, although the primary had only swapped the two standbys in

**Status: fixed.**

**How it showed.** In the black-box check, seed 9201, `member promote 2 5` printed six members, "of which 3 may fail", and exited with 0.
The cluster had five. The primary had swapped in one standby before the command began, and the other while it ran.

**Cause.** A change counted as made once its slots had the roles that it asked for. Two swaps give the same roles as a promotion, or a demotion, and keep the size.
And the command printed its own prediction, before it had asked the cluster.

**Fix.** A promotion or demotion succeeds only if the cluster has the size that it aimed for. An addition checks the location in the same way.
Every command prints the membership that it reads after the change. Only a dry run predicts, once the cluster has accepted it.

A command that is run again after an unknown outcome must still succeed. With five members, its request cannot be told from an overtaken growth to seven.
So the first attempt records its aim as a change of settings, whose recent ids the cluster remembers anyway. Refusing every repeat would have broken the documented retry,
and a size in the request would have left old programs with the wrong answer.

**Test.** `TestAResizeThatSwapsOvertakeFails` and `TestAnInterruptedResizeIsConfirmedByRepeatingIt` in `internal/front/api`, and `cmd/ledgerlog/testdata/members.txtar`.

**Cost.** A promotion or demotion also commits a change of settings. A repeat fails, and names the present size, once the settings have forgotten that change.
