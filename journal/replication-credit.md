# One replication credit bounds the spare's lag by default, and lag is a time to catch up

**Status: current.**

The primary had three throttles, which oscillated and gave up on followers below a third of its pace. One credit replaces them.
By default it holds the first follower beyond the quorum within two seconds of work.
