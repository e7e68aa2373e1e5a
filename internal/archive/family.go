package archive

import (
	"context"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A Branch is a log that shares its early history with another, through any number of restores and salvages.
type Branch struct {
	Inventory
	line []Relative // the log itself, and then its predecessors
}

// Continues reports whether the branch is a successor of a log.
func (b Branch) Continues(log vsr.LogID) bool { return find(b.line[1:], log) != nil }

// SharedWith returns the last position through which two branches are known to have the same records.
func (b Branch) SharedWith(other Branch) (shared order.Position) {
	for _, own := range b.line {
		if common := find(other.line, own.Log); common != nil {
			shared = max(shared, min(own.Shared, common.Shared))
		}
	}
	return shared
}

// Branches returns this log, and the bucket's other logs that have a common predecessor with this one, or are its predecessors or successors.
// It also returns the errors of the origins that are lost, whose logs may be branches too.
func (v Inventory) Branches(ctx context.Context) (self Branch, branches []Branch, lost []error, _ error) {
	logs, err := Logs(ctx, v.Bucket)
	if err != nil {
		return self, nil, nil, err
	}
	chains := map[vsr.LogID][]Relative{}
	for _, log := range logs {
		if chains[log], err = predecessorsOfListed(ctx, v.Bucket, log); IsLost(err) {
			lost = append(lost, err)
		} else if err != nil {
			return self, nil, nil, err
		}
	}
	inLine := func(r Relative) bool { return r.Log == v.Log || find(chains[v.Log], r.Log) != nil }
	branchOf := func(found Inventory) Branch {
		return Branch{found, append([]Relative{{found.Log, math.MaxInt64}}, chains[found.Log]...)}
	}
	for _, log := range logs {
		if related := inLine(Relative{Log: log}) || slices.ContainsFunc(chains[log], inLine); !related || log == v.Log {
			continue
		}
		found, err := Archive{Bucket: v.Bucket, Log: log}.TakeInventory(ctx)
		if err != nil {
			return self, nil, nil, err
		}
		branches = append(branches, branchOf(found))
	}
	return branchOf(v), branches, lost, nil
}

// ForkPoint returns the last point of an earlier log that is known to be in this log's past, given the last position that the two share.
func (v Inventory) ForkPoint(ctx context.Context, shared order.Position) (Point, error) {
	for _, at := range v.Snapshots {
		_, m, err := v.ManifestAt(ctx, at)
		if IsLost(err) {
			continue
		} else if err != nil {
			return Point{}, err
		}
		settings, err := statemachine.DecodeSettings(m.Settings)
		return Point{shared, max(settings.ForkedAt, 1)}, err
	}
	return Point{shared, 1}, nil
}

func find(chain []Relative, log vsr.LogID) *Relative {
	if i := slices.IndexFunc(chain, func(r Relative) bool { return r.Log == log }); i >= 0 {
		return &chain[i]
	}
	return nil
}

// Predecessors lists each earlier log, from the nearest on, with all the positions that this log shares with it.
func (a Archive) Predecessors(ctx context.Context) (all []Inheritance, _ error) {
	chain, err := a.predecessors(ctx)
	for _, predecessor := range chain {
		from, err := Archive{Bucket: a.Bucket, Log: predecessor.Log}.TakeInventory(ctx)
		if err != nil {
			return nil, err
		}
		all = append(all, Inheritance{From: from, Range: Range{1, predecessor.Shared}})
	}
	return all, err
}
