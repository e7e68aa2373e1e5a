# The primary sends entries to every follower, and not through a relay

**Status: current.**

## The problem

With two replicas in a remote site, the primary sends every entry over that link twice: 2 × 82 Mbit/s
at 120,000 transfers/s. One follower could pass it on to the other instead.

## What we tried

`db3a498` has both, behind `[protocol] relay`. The relay is the site's first follower that is heard
from; acknowledgements go straight to the primary. `steady`, 10 s a run, in pairs, on a 32-core
virtual machine that ran nothing else:

| | Primary's site, p50 / p99 ms | All clients, p99 / p99.9 ms | Primary's cores |
|---|---|---|---|
| direct | 5.54 / 11.1 | 22.7 / 26.5 | 2.67 |
| relay | 5.60 / 11.6 | 23.2 / 28.3 | 2.63 |
| direct | 4.90 / 8.5 | 20.9 / 23.6 | 2.82 |
| relay | 4.90 / 8.8 | 20.7 / 23.8 | 2.75 |

A later pair of 60 s, checked, on 22 cores and a shared disk, agreed: direct 3.87 / 12.0 ms and 3.36 cores; relay
4.00 / 16.3 ms and 3.21 cores.

## Why direct

The relay saves 2 to 4% of the primary's CPU, and no latency. It takes 82 Mbit/s off a 1 Gbit/s link
that is a sixth full. Against that:

- A commit needs the faster of the remote site's two followers. Behind a relay it always gets the
  relay's speed, so a slow or frozen relay holds up both until it is noticed.
- The second follower takes the relay's word for what the primary said, instead of the primary's
  certificate.
- It is one more path through the code that must be right.

It would pay on thin links. At 1 Gbit/s, direct sending to a site of two runs out at roughly 700,000
transfers/s, and a relay would about double that. That is arithmetic; we did not measure it.
