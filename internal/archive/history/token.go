package history

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

const hashBytes = 8

// Token encodes a cursor for a client. It ends with a hash, so that a token that is cut short, or is from
// another account or log, is refused. A client that forges one changes only the balances that it is shown itself.
func (c Cursor) Token(log vsr.LogID, account ledger.ID) []byte {
	b := wire.AppendBool(wire.AppendUvarints(nil, uint64(c.From), uint64(c.Through), uint64(c.Next)), c.AtEnd)
	for _, balance := range [...]Balance{c.Opening, c.Closing, c.Running} {
		b = wire.AppendBool(binary.AppendVarint(binary.AppendVarint(b, balance.Balance), balance.Held), balance.Open)
	}
	if c.NewestFirst {
		b = append(b, 1)
	}
	return binary.LittleEndian.AppendUint64(b, xxh3.Hash(slices.Concat(b, log[:], account[:])))
}

// ParseToken reads what [Cursor.Token] wrote.
func ParseToken(token []byte, log vsr.LogID, account ledger.ID) (c Cursor, ok bool) {
	r := wire.NewReader(token)
	c = Cursor{From: ledger.Position(r.Uvarint()), Through: ledger.Position(r.Uvarint()), Next: ledger.Position(r.Uvarint()), AtEnd: r.Bool()}
	for _, balance := range [...]*Balance{&c.Opening, &c.Closing, &c.Running} {
		*balance = Balance{r.Varint(), r.Varint(), r.Bool()}
	}
	c.NewestFirst = r.Len() > hashBytes
	return c, c.isInItsRange() && !c.Finished() && bytes.Equal(token, c.Token(log, account))
}

// isInItsRange reports whether the next page begins among the positions that the statement covers.
func (c *Cursor) isInItsRange() bool {
	if c.NewestFirst {
		return c.From == c.Through+1 && 0 < c.Next && c.Next <= c.From
	}
	return 0 < c.From && c.From <= c.Next && c.Next <= c.Through
}
