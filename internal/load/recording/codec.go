package recording

import (
	"encoding/binary"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// Calls and records are delta-encoded: most fields are stored as the difference from the previous item
// in the block. Even an absurd answer from a server must be decoded as it was encoded, so that the
// checker can report it.

func bit(v bool, shift int) byte {
	if v {
		return 1 << shift
	}
	return 0
}

func appendDelta[T int64 | uint64](b []byte, v T, previous *T) []byte {
	b = binary.AppendVarint(b, int64(v-*previous))
	*previous = v
	return b
}

func readDelta[T int64 | uint64](r *wire.Reader, previous *T) T {
	*previous += T(r.Varint())
	return *previous
}

// namesParty is stored before an outcome that the declined party follows.
const namesParty = 255

func appendOutcome(b []byte, outcome Outcome, declined uint16) []byte {
	if declined == 0 && outcome != namesParty {
		return append(b, byte(outcome))
	}
	return binary.AppendUvarint(append(b, namesParty, byte(outcome)), uint64(declined))
}

func readOutcome(r *wire.Reader) (Outcome, uint16) {
	if first := r.Byte(); first != namesParty {
		return Outcome(first), 0
	}
	return Outcome(r.Byte()), uint16(r.Uvarint())
}

// hasRecord reports whether the answer names an operation's place in the log.
func (c *Call) hasRecord() bool {
	return c.Status == Answered && (c.Kind == Write || c.Kind == Lookup && c.Found)
}

// MarkUntraced makes a call Unknown if its outcome says that the id has expired or is in doubt.
func (c *Call) MarkUntraced() {
	if c.Outcome == idExpired || c.Outcome == idInDoubt {
		c.Expired, c.InDoubt = c.Outcome == idExpired, c.Outcome == idInDoubt
		c.Status, c.Found, c.Outcome = Unknown, false, 0
	}
}

// following is stored in place of the kind of a write that follows another in a batch.
const following = Lookup + 1

// refusedForSpace is stored in place of the status of a call that has NoSpace set.
const refusedForSpace = Unknown + 1

func appendCall(b []byte, c, previous *Call) []byte {
	if c.Expired || c.InDoubt {
		outcome := idExpired
		if c.InDoubt {
			outcome = idInDoubt
		}
		c = &Call{Kind: c.Kind, Subject: c.Subject, Body: c.Body, Retry: c.Retry, Follows: c.Follows, Sent: c.Sent, Done: c.Done, Found: c.Kind == Lookup, Outcome: outcome}
	}
	status := c.Status
	if c.NoSpace {
		status = refusedForSpace
	}
	kind := c.Kind
	if c.Follows {
		kind = following
	}
	extended := c.Kind > Lookup || c.Sum != 0
	if extended {
		kind = ReadBalance
	}
	b = append(b, byte(kind)|byte(status)<<2|byte(c.Body)<<4|bit(c.Retry || c.Kept || extended, 6)|bit(c.Found || c.Duplicate, 7))
	if extended { // it is flagged as a balance read that is a retry, which no call is
		for _, v := range [...]uint64{uint64(c.Kind), c.Position, c.End, uint64(c.Sum)} {
			b = binary.AppendUvarint(b, v)
		}
	}
	if c.Kind == Write && !c.Retry {
		b = appendDelta(b, c.Subject, &previous.Subject)
	} else {
		b = binary.AppendUvarint(b, c.Subject)
	}
	b = appendDelta(b, c.Sent, &previous.Sent)
	b = appendDelta(b, c.Done, &previous.Done)
	if c.hasRecord() {
		b = appendOutcome(b, c.Outcome, c.Declined)
		b = appendDelta(b, c.Position, &previous.Position)
		b = appendDelta(b, c.Time, &previous.Time)
	}
	if c.Kind != Write && c.Status == Answered {
		b = appendDelta(b, c.ReadAt, &previous.ReadAt)
		b = binary.AppendVarint(b, c.Balance)
	}
	return b
}

func readCall(r *wire.Reader, c, previous *Call) {
	flags := r.Byte()
	*c = Call{Kind: CallKind(flags & 3), Status: Status(flags >> 2 & 3), Body: Body(flags >> 4 & 3), Retry: flags>>6&1 == 1}
	if c.Status == refusedForSpace {
		c.Status, c.NoSpace = Refused, true
	}
	if c.Kind == following {
		c.Kind, c.Follows = Write, true
	}
	if c.Kind == ReadBalance && c.Retry {
		c.Retry, c.Kind, c.Position, c.End, c.Sum = false, CallKind(r.Uvarint()), r.Uvarint(), r.Uvarint(), Sum(r.Uvarint())
	}
	c.Duplicate, c.Found = flags>>7 == 1 && c.Kind == Write, flags>>7 == 1 && c.Kind != Write
	if c.Kind == Write && !c.Retry {
		c.Subject = readDelta(r, &previous.Subject)
	} else {
		c.Subject = r.Uvarint()
	}
	c.Sent, c.Done = readDelta(r, &previous.Sent), readDelta(r, &previous.Done)
	if c.hasRecord() {
		c.Outcome, c.Declined = readOutcome(r)
		c.Position, c.Time = readDelta(r, &previous.Position), readDelta(r, &previous.Time)
	}
	if c.Kind != Write && c.Status == Answered {
		c.ReadAt, c.Balance = readDelta(r, &previous.ReadAt), r.Varint()
	}
	if c.Kind == Lookup {
		c.Kept, c.Retry = c.Retry, false
	}
	c.MarkUntraced()
	r.Require(c.Subject < 1<<OperationBits)
	r.Require(c.Kind != Write || c.Body <= Changed)
}

// A record's flags hold its outcome, in four bits, its body, and these.
const (
	longOutcome = 15     // in place of an outcome that follows the operation's number
	jumps       = 1 << 6 // the record's position does not follow the previous record's
	newTime     = 1 << 7 // the record's timestamp differs from the previous record's
)

func appendPage(b []byte, p *Page) []byte {
	for _, v := range []uint64{p.From, p.Oldest, uint64(p.Done), uint64(len(p.Records))} {
		b = binary.AppendUvarint(b, v)
	}
	previous := Record{Position: p.From - 1}
	for _, record := range p.Records {
		previous.Position++
		outcome := min(record.Outcome, longOutcome)
		if record.Declined != 0 {
			outcome = longOutcome
		}
		flags := byte(outcome) | byte(record.Body)<<4 |
			bit(record.Position != previous.Position, 6) | bit(record.Time != previous.Time, 7)
		b = appendDelta(append(b, flags), record.Operation, &previous.Operation)
		if outcome == longOutcome {
			b = appendOutcome(b, record.Outcome, record.Declined)
		}
		if flags&jumps != 0 {
			b = appendDelta(b, record.Position, &previous.Position)
		}
		if flags&newTime != 0 {
			b = appendDelta(b, record.Time, &previous.Time)
		}
	}
	return b
}

// readPage decodes a page into p, and reuses the memory of p.Records.
func readPage(r *wire.Reader, p *Page) {
	*p = Page{From: r.Uvarint(), Oldest: r.Uvarint(), Done: int64(r.Uvarint()), Records: p.Records[:0]}
	record := Record{Position: p.From - 1}
	for range r.Count(2) {
		flags := r.Byte()
		record.Position++
		record.Outcome, record.Body, record.Declined = Outcome(flags&15), Body(flags>>4&3), 0
		r.Require(readDelta(r, &record.Operation) < 1<<OperationBits)
		if record.Outcome == longOutcome {
			record.Outcome, record.Declined = readOutcome(r)
		}
		if flags&jumps != 0 {
			readDelta(r, &record.Position)
		}
		if flags&newTime != 0 {
			readDelta(r, &record.Time)
		}
		p.Records = append(p.Records, record)
	}
}

func appendStatement(b []byte, s *Statement) []byte {
	for _, v := range []uint64{uint64(s.Sent), uint64(s.Done), s.ReadAt, s.First, uint64(len(s.Holdings))} {
		b = binary.AppendUvarint(b, v)
	}
	for _, holding := range s.Holdings {
		b = binary.AppendVarint(append(b, byte(holding.Body)|bit(holding.Found, 2)|bit(holding.Standing != 0, 3)), holding.Balance)
		if holding.Standing != 0 {
			b = binary.AppendUvarint(b, uint64(holding.Standing))
		}
	}
	return b
}

// readStatement decodes a statement into s, and reuses the memory of s.Holdings.
func readStatement(r *wire.Reader, s *Statement) {
	*s = Statement{Sent: int64(r.Uvarint()), Done: int64(r.Uvarint()), ReadAt: r.Uvarint(), First: r.Uvarint(), Holdings: s.Holdings[:0]}
	r.Require(s.First < 1<<OperationBits)
	for range r.Count(2) {
		flags := r.Byte()
		holding := Holding{Found: flags&4 != 0, Body: Body(flags & 3), Balance: r.Varint()}
		if flags&8 != 0 {
			holding.Standing = uint32(r.Uvarint())
		}
		s.Holdings = append(s.Holdings, holding)
	}
}
