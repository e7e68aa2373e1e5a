# A payee's capture was declined if it repeated the hold's deadline

**Status: fixed.**

**Found by** an independent check of the rules of money.

**How it showed.** The capture got `NOT_OWNER`, which spent its id.

**Cause.** Any deadline asked for the payer's right, although one that extends nothing is ignored.

**Fix.** From version 8, a capture, a release or a finish needs the payer's right only if it extends or increases the hold. A gateway does not know the hold's deadline, so while clocks disagree a release with any deadline may still get `NOT_READY`, which spends no id.

**Test.** `TestOnlyADeadlineThatExtendsAHoldNeedsThePayersRight`.

**Cost.** None.
