# In a cancelled gRPC context, a Java read reconnects for ten seconds

**Status: open.**

**Found by.** An independent check of a5bef346 for faults that other projects' clients have had.

**How it showed.** A read in a cancelled `io.grpc.Context`, such as a handler's whose caller has gone, held its thread for 10 s. The shared client opened about 80 connections meanwhile.

**Cause.** `Replicas.attempt` inherits the context. The error has no `Failure`, so the client blames the replica and retries.

**Possible fix.** None has been tried. Treat a cancelled context as an interrupt.

**Test.** `TestAJavaReadInACancelledContextEndsAtOnce`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`.
