# `status` shows free space as "1e+03 MiB"

**Status: fixed.**

**How it showed.** An independent check saw it in the column `FREE`.

**Cause.** A value from 999.5 to 1,000 kept its unit, and was then rounded to three digits.

**Fix.** Such a value takes the next unit.

**Test.** `TestSizesAreShownWithoutAnExponent`.

**Cost.** None.
