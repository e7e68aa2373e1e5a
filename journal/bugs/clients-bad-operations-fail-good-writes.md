# In the Python and Java clients, many invalid operations make valid ones fail as `Overloaded`

**Status: open.**

**Found by.** An independent check of the clients at a5bef346.

**How it showed.** Of 60,000 transfers, one in twenty had the amount 0. Between 37,000 and 50,000 valid ones raised `Overloaded`, on an idle cluster.

**Cause.** Both clients halve a refused batch, and send one part at a time. Each invalid operation costs about ten round trips, while the deadlines of queued writes run out.

**Possible fix.** None has been tried. Have the `Failure` list the invalid operations, or check them in the client.

**Test.** `TestInvalidOperationsOfAThinClientFailNoValidOne`, in clients/open_thin_bugs_test.go, is expected to fail. It needs `clients/run`.
