package sim

import "testing"

// coldStartAroundReplica4 leaves 1 dead and 3 blank. Only replica 4, which lags, has links to both other sites.
const coldStartAroundReplica4 = `
	await roster 0,2,3
	write a at 0
	wait 2
	power-cut all
	wipe 3
	cut 0,1 -> 2,3
	cut 2,3 -> 0,1
	start 0,2,3,4
	expect commit`

func TestAColdStartEndsThroughALaggingReplicaThatSawAVacancy(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5 impatient
		kill 1
		await roster 0,2,3,4
		wait 2
		kill 4` + coldStartAroundReplica4)
}

func TestAColdStartEndsThroughALaggingReplicaThatMissedAVacancy(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5 impatient
		wait 2
		kill 1,4` + coldStartAroundReplica4)
}

// By replica 4's own log, replica 2 runs on a disk that has been replaced.
func TestAColdStartEndsThroughALaggingReplicaThatMissedARebuild(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5 impatient
		wait 2
		kill 4
		await roster 0,1,2,3
		wipe 2
		start 2
		wait 5
		load 300 at 0
		kill 1` + coldStartAroundReplica4)
}
