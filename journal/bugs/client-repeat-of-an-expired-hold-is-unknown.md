# Repeating `hold place --expires 1h` exits with "unknown" once the hold's record has expired

**Status: open.**

**How it showed.** [A check of payments](../checks/check-of-payments-and-the-client-port.md) repeated the command with the same id, after the hold had ended and its record had expired. The command exited with 3, although the receipt was kept. Nothing ran twice.

**Cause.** A relative expiry gives each run another deadline, and so an id conflict. `adoptExpiry` then reads the first deadline from the record, which a kept receipt lacks.

**Fix to try.** Leave the deadline out of a kept receipt's fingerprint, in a new cluster version. That was not built: a hold with another absolute deadline would then pass as a duplicate, which is a wrong answer. A right fix must keep the deadline in the receipt, and so needs a new file format. Until then, give `--expires` an absolute time.

**Test.** `hold-repeated-after-expiry.txtar`, in `cmd/ledgerlog/testdata`, is marked as expected to fail.

**Cost.** None yet.
