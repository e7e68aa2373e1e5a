# A UUID whose bytes spell a name comes back as that name

**Status: open.**

**Found by.** A trial of small inputs at a5bef346.

**How it showed.** An id that was sent as `33333333-3333-3333-3333-333333333333` came back as `3333333333333333`. Both texts name the same id, but a program that compares texts misses its record.

**Cause.** An id is stored as 128 bits, without its spelling. `streamcodec.AppendID` writes a name whenever those bits are one.

**Possible fix.** None has been tried. The bits cannot tell the two spellings apart, so an answer must echo the request's text, or one spelling must be refused.

**Test.** `TestAUUIDWhoseBytesSpellANameComesBackAsAUUID`, in clients/open_go_bugs_test.go, is expected to fail.
