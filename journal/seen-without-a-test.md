# Failures that have been seen, but have no test

**Status: current.** [The known issues](../README.md#known-issues) list the bugs that have one.


- In [the one rebuild of 20 GB with a second failure](checks/second-failure-during-a-rebuild-of-20-gb.md), 1.5% of writes were refused, on a machine that refused some before the wipe too.
- With five replicas on one disk, [`wide` failed 1.3 million writes](pause-to-test-an-alarm.md#on-a-disk) at an older commit. The disk is the likely cause.
- At 900,000 operations a second with holds, [one run left 113,000 outcomes unknown](figures-of-version-7.md#capacity-in-memory), for no known cause.
- Without [fronts](../docs/fronts.md), a wipe [among 40,000 connections](a-crowd-moves.md) takes p99 to between two and five seconds.
- On virtual machines whose hosts took half of their time, [0.5% of stock gRPC writes through fronts timed out](where-the-time-goes.md#at-1ce41ac8-with-real-grpc-go-through-fronts). The remedy has run only on one machine.
- One very large request [can depose a primary whose processors are very slow](bugs/stall-overload-deposes-every-slow-primary.md).
- The scenario `hostile/no-ballast` has failed on busy machines, with no write lost.
- Under overload, one run paused writes for 0.5 s, for no known cause.
- On starved processors, writes have stopped for up to 18 s, also while status said "available". [Earlier checks](checks/last-promise-check-for-version-6.md) have those runs.
- When a crowd of Go clients left a replica on a busy machine, the slowest call took 6 s.
- In one rolling upgrade under load, the p99 of reads was 10 s, for no known cause.
- Status has called a replica slow just after its rebuild, and one sound replica reported two damaged files after cold starts.
- After a cold restart on slow volumes, [up to 8,300 calls failed](a-start-reads-what-it-needs.md#results), although writes had resumed within 6 s.
- With tiny runs of the id index on a simulated disk of 11 MiB, [a replica stopped for lack of space](where-the-bytes-go.md#what-we-got-wrong) while it wrote a checkpoint. Such runs are merged again, but the headroom's gap was not traced.
- On separate machines, [a replica refused three generators' accounts](the-tail-of-a-crowd.md#where-it-stands) as overloaded while ten opened theirs.
