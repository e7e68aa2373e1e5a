# A replica that kept restarting on too old a build blocked a cold start, although `cold_start_wait` was set

**Status: fixed.**

**How it showed.** It was [an admitted limit](../checks/limits-that-were-never-run.md), which an independent check ran in the simulator. The power fails during `upgrade finalize`,
and one machine returns on the earlier build. Its process exits when it meets the new version, and a supervisor starts it again, as the systemd unit does after two seconds.
The other four have vouched disks, and had not resumed after more than six times the wait. That broke [promise](../checks/list-of-promises.md) C4. No write was lost.

**Cause.** Each new process answers a poll before it exits, and any answer started the wait for its slot again. Yet a roll call cannot seat that build, and so counts it as silent.

**Fix.** The wait takes such an answer for silence only if the answer shows that its disk adds nothing (`dispensable` in `internal/consensus/vsr/coldstart.go`). The disk has history. It shows no better log, no commit
that the caller lacks, and no slot that the caller does not know. And its process has no vote and no primary. The caller judges the latest answer again before it calls, since its own log may have changed.
Such a disk also no longer counts toward the quorum that keeps the wait running.

To ignore every answer of an old build would have been unsafe. Its disk may be the only one in reach that holds a write, and the call could fall between two of its restarts.

**Why it loses nothing that the wait kept.** The wait held out until the disk answered under the right build. That answer would have had the same head and the same commit, and so the call would
have gone on from the same log. Every other answer restarts the wait as before. The call itself is unchanged, and still counts the slot among the silent ones.
The specification is unchanged too: it leaves the wait out, and allows a short call at any moment.
One defence is thinner: the first release does not report the slots in its cluster file. Those matter only against [a quorum of old disks](protocol-a-quorum-of-old-disks-forks.md), a risk that `cold_start_wait` already requires an operator to accept.

**Tests.** `TestAShortColdStartGoesOnWhileABuildThatIsTooOldKeepsRestarting` in the simulator. `internal/consensus/vsr/coldstart_test.go` has each kind of answer that must still be awaited.

**Cost.** None in speed, format or messages. If the old build's disk is needed for a quorum, the wait now begins only once that machine runs the right build.

**A disk without history** was at first still awaited. Its watermark may be the only proof of a commit that the other disks have forgotten, and the first release did not report its watermark.
Every build that can still be a peer does report it, so the same test now applies to a blank disk. See `TestAShortColdStartGoesOnWhileABlankReplicaKeepsRestartingOnTooOldABuild`.

**Review.** An independent review found no way to lose a write that the old wait would have kept. It ran 96 variations of the power cut in the simulator, with and without the fix. Every restart that had worked still did.
Six came later, by about one wait, which is the cost above: they needed the old build's disk for a quorum.
