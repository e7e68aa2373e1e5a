# The lab measures the server, and not itself

**Status: current.**

At capacity the load generator took 28% of the machine, so a faster server could not show its speed.
The calls of one kind that come due on a connection during one sleep now share a call of the Go client.
`capacity` now stays at its peak for 30 s, with history expiring and posting lists being made.
