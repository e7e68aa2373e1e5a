//go:build linux

package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/generated"
)

// Generated makes a preload's transfers a function of the seed, so that they need no disk. See package generated.
type Generated struct {
	// MemoBytes is the size of their memos. Larger memos mean fewer ids, and so a smaller id index, which is real.
	MemoBytes int `toml:"memo_bytes"`
	// TimeOrdered makes all their ids UUIDv7. Otherwise they have the load's mix of ids, and each donor rewrites
	// the index that it shares with the others, and needs room for its own copy.
	TimeOrdered bool `toml:"time_ordered"`
	// Stored writes the same segments as ordinary files, and runs the ordinary binary on them.
	//
	// Gain: a baseline that shows what generating changes.
	// Off because it needs a disk that holds the history twice.
	// Turn it on at a small size, to compare.
	// Journal: journal/generated-history.md.
	Stored bool `toml:"stored"`
	// KeepFree is the free memory, and the free disk, below which the lab cuts the load and fails the run.
	KeepFree config.Size `toml:"keep_free"`
	// SkippedWrites is how many copied chunks bypass the disk for each that is written to the ring.
	//
	// Gain: a disk that writes less than 600 MB/s no longer limits the copy. The gain was not measured.
	// Off because the copy then disturbs the logs' syncs less than a real one would.
	// Turn it on if the copy is too slow to end before the load fills the machine.
	// Journal: journal/generated-history.md.
	SkippedWrites uint16 `toml:"skipped_writes"`
}

// maxGeneratedIDs keeps the dates in time-ordered ids before [preloadTime].
const maxGeneratedIDs = 12e9

// computesSegments reports whether the replicas read their preload from the seed.
func (p Preload) computesSegments() bool { return p.Generated != nil && !p.Generated.Stored }

func (s *Scenario) checkGenerated() error {
	const minRecordBytes = 21
	switch g := s.Preload.Generated; {
	case g == nil:
	case g.MemoBytes < 0 || g.MemoBytes > recording.MaxMemoBytes:
		return errors.New("preload.generated.memo_bytes must be between 0 and 1024")
	case int64(s.Preload.Size)/int64(minRecordBytes+g.MemoBytes) > maxGeneratedIDs:
		return errors.New("preload.generated holds at most 12 billion transfers: raise its memo_bytes")
	case s.Preload.Size == 0 || s.Load.Accounts < recording.MinFillerAccounts:
		return errors.New("preload.generated needs preload.size, and at least 4 accounts")
	case s.Load.Script().HasPayments() || s.needs(volatileDisk):
		return errors.New("preload.generated works neither with load.payments nor with a loss of power")
	}
	return nil
}

func (c *cluster) catalogPath() string { return c.workspace.path("catalog") }

// generate puts a generated history in each directory, and adds its transfers to the scenario's script.
//
// Nothing is cached, because the id index of 2 TB would take half the disk. That index is made in memory, and stays there for
// the replicas that begin with it. A replica that is wiped builds its own on the disk.
func (l *lab) generate(ctx context.Context, dirs []string) (p Preloaded, err error) {
	s, g, began := l.scenario, l.scenario.Preload.Generated, time.Now()
	if l.options.Keep {
		return p, errors.New("the directories of a generated history last only as long as the run: leave out --keep")
	}
	if l.options.Server != nil {
		return p, errors.New("only the lab's own source tree can run on a generated history: use `ledgerlab run` in each tree")
	}
	l.progress("opening %d accounts, and generating %s of history", s.Load.Accounts, formatBytes(int64(s.Preload.Size)))
	data, openings := l.workspace.path("generated"), s.preloadSpec()
	openings.Bytes, openings.SegmentBytes = 0, 0
	if p, err = openings.make(ctx, data); err != nil {
		return p, fmt.Errorf("preloading: %w", err)
	}
	indexes := l.workspace
	if s.Preload.computesSegments() {
		indexes = l.memory
	}
	indexed := indexes.path("generated-index")
	if err := errors.Join(os.CopyFS(indexDir(indexed), os.DirFS(indexDir(data))), linkIndex(indexed, data)); err != nil {
		return p, err
	}
	history, err := generated.Build(ctx, data, generated.Options{
		Shape: s.Load.Shape, MemoBytes: g.MemoBytes, TimeOrdered: g.TimeOrdered, Bytes: int64(s.Preload.Size),
		SegmentBytes: int64(s.Preload.SegmentSize), IndexMemory: openings.IndexMemory, Stored: g.Stored,
	})
	if err != nil {
		return p, fmt.Errorf("generating history: %w", err)
	}
	s.Load.Shape = history.Shape
	p.Operations += history.Shape.Filler.Count
	p.Segments += len(history.Segments)
	p.SegmentBytes += history.Bytes()
	p.Generated = &GeneratedHistory{g.Stored, g.SkippedWrites, history.SegmentRecords(), diskBytes(indexed), time.Since(began).Seconds()}

	pool := generated.Pool{Dirs: []string{l.workspace.path("pool"), l.memory.path("data/pool")}, MinBytes: openings.Settings.SegmentBytes / 4}
	err = errors.Join(os.Remove(indexDir(data)), generated.Catalog{History: history, Pool: pool, SkippedWrites: g.SkippedWrites}.Save(l.catalogPath()))
	for _, dir := range pool.Dirs {
		err = errors.Join(err, os.MkdirAll(dir, 0o700))
	}
	for slot, dir := range dirs {
		own := indexes.path("data/%s", slotWord(slot))
		err = errors.Join(err, cloneDir(data, dir), cloneDir(indexed, own), linkIndex(own, dir))
	}
	if g.Stored {
		syscall.Sync() // or the kernel would write the segments during the run
	}
	return p, errors.Join(err, os.RemoveAll(data), os.RemoveAll(indexed))
}

// freeGenerated deletes the stopped replicas' files in memory, which the checker needs for 2 TB.
func (l *lab) freeGenerated() error { return os.RemoveAll(l.memory.path("data")) }

func indexDir(dir string) string { return filepath.Join(dir, "index") }

// freeLinkedIndex deletes the id index that [linkIndex] gave a data directory, if it has one. That index may fill much memory.
func freeLinkedIndex(dir string) error {
	if target, err := os.Readlink(indexDir(dir)); err == nil {
		return os.RemoveAll(target)
	}
	return nil
}

// linkIndex makes a data directory use the id index in another directory.
func linkIndex(holder, dir string) error {
	return errors.Join(os.RemoveAll(indexDir(dir)), os.Symlink(indexDir(holder), indexDir(dir)))
}

// A GeneratedHistory describes the generated part of a finished preload.
type GeneratedHistory struct {
	Stored         bool    `json:"stored"`
	SkippedWrites  uint16  `json:"skipped_writes"`
	SegmentRecords uint64  `json:"segment_records"`
	IndexBytes     int64   `json:"index_bytes"`
	Seconds        float64 `json:"seconds"` // to make the preload
}

func (g *GeneratedHistory) String() string {
	text := fmt.Sprintf("Its transfers were generated in %.0f s, and have an id index of %s.", g.Seconds, formatBytes(g.IndexBytes))
	if g.Stored {
		return text
	}
	return text + fmt.Sprintf(" They were read from the seed, and %.0f%% of a copy went to a ring file on the disk. No posting list was written.",
		100/(1+float64(g.SkippedWrites)))
}
