# One function judges the cluster's health, for the command line, the status page and the alerts

**Status: current.**

## The problem

An operator asks one question: how many more failures can this take, and what do I do? The command line, the
status page and the alerts must give the same answer, with no quorum, and at no cost to commits.

## Decisions (`837608b`)

**One function gives the verdict.** `status.Assess` takes whatever reports there are, of which one is enough. The
first `status` counted the replicas that answered it and called themselves voters. That counted one that was cut
off from the primary, and missed one that only the operator couldn't reach.

**Metrics are worked out at the scrape**, from the status that the loop publishes every 50 ms anyway. The latency
histogram is an array that belongs to the loop, and a batch adds to it once: 14 ns by `BenchmarkObserve`, on a busy
machine. Prometheus's own histogram has no weighted observation, so it would be called for each operation; we didn't
time it. The price is that the figure leaves out the wait before the loop, and the client's network.

**A rebuilder's progress rides on its beacons**, so any replica's page can show it. Asking peers on their client ports
would have needed replicas' certificates to act as clients, which they are not allowed to.

**The page needs the read role**, like `status`. Few browsers hold a client certificate at 3 a.m., so
`status --serve` shows the same page on loopback with the operator's own.

**There is no command that forces a restart after three disks are lost.** It would be the one command that loses data,
within reach at the worst moment. The runbook has the steps by hand, and a test follows them.

## What we got wrong

The first page took "available" from the replica's own readiness. In a browser, the rebuilder's page showed a red
banner and no throughput while the cluster was committing 20,000 transfers a second. A non-voter now speaks for the
voters that it hears.
