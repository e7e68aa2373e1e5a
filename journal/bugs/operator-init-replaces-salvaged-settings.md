# After a salvage, `init` could replace the log's settings with those of a cluster file

**Status: fixed.**

**How it showed.** An independent check of the operator's tools followed the runbook for three lost disks, and restarted one replica while another was finishing its copy.
In 2 of 14 attempts `init` succeeded, and the cluster had the settings of the cluster file. A revoked certificate made a payment. History that the operator had chosen to keep expired,
so a retry paid twice. The log no longer named its predecessor.

**The cause.** A replica chose the founding entry's settings when `init` reached it, and a blank replica chose those of its file. While another replica was silent, that founding went on waiting.
Meanwhile the founder copied the salvaged checkpoint, which made its log as good as any. It then appended the settings that it had chosen while blank, and a founding entry replaces all settings.
Our tests missed it because none disturbed the `init` after a salvage, and the simulator does not salvage.

**The fix.** The settings are chosen when the entry is appended, from the log that the entry follows. Only an empty log takes the file's settings. A founder whose state is not that of its log,
for example because it has discarded that state, appends nothing, and `init` must be tried again.

**The test** is `TestAFounderThatWasBlankKeepsTheSalvagedSettings` in `internal/replica`.

**The cost.** None. The founder alone chooses the settings, so run this build on every replica before the `init` that follows a salvage.
