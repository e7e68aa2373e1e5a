# Status called connected peers silent

**Status: fixed.**

**How it showed.** In [a check with a planted fault](../checks/promise-check-of-version-5.md), every disk lost the entry that had opened its generation. Each replica said that it had no word from the others, and advised starting them, on empty directories if need be.

**Cause.** A replica drops the beacons of a generation or a log that it does not know, and status took the lack of beacons for silence.

**Fix.** The replica notes such frames. Status then says that the peers are connected but that their log is not recognised, and advises keeping every directory.

**Test.** `TestPeersThatHaveLostTheirGenerationAreNotCalledSilent`.

**Cost.** None.
