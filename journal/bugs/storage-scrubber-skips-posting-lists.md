# The scrubber never read the posting lists

**Status: fixed.**

**Who found it.** An independent check of storage, by reading.

**How it showed.** A corrupt file in `postings/` stayed until a statement or a merge read it, although the scrubber is said to reread all data. No answer was wrong, but a failing disk could go unreported.

**Cause.** The lists are not a part of the store, and a round did not include them.

**Fix.** Each round ends with the lists, newest first. A damaged list is counted as a repair, and made again from the segments.

**Test.** `TestTheScrubberFindsACorruptPostingList` in the simulator.

**Cost.** A round reads about 8 more bytes for each record. The place in the lists is not stored, so a restart during that part begins a new round.
