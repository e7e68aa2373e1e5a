package ledger

import "math/bits"

// An int128 is a signed integer that no sum of amounts can overflow.
type int128 struct {
	high int64
	low  uint64
}

func wide(n int64) int128 { return int128{n >> 63, uint64(n)} }

func (x int128) plus(y int128) int128 {
	low, carry := bits.Add64(x.low, y.low, 0)
	return int128{x.high + y.high + int64(carry), low}
}

func (x int128) minus(y int128) int128 {
	low, borrow := bits.Sub64(x.low, y.low, 0)
	return int128{x.high - y.high - int64(borrow), low}
}

func (x int128) negative() bool { return x.high < 0 }

func (x int128) fitsInt64() bool { return x.high == int64(x.low)>>63 }
