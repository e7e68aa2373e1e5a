# `resume` counted a disk that its own log showed to be replaced, and could lose writes

**Status: fixed.**

**How it showed.** An independent review noticed it. A machine is replaced, and its successor acknowledges a write with two others. After a power cut, the old machine runs beside the two members that missed the write.
`resume` went on from those three. Its plan showed three disks with history, and asked only whether any had been restored. None had.

**Cause.** An operator's call was exempt from [the rule on replaced disks](../old-machines.md), although the operator was never told of the replacement.

**Fix.** No roll call counts or seats a replaced disk, and the exception is gone. The plan shows such a disk as `replaced`. The specification never had the exception.

**Test.** The script `resume-counts-no-replaced-disk`.

**Cost.** With fewer than three other disks, `resume` refuses, and only `salvage` is left.

**Review.** An independent review found that it holds, also when the replaced disk has the best log and calls the roll: see the script `resume-from-a-replaced-disk`.
