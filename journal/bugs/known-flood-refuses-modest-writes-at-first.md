# In the first two seconds of another certificate's flood, a certificate that asks for less than its share is refused

**Status: open.**

**How it showed.** A certificate that asks for a third of the capacity gets 172 of its 667 operations in the first second of a flood.

**Cause.** Admission starts with a burst allowance of 3 MiB, which the flood takes. The modest certificate's writes then wait in the same queue, and
miss their deadlines.

**Fix.** None has been tried yet. Serve certificates in turn in the primary's queue, or share the allowance among them.

**Test.** `TestAModestCertificateIsServedFromTheStartOfAFlood` in the simulator, which is expected to fail: `scripts/known-bugs -v
known-flood-refuses-modest-writes-at-first`.
