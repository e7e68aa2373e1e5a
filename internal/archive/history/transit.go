package history

import (
	"errors"
	"hash/maphash"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// A page of a statement may take seconds, and no peer repeats the work. A bit that flipped in it meanwhile
// would give the true answer to another question, or a wrong line. So the page carries checksums. See [ledger.Checksum].

var errCorrupt = errors.New("the statement was corrupted in this replica's memory: try another replica, and tell an operator")

var checksumSeed = maphash.MakeSeed()

// statementChecksums cover a [Statement].
type statementChecksums struct {
	question uint64 // never changes
	progress uint64 // as the last step left it
	lines    uint64 // the sum of their digests, each from when its line was made
}

func (s *Statement) questionChecksum() uint64 {
	return maphash.Comparable(checksumSeed, struct {
		account       uint64
		at            ledger.Position
		from, through Point
		onlyBalance   bool
	}{s.anchor.Account.Digest(), s.anchor.At, s.from, s.through, s.onlyBalance})
}

func (s *Statement) progressChecksum() uint64 {
	return maphash.Comparable(checksumSeed, struct {
		Cursor
		phase                phase
		goneBefore, unsummed ledger.Position
		within, after        postings.Sums
	}{s.Cursor, s.phase, s.goneBefore, s.unsummed, s.within, s.after})
}

func (l *Line) digest() uint64 {
	return l.Record.Digest() + maphash.Comparable(checksumSeed, [...]int64{l.Change, l.HeldChange, l.Balance, l.Held})
}

// sealed gives a new statement its checksums.
func (s *Statement) sealed() *Statement {
	s.checksums = statementChecksums{question: s.questionChecksum(), progress: s.progressChecksum()}
	return s
}

// Step does some of the work, and reports whether the page is done. After an error it may be called again, with another view.
func (s *Statement) Step(v *View) (done bool, err error) {
	before, phase := s.Cursor, s.phase
	if s.checksums.progress != s.progressChecksum() {
		return false, errCorrupt
	}
	done, err = s.step(v)
	progress := s.progressChecksum()
	if s.checksums.question != s.questionChecksum() || !s.keepsResultsBefore(phase, &before) {
		return false, errCorrupt
	}
	s.checksums.progress = progress
	return done, err
}

// keepsResultsBefore reports whether a cursor still has what the phases before p had found.
func (c *Cursor) keepsResultsBefore(p phase, old *Cursor) bool {
	sameRange := c.From == old.From && c.Through == old.Through && c.AtEnd == old.AtEnd && c.NewestFirst == old.NewestFirst
	sameBalances := c.Opening == old.Opening && c.Closing == old.Closing
	return (p <= locating || sameRange) && (p <= summing || sameBalances)
}

// Verify returns an error if a page has changed since it was made. Call it once the cursor and the lines have been copied into a response.
func (s *Statement) Verify() error {
	var lines uint64
	for i := range s.Lines {
		lines += s.Lines[i].digest()
	}
	if s.checksums != (statementChecksums{s.questionChecksum(), s.progressChecksum(), lines}) {
		return errCorrupt
	}
	return nil
}
