# On Debian 12, the Java client did not build with the listed packages

**Status: fixed.**

**Found by** an independent check from the outside.

**How it showed.** Maven stopped for lack of `org.junit:junit-bom`, on any machine that did not happen to have `junit5`.

**Cause.** Debian's POM of the compiler plugin imports that file, and none of the listed packages depends on its package.

**Fix.** `clients/java/build-offline` and `.ci/run` list `junit5`.

**Test.** The steps `examples` and `clients` of `.ci/run`, which failed on a new machine.

**Cost.** One more package.
