# A blank stand-in counted as a holder of a change of members, and a later cold start lost writes

**Status: fixed.**

**How it showed.** The power failed during a swap, and a blank replica stood in for the leaver. The roll call's entry committed on two of the old members and the blank one.
The leaver's real disk came back, and went on by the old roster with the other two.

**Cause.** A slot that answered "no history" counted as holding the entry, on the ground that its disk had forgotten. A stand-in's real disk has not.

**Fix.** A majority of each listed roster's members must really hold the entry. See [the design](../old-machines.md).

**Test.** The script `blank-stand-in`, and the specification's `forks-blank-stand-in`, `forks-stand-in-and-a-wipe` and `forks-stand-in-3-2`. The bound on silent slots alone stops the case as it was reported,
so the script also wipes the new member, and then needs this rule.

**Cost.** A roll call during a change of members may wait for one more disk to catch up.
