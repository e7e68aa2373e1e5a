# A check that was killed and resumed passed a damaged archive

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** `archive verify` printed "Verified through position 40002" past a damaged segment, and was killed. `--start 40002` then exited with 0, and neither half had named the damage.

**Cause.** Problems and the digests of cuts were printed only at the end, while the position was printed all along.

**Fix.** Each problem and digest is printed when it is found, before any later position. So does `archive repair`. Holding the position at the first problem was rejected: one lost object would make a long check impossible to resume.

**Test.** The script `killed-checks`.

**Cost.** The lines `cut` and `PROBLEM` now come before `inherited`, `absent` and `verified`.
