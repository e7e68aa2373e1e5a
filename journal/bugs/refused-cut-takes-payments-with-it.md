# A cut that does not fit takes other callers' payments with it

**Status: fixed.** Nothing was lost.

**Found by** an independent check of [the smaller headroom for holds](storage-wide-holds-stop-writes-on-a-small-disk.md), which caused it.

**How it shows.** On disks with less room than one copy of the open holds, 550 refused cuts took 59 of 6,618 payments with them.

**Cause.** A gateway joins a cut and other requests in one batch, which the primary refuses as a whole.

**Fix.** After that refusal, the gateway sends each request that has a surcharge for the disk again alone, and the others together. That covers adjustments of wide holds too. The clients already divide a refused batch.
A batch of its own for every such request, from the start, would have split all card traffic, or needed a threshold.

In the finder's script, 36 of 7,530 payments were refused before, and none of 5,116 now.

**Test.** `TestAWriteThatDoesNotFitTheDisksTakesNoOtherWriteOfItsGatewayWithIt` in `internal/replica`.

**Cost.** Those payments take one more round trip to the primary. A batch that is in doubt after a change of primary is not divided, and ends unknown.
