package balancer

import (
	"cmp"
	"hash/maphash"
	"slices"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Random subsetting of fronts, by rendezvous hashing. A cluster may have a hundred fronts and a million clients, so a
// client neither measures nor remembers them all. It orders each site's fronts by a hash with a seed of its own,
// and takes the first few. So the clients of a front that fails spread over all the others, and a new front draws
// only its share. The sites rank as the addresses do that the application gave.

// frontsPerSite allows for the active link, the spare, and a successor to either.
const frontsPerSite = 3

// frontSubset is the fronts that a client has chosen. It is empty unless the client uses fronts.
type frontSubset struct {
	wanted bool // the application has asked for fronts, or has given a front's address
	seed   maphash.Seed
	chosen []*replica // in the order of their hashes
}

// discoverFronts takes in a server's list of fronts, and reports whether the ranking may have changed.
func (b *Balancer) discoverFronts(from *replica, list *pb.Fronts) bool {
	s := &b.fronts
	from.site, from.isFront, from.siteKnown = list.GetSite(), list.GetFromFront(), true
	s.wanted = s.wanted || from.isFront && !from.learned
	if !s.wanted {
		return false
	}
	announced := slices.SortedFunc(slices.Values(list.GetAnnounced()), func(x, y *pb.FrontAddress) int {
		return cmp.Compare(maphash.String(s.seed, x.GetAddress()), maphash.String(s.seed, y.GetAddress()))
	})
	s.chosen = nil
	inSite := map[string]int{}
	for _, f := range announced {
		if inSite[f.GetSite()] < frontsPerSite && b.mayDial(f.GetAddress()) {
			inSite[f.GetSite()]++
			r, _ := b.learn(f.GetAddress())
			r.site, r.isFront = f.GetSite(), true
			s.chosen = append(s.chosen, r)
		}
	}
	for _, r := range b.replicas {
		if r.isFront && r.learned {
			r.retired = !slices.Contains(s.chosen, r)
		}
	}
	b.keepSpare = b.keepSpare || len(s.chosen) > 1
	return true
}

// preferFronts moves the chosen fronts to the head of a ranking. But if the application has put fronts in order, they stay first.
func (b *Balancer) preferFronts(ranked []*replica) []*replica {
	if len(b.fronts.chosen) == 0 {
		return ranked
	}
	siteRank := func(f *replica) uint { // a site without a given address is last
		return uint(slices.IndexFunc(ranked, func(r *replica) bool { return !r.learned && r.siteKnown && r.site == f.site }))
	}
	var best []*replica
	if b.inOrder {
		best = slices.DeleteFunc(slices.Clone(ranked), func(r *replica) bool { return r.learned || r.siteKnown && !r.isFront })
	}
	if !slices.ContainsFunc(best, func(r *replica) bool { return r.isFront }) {
		best = nil
	}
	best = append(best, slices.SortedStableFunc(slices.Values(b.fronts.chosen), func(x, y *replica) int { return cmp.Compare(siteRank(x), siteRank(y)) })...)
	var all []*replica
	for _, r := range append(slices.DeleteFunc(best, func(r *replica) bool { return r.degraded }), ranked...) {
		if !slices.Contains(all, r) {
			all = append(all, r)
		}
	}
	return all
}

// movesIntoSubset reports whether a dial would take the client from an address that it was only given to a front that it has chosen.
// That should not wait, since all clients are given the same few addresses.
func (b *Balancer) movesIntoSubset(to *replica) bool {
	return b.active != nil && !slices.Contains(b.fronts.chosen, b.active.replica) && slices.Contains(b.fronts.chosen, to)
}
