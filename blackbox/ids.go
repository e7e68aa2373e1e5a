package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the kinds of id, and the rules on ids whose records have expired. The promise is: an id runs at most
// once, for ever. A retry gets the original receipt, or for a transfer's old UUIDv7 the answer "unknown, expired".

// newID returns a random UUID or a random name. With -dated-ids, half of the ids are UUIDv7s.
func newID() string {
	if *datedIDs && rand.N(2) == 0 {
		return datedID(time.Now())
	}
	return pick(randomID, textID)()
}

func uuidOf(high uint64, version int) string {
	return fmt.Sprintf("%08x-%04x-%d%03x-8%03x-%012x", high>>16, high&0xffff, version, rand.N(1<<12), rand.N(1<<12), rand.N[int64](1<<48))
}

func datedID(date time.Time) string { return uuidOf(uint64(date.UnixMilli()), 7) }
func randomID() string              { return uuidOf(rand.Uint64()>>16, 4) }
func textID() string                { return "t-" + strconv.FormatUint(rand.Uint64(), 36) }

// dateOf returns the date in a UUIDv7.
func dateOf(id string) (time.Time, bool) {
	if len(id) != 36 || id[14] != '7' {
		return time.Time{}, false
	}
	millis, err := strconv.ParseInt(id[:8]+id[9:13], 16, 64)
	return time.UnixMilli(millis), err == nil
}

// What a call's Error says if the answer is "unknown, expired".
const (
	idExpired    = "id expired"
	batchExpired = "an id in the batch expired"
)

// idInDoubt is a call's Error if the cluster says that it may have forgotten the id. No cluster of this checker forgets ids.
const idInDoubt = "id in doubt"

func (c *Call) expired() bool { return c.Error == idExpired || c.Error == batchExpired }

// dateAllowance is how far an expired id's date may be after the last record that has expired: 5 s, to the end of a second.
const dateAllowance = 6 * time.Second

// mayExpire reports whether a call's id is a UUIDv7 that is older than the retained history, and not an opening's.
func (k *checker) mayExpire(c *Call) bool {
	date, dated := dateOf(c.Op.ID)
	isOpening := c.Op.Currency != ""
	return dated && !isOpening && k.Retention > 0 && k.latestTimeOfDay(c.End).Sub(date) >= k.Retention-dateAllowance
}

// checkExpiredIDs checks who was told "unknown, expired", and that such a write never ran afterwards.
func (k *checker) checkExpiredIDs() {
	type request struct {
		via        string
		start, end time.Duration
	}
	excused := map[request]bool{}
	for i := range k.Calls {
		if c := &k.Calls[i]; c.Error == batchExpired && k.mayExpire(c) {
			excused[request{c.Via, c.Start, c.End}] = true
		}
	}
	for i := range k.Calls {
		c := &k.Calls[i]
		if c.Error == idInDoubt {
			k.failAt(c.End, "expired", "%+v was told that its id is in doubt, in a log that keeps its ids", *c)
		}
		if !c.expired() {
			continue
		}
		k.tested["expired"]++
		e, ran := k.byID[c.Op.ID]
		switch {
		case !k.mayExpire(c) && !excused[request{c.Via, c.Start, c.End}]:
			k.failAt(c.End, "expired", "%+v has no UUIDv7 that is older than the retained history", *c)
		case c.Error == idExpired && ran && k.notBefore[e.Position] > c.End:
			k.failAt(c.End, "expired", "%+v was told that its id will never run, and it ran later: %+v", *c, e)
		}
	}
}

// checkRetries checks that no retry of a committed write got an answer after which its caller would pay again with a new id.
// A refusal that says to try again, or elsewhere, is no such answer.
func (k *checker) checkRetries() {
	for i := range k.Calls {
		c := &k.Calls[i]
		e, ran := k.byID[c.Op.ID]
		if c.Kind != write || !ran || e.Position > k.known(c.Start) {
			continue
		}
		k.tested["invites"]++
		if k.Retention > 0 && c.Start-k.writtenAt(e) > k.Retention {
			k.tested["retries after retain_age"]++
		}
		switch pb.Reason(pb.Reason_value[c.Error]) {
		case pb.Reason_REASON_STALE, pb.Reason_REASON_EXPIRED, pb.Reason_REASON_INVALID, pb.Reason_REASON_ID_CONFLICT:
			k.failAt(c.End, "invites", "%+v was refused for good, although it had been committed at %d", *c, e.Position)
		default:
		}
	}
}

// receiptFor returns what a call must be told of an entry. A kept receipt names no declined account.
func (k *checker) receiptFor(c *Call, e Entry) Entry {
	if e.Declined != "" && c.Entry.Declined == "" {
		k.checkExpiry(c.Via, e.Position+1, c.End)
		e.Declined = ""
	}
	e.Writer, e.Details, e.Party = "", "", 0
	return e
}

// checkLookup checks a look-up against the log. A kept receipt has no body, and is allowed only once its record may have expired.
func (k *checker) checkLookup(c *Call) {
	e, ran := k.byID[c.Op.ID]
	ran = ran && e.Position <= c.Position
	k.tested["denied"]++
	if ran && c.Entry.Op == (Op{ID: c.Op.ID}) {
		k.tested["kept receipts in look-ups"]++
		k.checkExpiry(c.Via, e.Position+1, c.End)
		party := e.Party
		e = k.receiptFor(c, e)
		e.Op, e.Party = c.Entry.Op, party
	}
	switch {
	case ran && !c.Found:
		k.failAt(c.End, "denied", "%+v found nothing, but the log has %+v", *c, e)
	case c.Found && (!ran || c.Entry != e):
		k.failAt(c.End, "wrong-read", "%+v, but the log has %+v", *c, e)
	}
}
