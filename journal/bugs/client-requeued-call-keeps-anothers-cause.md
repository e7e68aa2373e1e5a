# A Go call that was sent again kept the refusal of another call

**Status: fixed.** Found by an independent check of the Go client.

**How it showed.** Beside amendments that lacked the admin role, 195 of 13,967 sound transfers ended with an error that matched `ErrDenied`. [An earlier fix](client-error-has-another-calls-cause.md) had left this gap.

**Cause.** A batch remembered its refusal after the calls that caused it had left. A split copied the refusal to every new batch.

**Fix.** A batch remembers a failure only if it is retried whole.

**Test.** `TestACallThatIsSentAgainForgetsTheRefusalOfAnother`.

**Cost.** A call that times out between a split and its own refusal names no cause.
