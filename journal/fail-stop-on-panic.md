# A panic ends the process, and a watchdog reports a stuck loop

**Status: current.**

Landed in 77c35a4.

## The problem

The event loop has no goroutine of its own: whoever finds it idle runs it. That may be an HTTP handler, and Go's HTTP server
recovers from a handler's panic. An independent review planted a panic in the loop and reached it with a JSON call. The server
swallowed it, and the loop stayed marked as running, so it never ran again. After 75 seconds the process still said "live" and
"ready", had logged nothing, and ignored SIGTERM, because stopping needs the loop.

Our tests missed it because the simulator has no HTTP server, and no test of the real server broke an invariant on purpose.
Readiness came from the last status that the loop had published, and nothing asked how old that was.

## The decision

There are three separate mechanisms, because a loop can also hang without a panic.

1. **Fail-stop.** A turn of the loop, and each method that reads the store on its caller's goroutine, defers `crashOnPanic`.
   It panics again on a new goroutine, where nothing can recover. So the exit status is 2, and `GOTRACEBACK` applies.
   Lanes run on the node's own goroutines, and always ended the process.
2. **A watchdog.** If the published status has not changed in 30 checks, 100 ms apart, the watchdog replaces it with the role
   `stuck`. Liveness, readiness, metrics and `status` all read that one value. The watchdog counts its own checks and
   not elapsed time, so a process that was paused as a whole is not reported.
3. **A bound on stopping.** A stuck node's `Shutdown` returns at once. For any other hang, such as a disk that stalls during
   the start, the command exits 24.5 seconds after the signal, without waiting for its own log line.

## Options not taken

- **A goroutine for the loop.** It would end this kind of bug, but a commit passes through the loop about six times, and
  [waking a thread](fewer-thread-wake-ups.md) costs more than a pass.
- **Exit on any handler's panic.** Then a bug in decoding would let one request stop every replica.
  A panic in a handler that touches no replica state is still recovered.
- **The watchdog ends the process.** A loop could wait on a full log pipe ([no longer](logs-never-block.md)) and then go on. Its peers have already replaced it,
  so the choice is left to the liveness probe or the operator.

SIGHUP had Go's default action, which ends the process silently. It now rereads the certificates and logs the result.
