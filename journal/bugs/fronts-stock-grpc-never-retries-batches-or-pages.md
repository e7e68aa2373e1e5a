# With the documented service config, stock gRPC does not fail over for large batches, batch reads or pages

**Status: open.**

**Found by.** An independent check of the fronts at a5bef346.

**How it showed.** One of two fronts was cut off from the replicas. Half of the calls of `BatchGetBalance`, `Activity` and `Submit` with 200 operations failed as `UNAVAILABLE`, without a retry. Small calls succeeded.

**Cause.** gRPC retries only an error that comes as trailers only. Outside the shortcut for small calls, `responseWriter.finish` sends headers first.

**Possible fix.** None has been tried. If nothing has been sent, put a gRPC response's header and trailer in one frame.

**Test.** `TestTheManualsRecipeForStockGRPCRetriesABatchRead`, in internal/server/front_open_bugs_test.go, is expected to fail.
