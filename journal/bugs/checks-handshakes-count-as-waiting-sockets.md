# The test of a waiting socket's memory also counted handshakes, and so depended on timing

**Status: fixed.**

**How it showed.** `TestASocketThatWaitsForItsHandshakeHoldsLittleMemory` failed once in CI, with 4,802 bytes against 4,096. That failure did not recur.
On busy processors its method gave 1,409 to 2,545 bytes, where a socket holds about 2,900.

**Cause.** The test was wrong. It filled the 1,024 places with stalled handshakes, and assumed that their memory was the same at both measurements. Each holds over 12 KB, so a difference of 300 explains the failure.
Only a sleep made sure that all had begun. And after two seconds the server closes them, and gives their places to the sockets that are being measured.

**Fix.** The test's server has no free place and closes no socket. The test waits until the server has counted every socket, and checks the number of places apart. The limit and the counts are the same.

**Test.** That test.

**Cost.** None.
