# One slow canary left a spare's backlog unproven for fifteen seconds

**Status: fixed.**

**How it showed.** At the point "5 replicas, link at 10%" of `-credit-sweep`, status allowed no failure in 17 answers of 50, although writes were slowed to keep a spare. That errs on the safe side.
At 862f73da the point passed, but another starting moment failed with the same advice.

**Cause.** When a spare stops lagging, every follower sends it a short canary at once. One of them shared the link with another, and showed 262 kB where 377 kB were needed. It was prompt enough to count as a success, so the next was due in fifteen seconds.
Its low rate also ruled out a long canary, which would only have failed. So one sample decided, although elsewhere the best of four counts.

**Fix.** A short canary that rules out a long one is repeated at once, up to four times in all, and the best counts (`endShort`).

**Test.** `TestALinkMustProveTheRateThatABacklogNeeds`, in the case "one canary meets others", and that point of the sweep.

**Cost.** A link that carries between half of the backlog and all of it gets up to 36 kB more in each round.

**Another cause fails the same point** at most other starting moments. [The open issue of slow spares](known-slow-spares-swing-and-stop-counting.md) describes it.
