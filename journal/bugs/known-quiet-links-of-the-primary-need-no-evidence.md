# Under a light load, status counted a spare whose link to or from the primary was too thin

**Status: fixed.**

**How it showed.** An independent check limited the link from the primary to one follower of three members to 0.16 Mbit/s, while the cluster was quiet. For 24 s status counted one spare, and called the only sound follower safe to stop.
Once that follower had stopped, writes at 0.5 Mbit/s waited up to 4.7 s each, and a surge got no answer for 25 s. The same held for five members, and for the link to the primary.

**Cause.** [Canaries](../spares-need-evidence.md) went only between followers. The primary's links were taken to be good until replies on them were late, and a light load makes no reply late.

**Fix.** Each member proves its links to all the others.

- A link to or from the primary gets short canaries, unless its receiver says in a beacon that it gets 1.3 Mbit/s over that link anyway.
- Those links get no canary in a view's first second. Those inside a bare quorum get none, and keep their last verdict.
- A link on which canaries have failed gets only single packets, until one passes at half of that rate. Such links take turns.
- A build for cluster version 4 says nothing of its traffic, and the pace at which it takes in the log stands in. So under load, a link to the primary has no evidence while either end runs such a build.

**Test.** `TestStatusReliesOnNoThinLinkOfAQuietPrimary`, `TestAThinLinkOfThePrimaryStaysUnprovenThroughABareQuorum`, `TestNoCanaryDelaysTheCommitsOfABareQuorum` and
`TestCanariesStopDelayingCommitsOnceLinksAreKnownToBeThin`, with five mutants.

**Cost.** One field in the beacon, and 9 kB/s on each of the primary's links that is not loaded. If every link is thin, commits wait behind the first canaries.
These are the mean and the worst commit times of 200 single writes among five members, in the simulator, from the moment that the links are thinned:

| Limit | No canaries on the primary's links | First version | With single packets on thin links |
|---|---|---|---|
| 100 KiB/s on each link | 7 and 10 ms | 11 and 130 ms | 8 and 130 ms |
| 32 KiB/s on each link | 17 and 20 ms | 46 and 515 ms | 19 and 390 ms |
| 64 KiB/s out of each machine | 25 and 105 ms | 54 and 965 ms | 29 and 285 ms |
| 40 KiB/s out of each machine | 55 and 210 ms | 132 and 1,315 ms | 86 and 555 ms |
| 32 KiB/s out of each machine | 252 and 660 ms | 827 ms and over 5 s, with elections | 415 ms and over 5 s, with fewer elections |

So the thinnest network on which five members keep their primary has gone from about 32 to about 40 KiB/s a machine. At 24 KiB/s they never could.

## What was tried

| Attempt | Result |
|---|---|
| Excusing all the primary's links while it has a bare quorum | The thin link was excused too, and the sound follower was at moments safe to stop. |
| Excusing only the links inside that quorum | A pause of 0.6 s took the sound follower out of the quorum, which excused the thin link again. Now a link that has failed stays unproven. |
| Single packets after one very late canary | A link whose *packets* were late never got that mark, and was sent a canary whenever one packet was lucky. |
| Single packets after four failures | Each link first took up to four canaries of 0.9 s. Either sign now suffices. |
| A canary as soon as a link's traffic dips under 1.3 Mbit/s | Forwarded writes hovered at that rate, and the canaries tipped over a primary whose processor just carried the load. It refused three batches after 16.7 s and handed over, which failed three points of the grey sweep. Traffic now renews the proof as a canary does. |
| Canaries to a loaded primary four times as far apart | The same, after 15.8 s. **Dropped.** At 98% of the needed speed, the code before the fix also refuses writes late, after 10 s: see [the same bug for links](stall-nearly-sufficient-link-is-noticed-late.md). |
| Repeating a short canary beside a fetch if it could come within a fifth of the need | No gain for [returning spares](known-returning-spares-count-late.md): four of twelve starts passed. **Dropped.** |

**Wrong guesses.**

- The fix was held back because the test of returning spares failed with it. With its start shifted in twelve steps of 230 ms, that test passed five times without the fix and three times with it, and the primary sent no canary under that load.
  What comes late is the proof of a backlog between followers: a canary gets only one donor's share of the full link.
- The first version failed one case of `TestWritesGoOnIfThePrimaryRestartsAndAFollowerPausesUnderOverload`, and over 24 times for the kill the median stall rose from 2.9 to 3.9 s. But those runs all shared their first four seconds.
  With the start shifted too, 16 runs gave 1.1 to 5.7 s without the fix, and 1.3 to 4.5 s with it. So that test has little margin, and could exceed its five seconds before the fix.
- Status accepts any proven quorum, even one without a primary that survives on unproven links, which looked like another hole. In 24 runs with two to four such links among five members, a sound follower failed and a load began.
  Writes stopped for at most 2.9 s, since a primary whose links fall short is replaced.
