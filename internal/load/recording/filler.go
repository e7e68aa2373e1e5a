package recording

// A Filler is a range of a script's transfers that can be stored without being executed, in any order. Each is applied, and
// each second one pays back the one before it, so the range leaves every balance as it was. The zero value is empty.
type Filler struct {
	First       uint64 `json:"first"` // the number of the first transfer
	Count       uint64 `json:"count"` // of transfers, which is even
	MemoBytes   int    `json:"memo_bytes"`
	TimeOrdered bool   `json:"time_ordered"` // all its ids are, whatever the shape's shares
}

func (f Filler) has(n uint64) bool { return n-f.First < f.Count }

// fillerTerms picks among the accounts with even numbers, which have one currency and no limit. Its amounts and its
// accounts' ordinals are varints of constant lengths, so that all the filler's records have one size.
func (s *Script) fillerTerms(n uint64) Terms {
	const varintBase = 128
	lowest := uint64(1)
	for lowest*varintBase <= s.Shape.Accounts/2 {
		lowest *= varintBase
	}
	choices := (min(s.Shape.Accounts, lowest*varintBase) - lowest&^1) / 2
	offset := n - s.Shape.Filler.First
	draw := Hash(s.termsKey, n-offset%2)
	from := Below(Hash(draw, 0), choices)
	to := (from + 1 + Below(Hash(draw, 1), choices-1)) % choices
	if offset%2 == 1 {
		from, to = to, from
	}
	return Terms{Debit: lowest&^1 + 2*from, Credit: lowest&^1 + 2*to, Amount: varintBase + int64(Below(draw, 10_000))}
}

// MinFillerAccounts is the fewest accounts that a [Filler] needs.
const MinFillerAccounts = 4
