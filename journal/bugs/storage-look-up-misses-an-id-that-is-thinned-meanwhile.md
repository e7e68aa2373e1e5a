# A look-up called a committed operation absent if its record was thinned during the search

**Status: fixed.** Found by seed 7614 of the simulator, at b77ccc80.

**How it showed.** A slow look-up of 553 ids found nothing for a UUIDv7 that had run. It should have said "id expired".

**Cause.** A search uses one snapshot of the state, but the index is shared. A thinning took the ids of a newly closed second out of the index, while the search's snapshot still had that second open. A search was repeated only after an error, and there was none. That code was the same at e27a0155.

**Fix.** A search is also repeated if an id that it has not found has been closed since its snapshot.

**Test.** The seed fails without the fix, and passes with it. `TestALookUpThatAThinningOvertakesCallsNoPaymentAbsent` runs a thinning in the middle of a look-up, and fails without the fix too.

**Cost.** One more test of a second for each id that is not found.
