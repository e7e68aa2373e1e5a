package archive

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Logs lists the logs that a bucket holds.
func Logs(ctx context.Context, b bucket.Bucket) (logs []vsr.LogID, err error) {
	names, err := b.List(ctx, logsDir, "", math.MaxInt)
	for _, name := range names {
		if log, ok := parseLog(name); ok {
			logs = append(logs, log)
		}
	}
	return logs, err
}

// LostOrigins returns an error that names the origin of each log that has objects in a bucket, but is neither among
// the bucket's logs nor one's predecessor. Only that origin could say whether the log is later than the others.
func LostOrigins(ctx context.Context, b bucket.Bucket, logs []vsr.LogID) (lost, _ error) {
	var known []Relative
	for _, log := range logs {
		chain, err := Archive{Bucket: b, Log: log}.predecessors(ctx)
		if err != nil && !IsLost(err) {
			return nil, err
		}
		known = append(append(known, Relative{Log: log}), chain...)
	}
	for after := ""; ; {
		names, err := b.List(ctx, "", after, ListingPage)
		if err != nil || len(names) == 0 {
			return lost, err
		}
		for _, after = range names {
			dir, _, nested := strings.Cut(after, "/")
			if log, ok := parseLog(dir); ok && find(known, log) == nil {
				known, lost = append(known, Relative{Log: log}), errors.Join(lost, naming(Archive{Log: log}.originName(), bucket.ErrMissing))
			}
			if nested {
				after = dir + "0" // which sorts after all names within that directory
			}
		}
	}
}

func parseLog(name string) (log vsr.LogID, ok bool) {
	decoded, _ := hex.DecodeString(name) // a name that does not parse fails the comparison
	copy(log[:], decoded)
	return log, log.String() == name
}

// Origin reads the archive's first object.
func (a Archive) Origin(ctx context.Context) (Origin, error) {
	return readDescriptor[Origin](ctx, a, a.originName())
}

// ListingPage is how many names one request to S3 lists.
const ListingPage = 1000

// maxListed is how many names one call asks a bucket for, which takes S3 a few seconds.
const maxListed = 20_000

// listPairs lists the descriptors in a directory whose first number is at least from. It passes over foreign names.
func (a Archive) listPairs(ctx context.Context, dir string, from uint64, limit int) (pairs [][2]uint64, err error) {
	for after := fmt.Sprintf("%020d", from); len(pairs) < limit; {
		wanted := min(limit-len(pairs), maxListed)
		names, err := a.Bucket.List(ctx, a.Dir(dir), after, wanted)
		if err != nil {
			return nil, naming(a.Dir(dir), err)
		}
		for _, after = range names {
			var p [2]uint64
			if _, err := fmt.Sscanf(after, pairLayout, &p[0], &p[1]); err == nil && after == fmt.Sprintf(pairLayout, p[0], p[1]) {
				pairs = append(pairs, p)
			}
		}
		if len(names) < wanted {
			break
		}
	}
	return pairs, nil
}

// Ranges lists this log's segments that end at a position or later, in order, up to a limit.
func (a Archive) Ranges(ctx context.Context, from order.Position, limit int) ([]Range, error) {
	return a.listRanges(ctx, segmentsDir, from, limit)
}

func (a Archive) listRanges(ctx context.Context, dir string, from order.Position, limit int) ([]Range, error) {
	pairs, err := a.listPairs(ctx, dir, uint64(from), limit)
	ranges := make([]Range, len(pairs))
	for i, p := range pairs {
		ranges[i] = Range{First: order.Position(p[1]), Last: order.Position(p[0])}
	}
	return ranges, err
}

// Segment reads the descriptor of one of this log's segments. With an error, it returns only the log and the range.
func (a Archive) Segment(ctx context.Context, r Range) (Segment, error) {
	s, err := readDescriptor[Segment](ctx, a, a.SegmentName(r))
	s.Log = a.Log
	if err == nil {
		err = a.checkListed(s)
	}
	if err != nil {
		return Segment{Log: a.Log, Range: r}, err
	}
	return s, nil
}

// Moments lists this log's snapshots, in order.
func (a Archive) Moments(ctx context.Context) ([]Moment, error) {
	return a.listMoments(ctx, snapshotsDir, 0)
}

// HasSnapshotFrom reports whether this log has a snapshot of a moment, or a later one for which a pruning may have deleted that snapshot.
func (a Archive) HasSnapshotFrom(ctx context.Context, m Moment) (bool, error) {
	moments, err := a.listMoments(ctx, snapshotsDir, m.Position)
	return len(before(moments, m)) < len(moments), err
}

func (a Archive) listMoments(ctx context.Context, dir string, from order.Position) ([]Moment, error) {
	pairs, err := a.listPairs(ctx, dir, uint64(from), math.MaxInt)
	moments := make([]Moment, len(pairs))
	for i, p := range pairs {
		moments[i] = Moment{order.Position(p[0]), vsr.Index(p[1])}
	}
	return moments, err
}

// Snapshot reads the descriptor of a snapshot.
func (a Archive) Snapshot(ctx context.Context, m Moment) (Snapshot, error) {
	return readDescriptor[Snapshot](ctx, a, a.SnapshotName(m))
}

// SegmentFrom returns the first segment that ends at a position or later, or [ErrNotArchived]. If the segment begins after
// that position, those between were pruned or never archived. History from before a restore is sought in the predecessors' archives too.
func (a Archive) SegmentFrom(ctx context.Context, p order.Position) (Segment, error) {
	best, err := a.OwnRanges(ctx, p, 1)
	if err != nil {
		return Segment{}, err
	}
	if len(best) > 0 && best[0].First <= max(p, 1) {
		return a.Segment(ctx, best[0])
	}
	holder := a
	chain, chainErr := a.predecessors(ctx)
	for _, predecessor := range chain {
		if p > predecessor.Shared {
			chainErr = nil // no earlier log shares the position either
			break
		}
		from := a.Earlier(predecessor)
		switch next, err := from.OwnRanges(ctx, p, 1); {
		case err != nil:
			return Segment{}, err
		case len(next) == 0 || next[0].Last > predecessor.Shared:
		case next[0].First <= max(p, 1):
			return from.Segment(ctx, next[0])
		case len(best) == 0 || next[0].First < best[0].First:
			holder, best = from, next
		}
	}
	if chainErr != nil || len(best) == 0 {
		return Segment{}, cmp.Or(chainErr, fmt.Errorf("position %d is %w", p, ErrNotArchived))
	}
	return holder.Segment(ctx, best[0])
}

// SegmentAt returns the segment that holds a position, or [ErrNotArchived].
func (a Archive) SegmentAt(ctx context.Context, p order.Position) (Segment, error) {
	s, err := a.SegmentFrom(ctx, p)
	if err == nil && s.First > p {
		return Segment{}, fmt.Errorf("position %d is %w", p, ErrNotArchived)
	}
	return s, err
}
