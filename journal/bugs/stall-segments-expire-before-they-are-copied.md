# A rebuild never ends while history expires sooner than a segment can be fetched

**Status: open.**

**How it showed.** It was [an admitted limit](../receiver-driven-rebuild.md#limits), which an independent review ran in the rebuild's test network. All of history lasted 160 ms, the round trip was 80 ms, and the link was
ten times as fast as the log. The copy lost its target about 200 times in a minute. With 0.8 s of history, a round trip of 140 ms and a barely sufficient link, one of two copies did not end either.
That breaks the promise that a rebuild ends although its checkpoints are compacted away. Nothing is lost, and the copy goes on trying.

**The cause.** A checkpoint can be installed only with all its segments. A donor's lease keeps the balances, but no segment. The receiver needs a poll, the manifest, a table and the chunks, which is four round trips.

**Why it is not fixed.** The lease would have to keep segments. A donor could then hold back any amount of history from a full disk, which it [promises not to do](../../docs/rebuild.md#what-you-can-rely-on), so that needs a bound and a place in the disk's headroom.
That was not built: it would change how every cluster frees space, for the sake of a `retain_size` that is too small to cover any retry. The default is no limit.

**What was tried.** In the test network's model of a store, a lease was made to keep its checkpoint's segments for its first 2 s. The test then passes with no change to the receiver, so that bound would be enough for it.
The real store was left as it is. Every donor with a limit on retention would keep at least one more segment during a copy, which the headroom of a nearly full disk does not allow for.

**The test** is `TestACopyEndsThoughSegmentsExpireBeforeTheyCanBeFetched` in `internal/rebuild`. It is expected to fail.

**What to do.** Raise `retain_size` until it holds a minute of history.
