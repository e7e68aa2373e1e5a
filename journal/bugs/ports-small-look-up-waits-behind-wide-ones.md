# A small look-up waits out its deadline behind its certificate's wide look-ups

**Status: fixed.** Found by an independent check of the client port.

**How it showed.** One certificate had eight look-ups of 1,024 wide transactions in progress. Its look-up of 20 took 0.01 s alone, but now missed its deadline, with an error that had no `Failure`.

**Cause.** [The turns for wide responses](ports-wide-look-ups-escape-the-quota.md) were one queue, whatever their sizes. The error of that wait was returned bare.

**Fix.** Each class of size, which spans a factor of four, has a queue of its own. The error is converted like that of any other read.

**Test.** `TestASmallLookupDoesNotWaitBehindItsCertificatesWideOnes` fails with one queue. The error's conversion has no test, and the check's own script was not run again.

**Cost.** A certificate may encode one wide response of each class at once.
