# A cut that does not fit takes other callers' payments with it

**Status: open.** No fix has been tried yet. Nothing is lost.

**Found by** an independent check of [the smaller headroom for holds](storage-wide-holds-stop-writes-on-a-small-disk.md), which caused it.

**How it shows.** On disks with less room than one copy of the open holds, 550 refused cuts took 59 of 6,618 payments with them.

**Cause.** A gateway joins a cut and other requests in one batch, which the primary refuses as a whole.

**Fix to try.** Give a request with a cut a batch of its own, in the gateway and in the Go client.

**Test.** `TestAWriteThatDoesNotFitTheDisksTakesNoOtherWriteOfItsGatewayWithIt` in `internal/replica` is expected to fail.
