# Cancelling a refused call in Connect's streaming protocol panicked its handler, and each panic was logged

**Status: fixed.**

**How it showed.** One connection caused 10,918 recovered panics and 32 MB of log in 1.8 s.

**Cause.** The RPC library's error writer dereferences a nil context when its write fails. Package `h2` logged every panic, with its stack.

**Fix.** [A handler's writes can no longer fail](ports-grpc-web-trailers-escape-quota.md). Package `h2` also logs at most one panic in ten seconds.

**Test.** `TestACancelledRefusalCausesNoPanic` in `internal/front/api`.

**Cost.** None.
