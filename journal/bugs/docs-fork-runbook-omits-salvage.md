# The runbook for a fork did not say what to do if the chosen branch has only two disks

**Status: fixed.** Found by an independent check.

**How it showed.** The runbook said to stop the other branch, and to run `resume` if the chosen side did not serve. With two of five disks, `resume` refuses, because it needs a quorum of disks with history.

**Fix.** That step now says to salvage the branch, and to keep the other branch's directories.

**Test.** None: only the manual has changed.
