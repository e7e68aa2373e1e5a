package archive

import (
	"context"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/order"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A Branch is a log that shares its early history with another, through any number of restores and salvages.
type Branch struct {
	Inventory
	// Fork is the last position that the branch shares with the other log, or takes from a further branch. The later records are its own.
	Fork order.Position
	// Continues is nil unless the branch is a successor of the other log.
	Continues *Relative
}

// Branches lists the bucket's other logs that have a common predecessor with this one, or are its predecessors or successors.
// It also returns the errors of the origins that are lost, whose logs may be branches too.
func (v Inventory) Branches(ctx context.Context) (branches []Branch, lost []error, _ error) {
	logs, err := Logs(ctx, v.Bucket)
	if err != nil {
		return nil, nil, err
	}
	chains := map[vsr.LogID][]Relative{}
	for _, log := range logs {
		if chains[log], err = (Archive{Bucket: v.Bucket, Log: log}).predecessors(ctx); IsLost(err) {
			lost = append(lost, err)
		} else if err != nil {
			return nil, nil, err
		}
	}
	inLine := func(r Relative) bool { return r.Log == v.Log || find(chains[v.Log], r.Log) != nil }
	ends := map[vsr.LogID]order.Position{v.Log: v.End()}
	for _, log := range logs {
		if related := inLine(Relative{Log: log}) || slices.ContainsFunc(chains[log], inLine); !related || log == v.Log {
			continue
		}
		found, err := Archive{Bucket: v.Bucket, Log: log}.TakeInventory(ctx)
		if err != nil {
			return nil, nil, err
		}
		branches, ends[log] = append(branches, Branch{Inventory: found, Continues: find(chains[log], v.Log)}), found.End()
	}
	for i := range branches {
		b := &branches[i]
		if predecessor := find(chains[v.Log], b.Log); predecessor != nil {
			b.Fork = predecessor.Shared
		}
		for _, r := range chains[b.Log] { // a salvage may have shared more than the old log had archived
			b.Fork = max(b.Fork, min(r.Shared, ends[r.Log]))
		}
	}
	return branches, lost, nil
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
