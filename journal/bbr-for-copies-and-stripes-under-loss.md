# Copies use BBR, commits do not, and a connection is striped when loss limits it

**Status: current.**

**The problem.** On separate machines at an MTU of 1500 with CUBIC, 0.1% of loss cut a copy from 205 to 10 MB/s, and the far voter fell
2.9 million operations behind in a minute. With BBR the copy kept 173 MB/s at 1% loss. Our lab could not show any of this, because its
links were proxies, which cannot lose a packet.

## A lab that loses packets

Each replica now can run in a network namespace, whose only way out is a TUN device. The emulator reads packets from the devices, and puts
them through the same queues and delays as its proxies. That needs no netem. The clients stay outside, and reach the replicas through a relay.

The kernel refused to make CUBIC the default of a namespace, because the machine did not list CUBIC as allowed. The lab then uses Reno, and says so.
**So no figure on this page was measured with CUBIC.** At these rates of loss CUBIC behaves much like Reno, by its design.

The runs below are single and *unchecked*, on a 32-core machine that had much other work. They offered 30,000 transfers a second with memos of
256 bytes, which is about the bytes of the full load, and copied 1.1 GB.

## BBR on every socket was wrong

The first design asked for BBR everywhere (4f7ad1d). It met the targets for a copy: 12.5 s without loss, 12.2 s at 0.1% and 11.9 s at 1%. But p99 was
poor even without loss. Every ten seconds BBR cuts its window to four packets for 200 ms, to measure the path. That is 2% of the time, and
four packets in a round trip of 12 ms are 0.5 MB/s. With the usual links of 2 and 12 ms, and no loss:

| Commits under | p99 in ms: east, west, south | Worst second |
|---|---|---|
| BBR | 18.9, 35.6, 58.4 | 30, 163, 172 |
| Reno | 16.1, 19.2, 29.6 | 37, 39, 47 |

Earlier runs on hosts with BBR had not shown this, presumably because their packets were of 60,000 bytes or more.

So a rebuild's data uses BBR, and commits start on one socket under a loss-based control (aa79ffd).

## Stripes

A host may lack BBR, and commits now avoid it. Both need another answer to loss, and commits must stay in order.

A connection that loss limits is *striped* (03b88c2): its bytes are cut into numbered fragments of up to 8 KiB, which travel on several sockets and are put back in order.
A socket takes a fragment only when the kernel has sent its last, so a socket that is recovering from a loss, or that BBR has paused, leaves the work
to the others. The added sockets use BBR if they can. Then 4 or 8 are enough at 1% loss, where Reno needs up to 32.

- **Stripes are added on demand.** A clean link keeps its one socket, and the commit path is as it was. The price is a second or two of lag when loss
  begins, and again after each reconnection.
- **Loss without a queue is taken to be random,** as in TCP Veno. At first nothing else counted, since more sockets on a full link only take bandwidth from others.
  But jitter looks like a queue, and would have left commits on one slow socket. So on such a path the sockets are doubled for as long as that raises the rate by a quarter.
- **A full send buffer counts too.** We do not set `SO_SNDBUF`, because Linux caps it at `net.core.wmem_max`, often 208 KiB, and then stops growing the buffer itself.
- **The kernel holds at most 256 KiB of unsent data.** Otherwise up to 4 MiB could be stuck behind the first socket when loss began.

We considered, and did not build, two simpler forms. Sending whole frames on the sockets in turn would reorder entries, and one chunk of 256 KiB would take
300 ms on its socket. Always using 32 sockets would cost every commit a further wake-up.

## Results

[The figures](earlier-measurements.md#links-that-lose-packets) are rough, because the machine was busy. With BBR and without, the whole load committed at 1% loss, and no voter stayed behind.

The emulator at first dropped packets of its own when it ran late: a delayed packet was judged by the queue that later packets had built. That slowed the
copies without loss, most of all under Reno. It was mended in ae0f8e9, after those runs.

One run did not end. It had no BBR, 10 ms of jitter, that fault of the emulator, and five times more work than processors. At 0.1% loss its copy ran at about
the speed of the log, and had not voted after 130 s.
