package vsr

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// A printer writes a trace's output. testdata/traces/README.md explains the notation.
type printer struct {
	out     strings.Builder
	shown   []pattern     // the messages and disk writes to print
	quiet   bool          // print nothing
	printed time.Duration // the time of the last line
	probes  []string      // the probe lines of this block, each of which is printed once
	fired   []string      // every probe since "until" began

	slots  int
	names  map[Incarnation]string
	lives  [MaxSlots]int // incarnations so far in each slot
	nonces []uint64
	last   [MaxSlots]observed
}

// observed is a replica as the printer last saw it.
type observed struct {
	replica *Replica
	state   State
	ticket  Ticket
}

func slotName(slot Slot) string { return string(rune('A' + slot)) }

// kind returns a message's type name, or "disk" for a disk write.
func (e event) kind() string {
	if e.write != nil {
		return "disk"
	}
	return reflect.TypeOf(e.Message).Name()
}

func (p *printer) shows(e event) bool {
	return slices.ContainsFunc(p.shown, func(shown pattern) bool { return shown.matches(e) })
}

func (p *printer) line(now time.Duration, parts ...string) {
	if p.quiet {
		return
	}
	if now > p.printed {
		fmt.Fprintf(&p.out, "... %v\n", now-p.printed)
		p.printed = now
	}
	fmt.Fprintln(&p.out, words(parts...))
}

// words joins the parts that are not empty.
func words(parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(s string) bool { return s == "" }), " ")
}

