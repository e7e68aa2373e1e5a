package recording

import "math"

const quantileBits = 14

// PickAccount maps a uniform 64-bit random number to an account's number, following the shape's
// distribution of popularity.
func (s *Script) PickAccount(draw uint64) uint64 {
	var rank uint64
	switch {
	case draw&math.MaxUint32 < s.hotBelow:
		rank = Below(draw, s.Shape.HotAccounts)
	case s.quantiles == nil:
		rank = Below(draw, s.Shape.Accounts)
	default:
		i := draw >> (64 - quantileBits)
		first, next := uint64(s.quantiles[i]), uint64(s.quantiles[i+1])
		rank = first + Below(draw<<quantileBits, next-first)
	}
	return s.AccountOfRank(rank)
}

// AccountOfRank returns the number of an account, given how many are more popular.
func (s *Script) AccountOfRank(rank uint64) uint64 {
	// A prime stride scatters the popular accounts, which would otherwise have
	// been opened together and lie side by side in a replica's memory.
	const prime = 2_654_435_761
	return rank * prime % s.Shape.Accounts
}

// zipfQuantiles divides the accounts' ranks into equally likely ranges, so that sampling the Zipf
// distribution takes one table look-up and no floating point.
func zipfQuantiles(accounts uint64, exponent float64) []uint32 {
	// The first thousand ranks are weighted one by one. Later ranks are weighted in groups, each of
	// which covers 0.1% of its first rank.
	group := func(rank uint64) (size uint64, each float64) {
		size = min(1+rank/1000, accounts-rank)
		return size, math.Pow(float64(rank)+float64(size+1)/2, -exponent)
	}
	var total float64
	for rank := uint64(0); rank < accounts; {
		size, each := group(rank)
		total += float64(size) * each
		rank += size
	}
	const ranges = 1 << quantileBits
	quantiles := make([]uint32, 0, ranges+1)
	var before float64
	for rank := uint64(0); rank < accounts; {
		size, each := group(rank)
		for len(quantiles) < ranges {
			offset := (total*float64(len(quantiles))/ranges - before) / each
			if offset >= float64(size) {
				break
			}
			quantiles = append(quantiles, uint32(rank+uint64(max(offset, 0))))
		}
		before += float64(size) * each
		rank += size
	}
	return append(quantiles, uint32(accounts))
}
