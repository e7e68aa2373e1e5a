package ledger

// maxListedOrdinals bounds the accounts that one call of [Directory.AccountsAfter] looks at, to some milliseconds of work.
const maxListedOrdinals = 4 << 20

// AccountsAfter returns the ids of up to count accounts after an ordinal, in the order of their opening. Unless owner is zero, it
// takes only that party's. It also returns the last ordinal that it has covered, or zero if no account is left.
func (d *Directory) AccountsAfter(after Ordinal, owner Party, count int) (ids []ID, covered Ordinal) {
	end := min(d.count, int(after)+maxListedOrdinals)
	for next := int(after) + 1; next <= end; next++ {
		switch o := Ordinal(next); {
		case owner != 0 && d.table.owners.cell(o) == nil:
			next |= ownerPageAccounts - 1 // no account of that page has an owner
		case owner != 0 && d.owner(o) != owner:
		case len(ids) == count:
			return ids, o - 1
		default:
			ids = append(ids, d.ID(o))
		}
	}
	if end == d.count {
		return ids, 0
	}
	return ids, Ordinal(end)
}
