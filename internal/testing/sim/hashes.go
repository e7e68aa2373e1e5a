package sim

import (
	"context"
	"math"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// requireHashes has a healed cluster fill in its table of hashes. The log must then list every segment that it relies on the archive for.
// Every checkpoint of a replica is compared with the reference's, so all replicas have the same table.
func (w *world) requireHashes() {
	settings := w.committedSettings()
	if settings.Archive.URL == "" || w.oracle.committed.Roster.Version < checkpoint.HashesVersion {
		return
	}
	var segments []archive.Segment
	w.inspectArchive(func(ctx context.Context, a archive.Archive) {
		listed, err := a.Ranges(ctx, 1, math.MaxInt)
		must(err)
		for _, r := range listed {
			s, err := a.Segment(ctx, r)
			must(err)
			if r.Last <= settings.Archive.Progress.Through && settings.Archive.Memory.SkippedWithin(r.First, r.Last) == 0 {
				segments = append(segments, s)
			}
		}
	})
	w.require("the log lists every archived segment", func() bool {
		hashes := w.oracle.reference.machine.Past().Hashes()
		for ; len(segments) > 0; segments = segments[:len(segments)-1] {
			s := segments[len(segments)-1]
			verdict, err := hashes.Judge(s.Sealed())
			must(err)
			if verdict == checkpoint.Foreign {
				violate(durability, "the log's hashes contradict its archived segment %v", s.Range)
			} else if verdict == checkpoint.Unlisted {
				return false
			}
		}
		return true
	})
}
