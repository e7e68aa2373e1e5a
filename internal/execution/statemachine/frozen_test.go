package statemachine_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/randomlog"
)

// frozenFile has what commit a5bef346 makes of the frozen logs. Only that commit's code may write it,
// so this file must compile there too. After a change to the logs, run scripts/record-frozen-versions.
const frozenFile = "testdata/a5bef346.txt"

var recordFrozen = flag.String("record-frozen", "", "write the transcript of the frozen logs to this file")

const (
	lastFrozenVersion = 7
	lastLegacyVersion = 6 // the last that package legacy executes
)

// frozenLogs begin at every version, and most of them pass through every later version.
func frozenLogs() (specs []randomlog.Spec) {
	for seed := range uint64(6) {
		specs = append(specs, randomlog.Spec{Seed: seed, First: lastLegacyVersion, Last: lastLegacyVersion, PerVersion: 400})
		for first := vsr.FirstVersion; first < lastLegacyVersion; first++ {
			specs = append(specs, randomlog.Spec{Seed: seed, First: first, Last: lastLegacyVersion, PerVersion: 30 * int(first)})
		}
	}
	for seed := uint64(6); seed < 18; seed++ {
		spec := randomlog.Spec{Seed: seed, First: lastFrozenVersion, Last: lastFrozenVersion, PerVersion: 400, Additions: true}
		if seed%4 == 3 {
			spec.First, spec.PerVersion = 4, 120
		}
		specs = append(specs, spec)
	}
	return specs
}

func logName(spec randomlog.Spec) string { return fmt.Sprintf("v%d-seed%d", spec.First, spec.Seed) }

func replayFrozen(release *statemachine.Release, spec randomlog.Spec) ([]randomlog.Step, error) {
	var options statemachine.Options
	if spec.Seed%2 == 1 {
		options.Thresholds.PartRows = 200 // tables then have several parts
	}
	return randomlog.Replay(release, options, randomlog.Draw(spec))
}

// transcript condenses each 100 steps to one line of digests.
func transcript(spec randomlog.Spec, steps []randomlog.Step) (lines []string) {
	for stretch := range slices.Chunk(steps, 100) {
		hashes, receipts, manifests, segments := sha256.New(), sha256.New(), sha256.New(), sha256.New()
		for _, step := range stretch {
			fmt.Fprintln(hashes, step.Hash)
			for _, r := range step.Receipts {
				fmt.Fprintln(receipts, uint64(r.Position), r.Time, uint8(r.Outcome), r.Duplicate, r.DeclinedAccount[:])
			}
			if step.Manifest != nil {
				fmt.Fprintln(manifests, uint64(step.Entry.Index), step.ManifestRef.Hash[:])
				for _, segment := range step.Manifest.Held() {
					fmt.Fprintln(segments, segment.Ref.Hash[:])
				}
			}
		}
		last := stretch[len(stretch)-1]
		lines = append(lines, fmt.Sprintf("%s to=%d v%d log=%.4x hashes=%.4x receipts=%.4x manifests=%.4x segments=%.4x",
			logName(spec), last.Entry.Index, last.Version, last.Entry.Hash[:], hashes.Sum(nil), receipts.Sum(nil), manifests.Sum(nil), segments.Sum(nil)))
	}
	return lines
}

func recordedTranscript(t *testing.T, spec randomlog.Spec) []string {
	file, err := os.ReadFile(frozenFile)
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(strings.Split(string(file), "\n"), func(line string) bool { return !strings.HasPrefix(line, logName(spec)+" ") })
}

func TestFrozenVersionsReplayBitForBit(t *testing.T) {
	if *recordFrozen != "" {
		recordTranscripts(t)
		return
	}
	t.Parallel()
	for _, spec := range frozenLogs() {
		t.Run(logName(spec), func(t *testing.T) {
			t.Parallel()
			steps, err := replayFrozen(statemachine.ThisRelease(), spec)
			if err != nil {
				t.Fatal(err)
			}
			if got, want := transcript(spec, steps), recordedTranscript(t, spec); !slices.Equal(got, want) {
				t.Errorf("this build computes\n%s\nbut a5bef346 computed\n%s\nIf the digests of the log differ, the entries have changed, and not their execution.",
					strings.Join(got, "\n"), strings.Join(want, "\n"))
			}
		})
	}
}

func recordTranscripts(t *testing.T) {
	if newest := statemachine.ThisRelease().Versions().Newest; newest != lastFrozenVersion {
		t.Fatalf("a build of cluster version %d may not record the transcript: run scripts/record-frozen-versions", newest)
	}
	lines := []string{"# Written by scripts/record-frozen-versions, with the code of commit a5bef346."}
	for _, spec := range frozenLogs() {
		steps, err := replayFrozen(statemachine.ThisRelease(), spec)
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, transcript(spec, steps)...)
	}
	if err := os.WriteFile(*recordFrozen, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
		t.Fatal(err)
	}
}
