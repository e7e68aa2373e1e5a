# The tail of a crowd was mostly the generator's collector

**Status: current.** [Fronts](fronts.md) has the design, and [an earlier entry](fronts-under-a-crowd.md) the cost of a call.

With 40,000 grpc-go sessions through ten fronts, p99 was about four times that of 40 connections, with a spike every few seconds.

- The generator's collections stopped thousands of sessions at once. Its processes now collect in turn, while the others send their calls.
- A front answered grpc-go's probes on a timer, so a crowd doubled its packets in waves. It now answers by the bytes that it has sent.
- A front of two processors used one. Its thread now has a helper while it is behind.

**The question for separate machines.** One machine of 32 hardware threads cannot hold the full load, since the generator alone takes 16.
With the generator's collections taken out, what is p99 over that of 40 connections, steady and in a rebuild, before and after?

## A starved site

Shedding more slowly failed fewer calls, in one run.
