package gateway

import (
	"crypto/sha256"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

const (
	// A generation of the cache ends after cacheGeneration, or once it has cachedReceipts: four full requests.
	cacheGeneration = 30 * time.Second
	cachedReceipts  = 32 << 10
)

// A lookupCache remembers the receipts that the pre-check has found for large requests. On a slow disk
// such a request may be refused at its deadline, and its next attempt then goes on where it stopped.
//
// A record never changes, so an entry cannot become wrong. Its record may expire, but the pre-check
// treats a cached receipt like any other, and relies on it only once the primary has shown that the id is remembered.
type lookupCache struct {
	current, previous map[opDigest]cachedReceipt
	began             time.Duration // of the current generation
}

// A cachedReceipt has a check word, because no peer confirms it again. A corrupt receipt counts as absent.
type cachedReceipt struct {
	ledger.Receipt
	check uint64
}

func checkWordOf(r ledger.Receipt) uint64 {
	word := uint64(r.Position) ^ uint64(r.Time) ^ uint64(r.Outcome)
	if r.Duplicate {
		return ^word
	}
	return word
}

// An opDigest covers a whole operation and its party, since an id with another body gets another receipt.
type opDigest [sha256.Size]byte

func digestOf(op *ledger.Op) opDigest {
	return sha256.Sum256(op.Append([]byte{byte(op.Party), byte(op.Party >> 8)}))
}

func (c *lookupCache) add(op *ledger.Op, receipt ledger.Receipt) {
	if c.current == nil {
		c.current = map[opDigest]cachedReceipt{}
	}
	c.current[digestOf(op)] = cachedReceipt{receipt, checkWordOf(receipt)}
}

func (c *lookupCache) get(op *ledger.Op) (receipt ledger.Receipt, found bool) {
	if len(c.current)+len(c.previous) == 0 {
		return receipt, false
	}
	digest := digestOf(op)
	cached, found := c.current[digest]
	if !found {
		cached, found = c.previous[digest]
	}
	return cached.Receipt, found && cached.check == checkWordOf(cached.Receipt) && cached.Intact()
}

// age begins a new generation if one is due, and so forgets the one before the current.
func (c *lookupCache) age(now time.Duration) {
	if now-c.began >= cacheGeneration || len(c.current) >= cachedReceipts {
		*c = lookupCache{previous: c.current, began: now}
	}
}
