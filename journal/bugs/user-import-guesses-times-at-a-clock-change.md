# `import --zone` changed times around a change of the clocks

**Status: fixed.** Found by an independent check as a user.

**How it showed.** 02:30 on a day that skipped it became 01:30. A date without a midnight moved to the day before. Two lines that were a second out of order moved the rest of a repeated hour by an hour.

**Cause.** `time.ParseInLocation` picks some time in a gap, and the importer took any step back for the second pass of an hour.

**Fix.** The importer lists the instants at which the zone's clocks showed the time, and accepts only one. For a repeated time, the error gives both offsets. The order of lines cannot decide, since a lone 02:30 fits either pass.

**Test.** `TestATimeIsKeptOrRefused` in `internal/archive/importer`. It replaces `TestTheHourThatComesTwice`, which demanded the guess.

**Cost.** The lines of a repeated hour need their offsets.
