# Under a light load, status counts a spare whose link to or from the primary is too thin

**Status: open.**

**How it showed.** An independent check limited the link from the primary to one follower of three members to 0.16 Mbit/s, while the cluster was quiet. For 24 s status counted one spare, and called the only sound follower safe to stop.
Once that follower had stopped, writes at 0.5 Mbit/s waited up to 4.7 s each, and a surge got no answer for 25 s. The same holds for five members, and for the link to the primary.

**Cause.** [Canaries](../spares-need-evidence.md) go only between followers. The primary's links are taken to be good until replies on them are late, and a light load makes no reply late.

**Test.** `TestStatusReliesOnNoThinLinkOfAQuietPrimary` is expected to fail, in all eight cases. `TestNoCanaryDelaysTheCommitsOfABareQuorum` passes, and a fix must keep it so.

## A fix that has not landed

[The patch](known-quiet-links-of-the-primary-need-no-evidence.patch) applies to 6d1923a4. It has no changes to the docs, and no mutants.

- Each member proves its links to all the others. A link to or from the primary gets short canaries, unless its receiver says in a beacon that it gets 1.3 Mbit/s over that link anyway.
- A build for cluster version 4 never says so, and the pace at which it takes in the log stands in. So under load, a link from such a follower to the primary still has no evidence.
- The primary's links get no canary in a view's first second. Those inside a bare quorum get none, and need none.

| Check | Result |
|---|---|
| Both tests above | Pass. |
| Three real processes, 0.16 Mbit/s from the primary, and then to it | No spare and not safe to stop, in each of five samples 4 s apart. One spare 5 s after the link was mended. |
| Rolling from 21020fdc and back while idle, and from it again under load | `--safe-to-stop` allowed each step within 1.5 s. |
| `TestSparesThatReturnFarBehindCauseNoCliff` | **Fails,** with one spare where it expects two. That is why the patch has not landed. |
| The sweeps `grey` and `credit`, the seeds, and a complete run of the simulator's tests | Not run. |

**The failing test is close to a coin toss.** With its start shifted in twelve steps of 230 ms, it passes five times without the patch and three times with it. The sample is too small to tell those apart.
In a traced run the primary sent no canary under that load. What comes late is the proof of a backlog between followers: a canary gets only one donor's share of the full link, and the backlog shrinks to that share at about the moment when the test asks.
That delay is now [a known bug](known-returning-spares-count-late.md) with a marked test, so it no longer blocks the patch.

| Also tried | Result |
|---|---|
| Repeating a short canary beside a fetch if it could come within a fifth of the need | Four of the twelve pass. **Dropped.** |
| Excusing all the primary's links while it has a bare quorum | The thin link was excused too, and the sound follower was at moments safe to stop. Only links inside that quorum are now excused. |

**A wrong guess.** The first version also failed one case of `TestWritesGoOnIfThePrimaryRestartsAndAFollowerPausesUnderOverload`. Over 24 times for the kill, the median of the longest stall rose from 2.9 to 3.9 s, which looked like the canaries' cost.
But those runs all shared their first four seconds. With the start shifted too, 16 runs gave 1.1 to 5.7 s without the patch, and 1.3 to 4.5 s with it. So that test has little margin either, and today's code can exceed its five seconds.

**Not measured.** If all the primary's links are thin and the quorum is not bare, commits wait behind the patch's canaries.
