# Execution overlaps its cache misses with its work

**Status: current.**

A load that only warms a line still holds up every instruction behind it. Execution now uses the prefetch instruction, one stride ahead, and codes a transfer's varints a word at a time. No stored byte changes.
