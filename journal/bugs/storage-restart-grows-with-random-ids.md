# With many random ids, a restart on a slow volume takes long

**Status: open.**

**Who found it.** [A measurement of cold starts](../a-start-reads-what-it-needs.md).

**How it showed.** A start reads about two bytes of filters for each retained random id before it opens its ports, up to `index_memory` or 2 GiB.
With 110 million such ids, that took 2 s at 125 MiB/s. By arithmetic, a billion take 12 s with the default memory. UUIDv7 ids cost nothing.

**Cause.** Without the filters, each new random id costs a read in every run. So the log after the bookmark cannot be executed any sooner by loading them later.

**What was tried.** A start now leaves out the filters that new ids do not need, which halved them. Leaving out more delayed the votes.

**Tests.** `TestABillionRandomIDsOpenWithinSevenSecondsOnASlowVolume` is expected to fail.
