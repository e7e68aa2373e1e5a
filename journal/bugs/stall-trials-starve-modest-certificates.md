# Under a flood on links that a site shares, the progress monitor's trials make the cluster refuse modest certificates' writes, again and again

**Status: open.**

**How it showed.** In `noisy-neighbour`, certificates that ask for less than their share lose over a thousand attempts, some of them eight seconds
into the flood.

**Cause.** Each trial sends one and a half times the primary's rate over links that are already full, and trials recur for as long as the overload
lasts.

**Fix.** None has been tried yet. A simpler design has no trials: a primary whose links stay late hands over, and if the next commits no more, nobody
tries again for a minute.

**Test.** `TestAFloodOnSharedLinksCostsModestCertificatesNothing` in the simulator, which is expected to fail: `scripts/known-bugs -v
stall-trials-starve-modest-certificates`.
