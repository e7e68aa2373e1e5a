# A saturated front refuses a small certificate as well as the one that saturates it

**Status: open.**

**Found by** an independent check of the clients.

**How it shows.** At a front with one processor, one certificate sent batches of 35 transfers. Another sent single transfers, 3% of the total. 33 to 41% of the single transfers were refused, against 15 to 17% of the batches. At a replica, no single transfer failed.

**Cause.** `saturation.admit` counts calls, whatever they cost, so the two certificates look equally busy.

**Possible fix.** Charge each call by its bytes or operations, plus a constant. No fix has been tried yet.

**Test.** `TestASaturatedFrontRefusesBatchesBeforeSingleTransfers` in `internal/front/api` is expected to fail.
