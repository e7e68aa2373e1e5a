package ledger

// A [Cut] fixes every account and open hold at its position. It has no terms.

// A CutPage is a part of a cut. The pages of a cut list its open holds, by deadline and then by position,
// and after those its accounts, in the order of their opening.
type CutPage struct {
	Position  Position
	Digest    [32]byte // see [Digest]
	OpenHolds []Record
	Accounts  []Account
	Next      uint64 // how many holds and accounts precede the next page; zero if this page is the last

	// These describe the cut before, and are zero for a log's first cut.
	PreviousPosition Position
	PreviousDigest   [32]byte
}
