# A start reads only what the first commit needs

**Status: current.**

## The problem

Five replicas with 12 GB of history were killed under the reference load, on volumes of 125 MiB/s. There was no write for 12 s.

## Why a replica may vote before it has verified its settled log

An entry is *settled* once every member has stored and executed it. A member that has not forgotten gets past such an entry from its own disk.
