package balancer

import (
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestLearningOfFrontsDoesNotRaceWithADial(t *testing.T) {
	knownbug.Open(t, "clients-go-data-race-with-fronts")
	if build, ok := debug.ReadBuildInfo(); !ok || !slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("only the race detector sees this: set GOFLAGS=-race")
	}
	withFixture(t, func(_ *testing.T, f *fixture) {
		go f.dialFirstReady(nil, healthy) // without the lock, as in runDialer
		f.discoverFronts(f.replicas[0], &pb.Fronts{FromFront: true})
		synctest.Wait()
	})
}
