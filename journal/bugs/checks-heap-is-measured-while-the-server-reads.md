# A test of the memory quota failed now and then, because it measured the heap while the server was still reading

**Status: fixed.**

**How it showed.** `TestAClientThatHoldsMemoryIsBoundedAndCostsOthersNothing/unfinished_messages` failed once in CI, under the race detector. The heap had grown by 33 MiB, and 32 are allowed.

**Cause.** The test was wrong. Its last sends return once the bytes are in the kernel's buffers, so the server was still reading them when the test measured. A collection keeps everything that is allocated
while it runs, and the pools of buffers fill again meanwhile. So the figure included garbage. On a loaded machine, 12 runs measured a heap of 21 to 39 MiB while the process allocated up to 27 MiB,
and 21 to 23 MiB straight afterwards, when it allocated next to nothing. The heap was 4 MiB before the attack.

**Fix.** `liveHeap`, which all of the package's tests of memory use, measures again until the process allocates under 64 KiB during a measurement. It does not look at the result, and no limit has changed.
The figure from before an attack is now up to 2 MiB lower too, for the same reason.

**Test.** The same test. It still fails if an eviction leaves the connection open: the heap then grows by 275 MiB.

**Cost.** None.
