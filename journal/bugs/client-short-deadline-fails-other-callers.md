# One call whose deadline is about to end makes a shared Go client refuse its other callers' payments as "overloaded", on a cluster that is nearly idle

**Status: fixed.**

**How it showed.** One caller submits 300 operations with 4 ms left. For the next 250 ms, 49 of 50 other transfers are refused.

**Cause.** A replica reports a missed deadline as `OVERLOADED`, and the client then cuts its limit on concurrency.

**Fix.** The refusal of calls with timeouts under 0.9 s sets a second limit, which applies only to calls whose timeouts are about as short. A batch with under 50 ms left does not spend the shared retry budget.
We did not mark such refusals in the `Failure`: a replica refuses for the deadline under a real overload too, and callers that then resend at once need a limit.

**Tests.** `TestShortDeadlineDoesNotFailOtherCallers` in `internal/testing/endtoend`, and `TestARefusalForAShortDeadlineHoldsBackOnlyCallsAsShort` in `client`.

**Cost.** Under a real overload, calls with long timeouts are limited only once one of them has been refused.
