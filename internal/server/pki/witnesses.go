package pki

import (
	"maps"
	"slices"
)

// A witness is a replica or a front that has been asked for its revocation list.
type witness struct {
	holder Holder
	Statement
	dissents bool // it stated its list although a different and newer one had been heard
}

// witnesses decide by vote whether a certificate is revoked, for a party that cannot read the log.
// Each name has one vote: its latest statement. A replica that is refused votes too, or else a wrong
// refusal would silence the replicas that can correct it. See journal/revocations-by-witness.md.
type witnesses struct {
	heard    []witness
	followed map[string]int // by a certificate's fingerprint, the open connections that show changes of its holder's list
}

// isCurrent reports whether a witness's list is up to date, whatever index others state:
// the witness serves clients, and the hearer would have learned of a change.
func (all *witnesses) isCurrent(w witness) bool {
	return w.Serving && all.followed[w.holder.fingerprint] > 0
}

// isDiscredited reports whether a witness that is not current is called revoked by one that is. The witness's
// list can then clear a certificate, but not revoke one.
func (all *witnesses) isDiscredited(w witness) bool {
	accuses := func(x witness) bool { return all.isCurrent(x) && x.List.revokes(w.holder) }
	return !all.isCurrent(w) && slices.ContainsFunc(all.heard, accuses)
}

// add replaces the witness of a name, unless that witness is current and calls the new certificate revoked.
func (all *witnesses) add(w witness) {
	isNews := true
	if i := slices.IndexFunc(all.heard, func(x witness) bool { return x.holder.Name == w.holder.Name }); i >= 0 {
		old := all.heard[i]
		if old.holder.fingerprint != w.holder.fingerprint && all.isCurrent(old) && old.List.revokes(w.holder) {
			return
		}
		isNews = !maps.Equal(old.List, w.List)
		w.dissents = old.dissents && !isNews
		all.heard = slices.Delete(all.heard, i, i+1)
	}
	w.dissents = w.dissents || slices.ContainsFunc(all.heard, func(x witness) bool { return x.supersedes(w.Statement) })
	all.heard = append(all.heard, w)
	if isNews && all.check(w.holder, 0) == nil {
		// What the others said before this change is no vote against the change. They vote when they are heard again.
		all.heard = slices.DeleteFunc(all.heard, func(x witness) bool {
			return w.supersedes(x.Statement) && !x.dissents && !all.isCurrent(x)
		})
	}
}

// check returns an error if at least half of the witnesses call a certificate revoked, unless they may all be
// out of date. The hearer's own log is known through the entry ownIndex.
func (all *witnesses) check(h Holder, ownIndex uint64) (why error) {
	var accusers, defenders int
	var newestAccuser, newestDefender uint64
	var hasCurrentAccuser bool
	for _, w := range all.heard {
		err := w.List.CheckHolder(h)
		if err == nil {
			defenders++
			newestDefender = max(newestDefender, w.Index)
			continue
		}
		if all.isDiscredited(w) {
			continue
		}
		accusers++
		hasCurrentAccuser = hasCurrentAccuser || all.isCurrent(w)
		if w.Index > newestAccuser {
			newestAccuser, why = w.Index, err
		}
	}
	isUpToDate := newestAccuser > ownIndex && (hasCurrentAccuser || newestAccuser > newestDefender)
	if !isUpToDate || accusers < defenders {
		return nil
	}
	return why
}
