# While three standbys were down, every primary was deposed after one second

**Status: fixed.**

**How it showed.** With five members and three stopped standbys, the primary changed 30 times in 30 s, and every member was marked as degraded.

**Cause.** The progress monitor counted each standby that exchanged no beacons as an unusable link of the primary. More than f of those condemned the primary. No test stopped that many standbys and then watched the view.

**Fix.** `linkCheck.update` judges the primary by its links to members only.

**Test.** `TestDeadStandbysDeposeNoPrimary`.

**Cost.** None.
