# A killed restore left a part of its export under the export's name

**Status: fixed.**

**Found by** an independent check of earlier leads.

**How it showed.** The file had 5,000 of 200,000 undone payments, and the next run advised keeping it.

**Cause.** The export was written under its final name, and removed only after an error.

**Fix.** It is written as `FILE.NUMBER.incomplete`, synced, and then renamed. A killed run leaves that file, which may be deleted.

**Test.** The script `killed-checks`.

**Cost.** One more sync, of the directory.