// when formats its arguments if ok holds, and otherwise returns nothing.
func when(ok bool, format string, args ...any) string {
	if !ok {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

func (p *printer) note(now time.Duration, slot Slot, format string, args ...any) {
	p.line(now, slotName(slot)+":", fmt.Sprintf(format, args...))
}

func (p *printer) probe(now time.Duration, slot Slot, name string) {
	p.fired = append(p.fired, name)
	if key := slotName(slot) + name; !slices.Contains(p.probes, key) {
		p.probes = append(p.probes, key)
		p.note(now, slot, "(%s)", name)
	}
}

// changes prints how a replica differs from when it was last observed.
func (p *printer) changes(now time.Duration, r *Replica) {
	is, last := r.State(), p.last[r.slot]
	ticket, index := r.ReadIndex()
	p.last[r.slot] = observed{r, is, ticket}
	if p.names[is.Incarnation] == "" {
		p.lives[r.slot]++
		p.names[is.Incarnation] = fmt.Sprint(slotName(r.slot), p.lives[r.slot])
	}
	if last.replica != r {
		p.note(now, r.slot, "starts as %s, in view %d, with log %v", p.names[is.Incarnation], is.View, is.Head)
		return
	}
	was, appended := last.state, ""
	if is.Leading && is.Head != was.Head {
		appended = p.entry(r.log.at(is.Head.Index))
	}
	// A follower's commits would crowd every trace, so they are printed only with its Prepares.
	prepare := event{Send: Send{To: r.slot, From: Sender{Slot: is.Primary}, Message: Prepare{}}}
	showCommit := is.Leading || was.Leading || is.Voter != was.Voter || p.shows(prepare)
	text := strings.Join(slices.DeleteFunc([]string{
		when(was.Leading && !is.Leading, "%s", words("steps down", when(is.Resigned != "", "(%s)", is.Resigned))),
		when(is.View != was.View, "enters view %d", is.View),
		when(is.Commit != was.Commit && showCommit, "commits %v", is.Commit),
		when(is.Incarnation != was.Incarnation, "is now %s, a non-voter", p.names[is.Incarnation]),
		when(is.Voter && !was.Voter, "becomes a voter"),
		when(is.Leading && !was.Leading, "becomes primary"),
		when(appended != "", "appends %s", appended),
		when(ticket != last.ticket, "may serve read %d at index %d", ticket, index),
	}, func(s string) bool { return s == "" }), ", ")
	if text != "" {
		p.note(now, r.slot, "%s", text)
	}
}

func (p *printer) entry(e *Entry) string {
	switch {
	case e.Kind.SetsRoster():
		return fmt.Sprintf("%v %v%s", e.Point, e.Kind, p.roster(*e.Roster))
	case e.Kind == KindOperations:
		return fmt.Sprintf("%v %q", e.Point, e.Body)
	}
	return fmt.Sprintf("%v %v", e.Point, e.Kind)
}

func (p *printer) roster(roster Roster) string {
	var seats []string
	for slot, seat := range roster.Seats[:p.slots] {
		name := p.names[seat] + when(seat == 0, "-")
		switch {
		case roster.Standbys.Has(Slot(slot)):
			seats = append(seats, "("+name+")")
		case roster.Members.Has(Slot(slot)) || roster.Members == 0:
			seats = append(seats, name)
		}
	}
	return "{" + words(seats...) + "}"
}

// span names a run of entries by its ends.
func span(entries []*Entry) string {
	if len(entries) == 0 {
		return ""
	}
	return entries[0].Point.String() + when(len(entries) > 1, "..%v", entries[len(entries)-1].Point)
}

func (p *printer) write(now time.Duration, slot Slot, before HardState, w *Write) {
	if p.shows(event{Send: Send{To: slot, From: Sender{Slot: slot}}, write: w}) {
		p.note(now, slot, "%s", words("syncs",
			when(w.HardState.View != before.View, "view=%d", w.HardState.View),
			when(w.HardState.EverSeated && !before.EverSeated, "history"),
			when(before.EverSeated && !w.HardState.EverSeated, "no-history"),
			when(w.HardState.Vouched != before.Vouched, "vouched=%t", w.HardState.Vouched),
			when(w.Reset != nil, "reset=%v", w.Reset), span(w.Entries)))
	}
}

func (p *printer) watermark(now time.Duration, slot Slot, mark *Watermark) {
	if p.shows(event{Send: Send{To: slot, From: Sender{Slot: slot}}, write: new(Write)}) {
		p.note(now, slot, "writes watermark v%d %v", mark.View, mark.Stored)
	}
}

func (p *printer) message(now time.Duration, send Send) {
	if e := (event{Send: send}); p.shows(e) {
		from := p.names[send.From.Incarnation] + when(!send.From.Voter, "?")
		p.line(now, fmt.Sprintf("  %-3s > %s", from, slotName(send.To)), e.kind(), p.fields(send.Message))
	}
}

// fields formats the fields of a message that matter to a reader.
func (p *printer) fields(message Message) string {
	switch m := message.(type) {
	case Prepare:
		return words(fmt.Sprintf("v%d after=%v", m.View, m.Previous), when(len(m.Entries) > 0, "[%s]", span(m.Entries)),
			fmt.Sprint("commit=", m.Commit), when(m.Beat, "heartbeat"))
	case Progress:
		return words(fmt.Sprintf("v%d durable=%v", m.View, m.Durable), when(m.Head != m.Durable, "head=%v", m.Head),
			when(m.Gap > 0, "gap=%d", m.Gap), when(m.Pulling, "pulling"))
	case PrepareOK:
		return p.fields(m.Progress)
	case Resign:
		return fmt.Sprintf("v%d commit=%v successor=%s", m.View, m.Commit, slotName(m.Successor))
	case HeadRequest:
		return fmt.Sprint("read=", m.Ticket)
	case HeadReply:
		return fmt.Sprintf("read=%d head=%d", m.Ticket, m.Head)
	case ReadRequest:
		return fmt.Sprint("read=", m.Ticket)
	case ReadReply:
		return fmt.Sprintf("read=%d commit=%v", m.Ticket, m.Commit)
	case Poll:
		return words(p.nonce(m.Nonce), fmt.Sprintf("v%d", m.View), when(m.CheckDisk, "check-disk"), when(m.CopyAfter.Index > 0, "copy-after=%v", m.CopyAfter))
	case LogEnd:
		return fmt.Sprintf("head=%v [%s]", m.Head, span(m.Entries))
	case ChangeReply:
		return when(m.Reason == 0, "accepted") + when(m.Reason != 0, "refused")
	case Report:
		return words(p.nonce(m.Nonce), fmt.Sprintf("v%d head=%v", m.View, m.Head), when(!m.History, "no-history"), when(m.Vouched, "vouched"),
			when(m.Leading, "primary"), when(m.InTouch && !m.Leading, "has-primary"), when(m.Taken, "slot-taken"))
	case RollAnswer:
		return p.fields(m.Report)
	case StartViewChange:
		return fmt.Sprintf("v%d head=%v", m.View, m.Head)
	case DoViewChange:
		return fmt.Sprintf("v%d head=%v", m.View, m.Head)
	case RollCall:
		return words(fmt.Sprintf("v%d", m.View), when(m.Founding, "founding"))
	}
	return fmt.Sprintf("v%d", reflect.ValueOf(message).FieldByName("View").Uint())
}

// nonce numbers the nonces in the order in which they are first printed.
func (p *printer) nonce(nonce uint64) string {
	if nonce == 0 {
		return ""
	}
	if !slices.Contains(p.nonces, nonce) {
		p.nonces = append(p.nonces, nonce)
	}
	return fmt.Sprint("#", slices.Index(p.nonces, nonce)+1)
}

func (p *printer) status(now time.Duration, n *node) {
	if n.replica == nil {
		p.line(now, slotName(n.slot), " down")
		return
	}
	s, role := n.replica.State(), "non-voter"
	switch {
	case s.Leading:
		role = "primary"
	case s.Voter && !s.Roster.Members.Has(s.Slot):
		role = "standby"
	case s.Voter:
		role = "voter"
	}
	p.line(now, fmt.Sprintf("%s %-9s v%d head=%v commit=%d roster=%s", p.names[s.Incarnation], role, s.View, s.Head, s.Commit.Index, p.roster(s.Roster)),
		when(s.MustPull, "behind"))
}
