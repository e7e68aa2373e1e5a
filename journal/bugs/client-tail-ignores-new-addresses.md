# `Tail` dialled only the addresses that the client was first given

**Status: fixed.**

**How it showed.** After every replica had moved, a client still committed, but its `Tail` hung.

**Cause.** `Tail` made its reader from the client's original options.

**Fix.** The reader starts from every address that the client knows.

**Test.** `TestTailStartsAtTheAddressesThatTheClientHasLearned`. **Cost.** None.

**What remains.** `Client.Status` still reports on the original addresses, as it is documented to.
