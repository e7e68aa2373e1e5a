# When the first name server is down, clients cannot connect, and status calls a sound cluster silent

**Status: open.**

**Found by.** An independent check of a5bef346 for faults that other projects' clients have had.

**How it showed.** Look-ups took 5 s. Python never connected, nor did a Go client with one address. `status --timeout 30s` gave up after 3 s with "No replica answered".

**Cause.** Each attempt begins a new look-up, which counts against a shorter limit: `DialTimeout` and `adminTimeout` in Go, and `ATTEMPT_SECONDS` in Python.

**Possible fix.** None has been tried. Resolve apart from dialling, with a longer limit, as replicas do. In Python, keep a channel that is still connecting.

**Test.** `TestAGoClientOutwaitsASlowNameServer`, in clients/open_go_bugs_test.go, is expected to fail. No test covers Python or `status`.
