# In the simulator's seeds, writes waited for a spare on a thin link

**Status: fixed.**

**How it showed.** Seed 6021, at 59eb771e, refused writes more than five seconds after a quorum had become sound. The primary held them to 512 bytes a second, for a spare whose link lost every frame of over 200 bytes.

**Cause.** Writes must not wait for a spare on a thin link. That followed only from the least pace of a spare, which equals the rate below which a link is thin. The seeds lower the least pace, and so lost the rule.

**Fix.** The rule is stated by itself. A real cluster cannot lower the least pace, and behaves as before. The seed and its check are unchanged.

**Test.** `TestWritesWaitForNoSpareOnAThinLinkWhateverTheLeastPace`.

**Cost.** None.
