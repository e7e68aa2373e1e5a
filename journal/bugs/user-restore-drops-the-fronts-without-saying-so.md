# After a restore or a salvage no front serves, and the plan does not say so

**Status: open.**

**Found by.** An independent check of the runbooks at a5bef346.

**How it showed.** After the last step, every client of a front was refused until the front was restarted and allowed again. Status called the front "recovering or stopping".

**Cause.** A new log allows no front. The plan, in cmd/ledgerlog/salvage.go, reports dropped addresses, but not dropped fronts.

**Possible fix.** None has been tried. Print each dropped front as a `fronts allow` command, and add that step to both procedures.

**Test.** The script `salvage-names-dropped-fronts`, in cmd/ledgerlog/testdata, is expected to fail.
