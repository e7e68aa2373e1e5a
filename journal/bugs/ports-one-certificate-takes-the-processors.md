# One certificate's valid calls can take most of a replica's processors

**Status: open.**

**How it shows.** [The manual](../../docs/deploying.md) warns of it. A certificate with many calls in progress has as many responses being encoded at once. The delay to other certificates was not measured.

**Cause.** Each call through the RPC library is decoded and encoded on its own goroutine, and Go shares processors among goroutines, not among certificates. Readers of the log and [wide look-ups](ports-wide-look-ups-escape-the-quota.md) take turns, but smaller responses do not.

**Fix to try.** Let certificates take turns at all decoding and encoding. No attempt has been made yet.

**Test.** `TestOneCertificatesCallsLeaveAProcessorForOthers`, in `internal/api`, is marked as expected to fail. It counts encodings, and not processor time.

**Cost.** None yet.
