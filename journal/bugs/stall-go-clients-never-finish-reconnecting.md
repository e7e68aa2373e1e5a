# Ten thousand Go clients that lost their connections at once kept giving up their handshakes, and goodput halved

**Status: fixed.**

**How it showed.** The clients had deadlines under a second, did not back off, and ran well below capacity. After most had lost their connections, one site had not recovered in three minutes.

**The lab was part of it, but not the cause.** With no link emulator at all, the same happened: goodput fell to 60%, and ten seconds later p99 was still over 10 s.
The emulator makes it worse. It takes a route's new connections one at a time, which on a busy machine gave 300 to 500 a second in all, and it needs two open files for each.
Through it, 8,000 clients still needed 20 to 35 s to reconnect after the fix, on a machine with four times as much work as it had cores. We did not repeat that on a quiet machine.

**Cause.** Handshakes were the bottleneck, and most of them were wasted.

- One timeout of 3 s covered both the wait in `Options.Dial` and the handshake. In a long queue, whoever got a turn had no time left.
- A client whose dial was slow dialled all the other replicas too.
- A client that had reached another replica began, a second later, to dial its preferred one again. It competed with the clients that had no connection at all.

**Fix.** A handshake has its own timeout, and that timeout and the pause before the next dial back off. A client dials no further replica while its process is completing handshakes with the last one.
After a slow connection, a quiet client waits 10 to 20 times as long before it dials without need. See [the design](../slow-is-not-failed.md).

**Tests.** The promise check runs `reconnect-storm`. It uses the lab's new action `hang-up` in place of `drop-clients`, so that it needs no emulator. From five seconds after the loss, its p99 was 15 s before the fix, and 0.4 s after it.
A second run, on a machine with five times as much work as it had cores, served every write within 6 s but missed that target of 1 s, with 2.3 s. The handshakes need processors, so judge it on a quiet machine.
Without the state that a process shares, and without the load generator's limit on dials, it was 0.1 s. With that limit but without the sharing, it was 2.4 s, and all was served after nine seconds.
The four tests in `client/reconnect_test.go` show one rule each, on a simulated clock.

**Cost.** After a slow connection, a quiet client stays at a more distant replica for up to a minute. A client finds a replica that was frozen for long up to 30 s after it wakes, if the client has another.

**Review.** An independent review ran `reconnect-storm` once, on a machine with five to seven times as much work as it had cores. Every write was served within 5 s, but p99 missed its target again, with 1.8 s.
So the scenario passed one run of three on a busy machine. It passed its one run on a quiet machine. Without the load generator's limit on dials it was worse, at 4.8 s, so that limit is not the cause.
With `drop-clients` and 8,000 clients the slowest write took 26 s. The emulator itself then added 1 s to a crossing at p99, and each new connection waits for a whole turn of one of its loops.
When it accepted connections concurrently, it ran out of open files and was no faster. So that run says little about the client, and a crowd that reconnects over real links remains untested.
The scenario's rate was halved, to 10,000 a second, while it was written.
