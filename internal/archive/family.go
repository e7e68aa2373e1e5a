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

// Branches returns this log, and its cluster's other logs in the bucket: its predecessors, its successors, and theirs.
// A drill begins a cluster of its own, so no branch is reached through a log that has another cluster's name.
// Branches also returns the errors of the origins that are lost, whose logs may be branches too.
func (v Inventory) Branches(ctx context.Context) (self Branch, branches []Branch, lost []error, _ error) {
	logs, err := Logs(ctx, v.Bucket)
	if err != nil {
		return self, nil, nil, err
	}
	chains, clusters := map[vsr.LogID][]Relative{}, map[vsr.LogID]string{}
	for _, log := range logs {
		origin, err := Archive{Bucket: v.Bucket, Log: log}.Origin(ctx)
		if err == nil {
			clusters[log] = origin.Cluster
			chains[log], err = Archive{Bucket: v.Bucket}.followOrigin(ctx, origin)
		}
		if IsLost(err) {
			lost = append(lost, err)
		} else if err != nil {
			return self, nil, nil, err
		}
	}
	branchOf := func(found Inventory) Branch {
		return Branch{found, append([]Relative{{found.Log, math.MaxInt64}}, chains[found.Log]...)}
	}
	self = branchOf(v)
	own := withinCluster(self.line, clusters, clusters[v.Log])
	isOwn := func(r Relative) bool { return find(own, r.Log) != nil }
	for _, log := range logs {
		line := withinCluster(append([]Relative{{Log: log}}, chains[log]...), clusters, clusters[v.Log])
		if log == v.Log || !slices.ContainsFunc(line, isOwn) {
			continue
		}
		found, err := Archive{Bucket: v.Bucket, Log: log}.TakeInventory(ctx)
		if err != nil {
			return self, nil, nil, err
		}
		branches = append(branches, branchOf(found))
	}
	return self, branches, lost, nil
}

// withinCluster ends a line of logs before the first that is known to be another cluster's. An empty name is unknown.
func withinCluster(line []Relative, clusters map[vsr.LogID]string, cluster string) []Relative {
	for i, r := range line {
		if name := clusters[r.Log]; name != cluster && name != "" && cluster != "" {
			return line[:i]
		}
	}
	return line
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
