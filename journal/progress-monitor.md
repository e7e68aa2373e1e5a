# A primary is replaced only when another replica has been seen to do better

**Status: partly superseded.** [One rule and one kind of trial](judge-the-primary-by-its-service.md) replaced the four reasons to suspect a primary's links.

A primary whose link was thin, or dropped large packets, went on answering heartbeats and was never replaced. One progress monitor
now compares each replica's disk and execution with its peers', and tests a follower's links with a short train of full packets
before the primary hands over (72f48e5). [Flow control](../docs/flow-control.md#4-progress-monitor) describes the rules.

## The problem

An independent review made a switch drop the primary's large packets. Nothing committed for 100 to 120 s, and `status` said "available"
throughout. When the primary did resign, it named itself as successor. With its link at 5 Mbit/s, the primary committed 2 to 7% of the load for 80 s.

The hard part is that an overloaded cluster looks the same. Its links have queues, and its writes are late, but a new primary would do no better.

## The options

Only the last was built. The others were rejected by reasoning about scenarios that we already had.

| Option | Why not |
|---|---|
| Expect some share of the recent best throughput, with decay, as Aardvark does. | When every disk slows down (`slow-disks`), throughput falls and the primary is blameless. A primary that turns grey while idle has no record to fall from. |
| Compare the primary's turnaround time with the followers', as Prime does. | A queue stands only at the bottleneck. So under overload, a sound primary's delay is also far above the followers'. |
| Run a second instance of the protocol and compare throughputs, as RBFT does. | It doubles the traffic all the time. We kept the idea, and run the comparison only when needed. |
| Probe all links continuously. | A probe that can tell 100 Mbit/s from 1 Gbit/s costs a thin link much of its capacity. |
| Compare the same work where all replicas do it, and hold a trial where only the primary does. | Chosen. |

## What we got wrong on the way

- **A trial against the rate of commits.** While a needed follower catches up, nothing commits although the links are full, and any follower passed.
  The trial must now beat the fastest rate at which the primary delivers or receives anything.
- **Sending the primary its share of a trial on the data connection.** Forwarded writes waited behind it, and the slowest answer under overload
  rose to 730 ms. That share now goes on the bulk connection.
- **Comparing with the peers' latest figures.** In `slow-disks` on a busy machine, disks stalled in turn, and six faults were found on five equal
  disks, with two changes of view. With the worse of the latest figure and a longer average there were none. The old rule for a stalled disk made nine
  changes of view there. These are single runs, at 150,000 transfers a second.
- **Taking three times the peers' wait for a stalled disk.** One flush on equally overloaded disks caused a handover. A stall now needs ten times.
- **Trusting one trial.** A link that lost three frames in ten passed by luck, and its gateway came back every second. A relapse now waits four times as long.
- **Relying on beacons.** The monitor talks through beacons, and several seeds broke those together with the data connection. A primary that
  cannot arrange a trial with a quorum now resigns without one, and a follower that cannot hear a verdict judges its own gateway.
- **Excusing slow execution while processors are scarce.** That is just when a slow processor shows. Only disks and links have that excuse now.

## Measurements

The simulator's sweep (`-grey-sweep`) puts each fault on the primary and then on a follower: links, processors and disks at 1 to 100% of what the load needs,
three limits on frames, and black holes. It uses 3, 5 and 7 replicas, and election timeouts of 0.15, 0.4 and 1.5 s.

| Fault on | Points | Last failed write: median | 90th percentile | Points over 5 s |
|---|---|---|---|---|
| The primary | 450 | 1.4 s | 3.3 s | 11 |
| A follower | 450 | none failed | 1.6 s | 5 |

**Those 16 points failed at the time,** and have [since been fixed](bugs/known-grey-primary-replaced-late.md). In twelve, the link has 1 or 3% of what the load needs, so even heartbeats queue. The slow replica
then keeps its clients, or its old heartbeats delay the election. Two of the twelve had not recovered when the test ended, after 7 s.
In the other four, the link has just 100%, so its queue grows slowly, and writes fail at a handover that comes after 5 s.

No grey follower caused a change of view. Nor did ten times the capacity, for 30 s, with six kinds of bottleneck and three sizes of cluster.
In one of those 18 runs, a replica wrongly took its disk to be slow, which fails that test too.

In the lab's `grey-primary`, at 20,000 transfers a second on a busy machine:

| Fault | Longest gap, through proxies | With real TCP | Load carried from 5 s on |
|---|---|---|---|
| Large packets are dropped | 1.3 s | 1.4 s | All |
| The link falls to 5 Mbit/s | 0.3 s | 0.8 s | All |

With real TCP and the thin link, the far site's replica took over first, and handed over to a nearer replica 8 s later.

## What remains

- Trials take bandwidth from an overloaded primary whose site shares one link. [A later entry](overload-on-shared-links.md) measures that, and spaces the trials. Since then, a trial on full links [ends with a short pilot](bugs/stall-trials-starve-modest-certificates.md). The figures above are from before both.
- A primary stays if no replica's links are 1.5 times better, or if its execution is less than three times slower than its peers'.
- Two fixed thresholds stay. A loop counts as stuck after 3 s. The simulator's clients now model that, and 2 s shortened the worst cases of slow
  processors by under a second. A voter with a full disk gives up its vote after `stall`; 120 seeds each kept every promise with
  `stall` at 1 and at 20 election timeouts, where the seeds normally use 4.
- The election timeout still grows with the jitter of round trips, now by at most 0.8 s. It adapts to a measurement, as TCP's timeout does, and infers nothing.
  `Monitor.CPUStarved` is the only inference that a replica's loop makes about its processors.
