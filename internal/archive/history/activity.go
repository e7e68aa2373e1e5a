package history

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// An account's activity is a [Statement] that lists its lines newest first. It begins as a past balance does, and then subtracts each
// line from the running balance. So its cost depends only on the lines that it shows, and on the lists between them.

// NewActivity begins the first page of an account's activity, which is through a point, or by default through the anchor.
func NewActivity(anchor Anchor, through Point, limits PageLimits) *Statement {
	return (&Statement{Cursor: Cursor{NewestFirst: true}, anchor: anchor, through: through, onlyBalance: true, room: limits}).sealed()
}

// listBackward adds the next older lines to the page.
func (s *Statement) listBackward(a accountReader) error {
	if s.Finished() {
		return nil
	}
	lines := stepLines
	if a.archived(s.Next - 1) {
		lines /= 4 // each line may take four requests
	}
	found, first, err := a.findBefore(s.Next, min(s.room.Lines, lines))
	if _, gone := errors.AsType[*storage.ExpiredError](err); gone && s.advanced {
		s.room.Lines = 0 // the next page goes to the archive, or says what is gone
		return nil
	} else if err != nil {
		return err
	}
	added, err := s.addLines(a, found)
	if err != nil {
		return err
	}
	s.Next, s.advanced = first, true
	if added < len(found.records) {
		s.Next, s.room.Bytes = found.records[added-1].Position, 0
	}
	return nil
}

// past returns the balance after the next line, and the running balance once the statement has passed that line.
func (c *Cursor) past(change Balance) (after, running Balance) {
	b := c.Running
	if c.NewestFirst {
		return b, Balance{b.Balance - change.Balance, b.Held - change.Held, b.Open && !change.Open}
	}
	b = Balance{b.Balance + change.Balance, b.Held + change.Held, b.Open || change.Open}
	return b, b
}

// balanced reports whether the lines of a finished statement have added up.
func (c *Cursor) balanced() bool {
	if c.NewestFirst {
		return c.Running == Balance{}
	}
	return c.Running == c.Closing
}

// Start returns the first position that the statement covers, and the balance before it. For activity, it counts the pages so far.
func (c *Cursor) Start() (ledger.Position, Balance) {
	if c.NewestFirst {
		return c.Next, c.Running
	}
	return c.From, c.Opening
}
