# An account id of all zeros is declined, where the manual promises `INVALID`

**Status: open.**

**How it showed.** An independent check named the zero id as an account in a `Transfer`, and in a leg on a `Stream`. Each was declined, which takes a position and spends the operation's id. No money moved.

**Cause.** `Op.Validate` and `DecodeOp` check that the operation's own id is not zero, but not the ids of its accounts.

**Fix to try.** Refuse such operations at the client port. The decoder must go on accepting them, since logs may hold some.

**Test.** `TestAnAccountIDOfAllZerosIsInvalid`, in `internal/api`, is marked as expected to fail.

**Cost.** None yet.
