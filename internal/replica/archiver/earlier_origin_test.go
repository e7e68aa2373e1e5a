package archiver

import "testing"

func TestADamagedOriginOfAnEarlierLogStopsNoBackfill(t *testing.T) {
	old, _, ids := withThinnedHistory(t, beforeHashes)
	live := old.restoresTo(old.machine.Last())
	live.backUp()
	origin := "logs/" + old.inventory().Log.String()
	live.overwrite(origin, flipped(live.bucket.Object(origin)))
	live.must(live.finalise())
	live.expectIDs(1, ids)
}
