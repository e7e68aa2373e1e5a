# A Python callback that calls `sys.exit` silently ends the client's thread

**Status: open.**

**Found by.** An independent check of the clients at a5bef346.

**How it showed.** The callback of the second of five transfers raised `SystemExit`. The last three had committed, but their futures never ended.

**Cause.** `Batcher._run` catches only `Exception`. By reading, Java's batcher does not catch an `Error` either.

**Possible fix.** None has been tried. Catch `BaseException` around each callback. If the thread ends anyway, fail every pending write.

**Test.** `TestAPythonCallbackThatExitsStrandsNoWrite`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`.
