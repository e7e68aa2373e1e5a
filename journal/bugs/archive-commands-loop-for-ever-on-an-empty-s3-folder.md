# `restore` and `archive verify` looped for ever on an empty S3 folder

**Status: fixed.** An independent check of the archive found it.

**How it showed.** The prefix had only the empty object that consoles make for a folder. The commands repeated one listing, and printed nothing.

**Cause.** That object's name within the prefix is empty, so the next page began at the start again.

**Fix.** A listing leaves out the marker of its own folder.

**Test.** `TestAFolderMarkerIsNotListed` fails without the fix.

**Cost.** None.
