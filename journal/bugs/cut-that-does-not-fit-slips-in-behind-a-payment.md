# A cut that did not fit was admitted behind a payment, and then every payment was refused

**Status: fixed.**

**Found by** an independent check of [the smaller headroom for holds](storage-wide-holds-stop-writes-on-a-small-disk.md), which caused it.

**How it showed.** With 50 MiB of holds and 12 MiB of room, an idle cluster refused a cut. Beside twelve payers a retry was applied, and took every disk below its headroom.

**Cause.** The primary judged the surcharge of the first batch in its queue, and then joined others to that batch unjudged.

**Fix.** A batch with a surcharge joins an entry only if the entry's whole surcharge fits. Otherwise it waits to be first, and is judged then.

**Test.** `TestAWriteThatDoesNotFitTheDisksJoinsNoOtherWritesEntry` in `internal/replica`.

**Cost.** One more judgement for each batch that has a cut, a resolve or an adjustment.
