# When a crowd of clients moves, its handshakes wait in a fair queue

**Status: current.**

## The question for separate machines

40,000 TLS clients at 120,000 calls a second need more processors than our test machine can give them, and stock gRPC clients need twice as many.
With five replicas and ten generators, each on a machine of its own: how long do the 8,000 clients of a wiped replica wait, and how long does its rebuild take, against 21020fdc?
