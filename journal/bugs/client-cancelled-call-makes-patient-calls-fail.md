# A cancelled Go call could make the client refuse patient calls as overloaded

**Status: fixed.** Found by an independent check of the Go client.

**How it showed.** At 1,000 calls a second with no fault, the client itself refused 10 to 17 calls that had 10 s, beside short deadlines and cancellations. The cause below was found by reading, and may not be the only one.

**Cause.** A request carries the latest deadline of its remaining calls. But its refusal was judged by the longest timeout of all calls, even those cancelled before it was sent. So a refusal for a short deadline cut the concurrency limit of every call.

**Fix.** Only the calls in the request count.

**Test.** `TestACallThatWasCancelledUnsentMakesNoOtherCallFail`. Without the fix, 1 of 50 patient calls is answered.

**Cost.** None known.
