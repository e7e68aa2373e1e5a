package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/notation"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type holdVerb struct {
	Place  placeVerb     `cmd:"" help:"Reserve the money of some legs, and move none yet."`
	Post   postVerb      `cmd:"" help:"Move the money that a hold has reserved."`
	Void   voidVerb      `cmd:"" help:"Free the money that a hold has reserved."`
	Adjust adjustVerb    `cmd:"" help:"Increase, extend, release or capture a hold, in whole or in part."`
	Show   showHoldVerb  `cmd:"" help:"Show a hold, and how it has ended."`
	List   listHoldsVerb `cmd:"" help:"List the open holds that an account pays or is paid by, newest first."`
}

type placeVerb struct {
	Expires expiry `required:"" placeholder:"WHEN" help:"A time such as 2027-03-01T17:00:00Z, or a span from now such as 20s."`
	transactionFlags
}

// An expiry is a hold's deadline, as it was typed.
type expiry struct {
	at       time.Time
	relative bool
}

func (e *expiry) UnmarshalText(text []byte) error {
	if span, err := time.ParseDuration(string(text)); err == nil && span > 0 {
		*e = expiry{time.Now().Add(span).Round(time.Millisecond), true}
	} else if at, ok := notation.ParseTime(string(text)); ok {
		*e = expiry{at: at}
	} else {
		return fmt.Errorf("give a time with its zone, such as 2027-03-01T17:00:00Z, or a span from now, such as 20s or 48h, not %q", text)
	}
	return nil
}

func (v *placeVerb) Run(ctx context.Context) error {
	w, err := v.transaction()
	if err != nil {
		return err
	}
	if len(w.op.Legs) == 0 {
		return errors.New("give the legs to reserve, with --leg or --legs")
	}
	w.op.Hold = &client.Hold{Expires: v.Expires.at}
	if v.Expires.relative {
		w.onConflict = adoptExpiry
	}
	return w.run(ctx)
}

// adoptExpiry gives a hold or an adjustment the deadline of the earlier one with its id. A span from now means a later
// time in each run of a command, and the retry must not be taken for another payment because of that.
func adoptExpiry(ctx context.Context, c *client.Client, op *client.Op) error {
	record, _, err := c.Lookup(ctx, op.ID)
	switch {
	case err != nil:
		return fmt.Errorf("%w: the id has been used, and its record could not be read: %v", client.ErrUnknown, err) //nolint:errorlint // the write was not refused
	case record == nil || record.Expired():
		return exitError{fmt.Errorf("outcome unknown for good: id %v has been used, and its record has expired; try `ledgerlog hold show %v`", op.ID, cmp.Or(op.HoldID, op.ID)), exitUnknown}
	case op.Hold != nil && record.Op.Hold != nil:
		op.Hold = record.Op.Hold
	case op.Adjustment != nil && record.Op.Adjustment != nil && !record.Op.Adjustment.Expires.IsZero():
		op.Adjustment.Expires = record.Op.Adjustment.Expires
	}
	return nil
}

// A holdRef names a hold.
type holdRef struct {
	Hold  client.ID     `arg:"" help:"The hold's id."`
	Party *client.Party `placeholder:"N" help:"The party that placed the hold, or 0 if none did. By default, your certificate's."`
}

func (r holdRef) get(ctx context.Context, c *client.Client) (*client.HoldStatus, uint64, error) {
	if r.Party == nil {
		return c.GetHold(ctx, r.Hold)
	}
	return c.GetHoldOf(ctx, *r.Party, r.Hold)
}

// resolveFlags are those of a command that ends or adjusts a hold.
type resolveFlags struct {
	holdRef
	writeFlags
}

func (f *resolveFlags) end(ctx context.Context, action client.Action) error {
	return f.write(client.Resolve{ID: idOrNew(f.ID), Hold: f.Hold, HoldParty: f.Party, Action: action, Memo: []byte(f.Memo), After: f.after()}.Op()).run(ctx)
}

type (
	postVerb struct{ resolveFlags }
	voidVerb struct{ resolveFlags }
)

func (v *postVerb) Run(ctx context.Context) error { return v.end(ctx, client.Post) }
func (v *voidVerb) Run(ctx context.Context) error { return v.end(ctx, client.Void) }

type showHoldVerb struct {
	holdRef
	format
	target
}

type shownHold struct {
	ID     client.ID        `json:"id"`
	State  client.HoldState `json:"state"`
	Hold   *entry           `json:"hold,omitempty"`
	End    *entry           `json:"end,omitempty"`
	ReadAt uint64           `json:"read_at"`
}

func (h shownHold) String() string {
	text := fmt.Sprintf("%v: %s (at position %d)", h.ID, h.State, h.ReadAt)
	for _, e := range []*entry{h.Hold, h.End} {
		if e != nil {
			text += "\n" + e.String()
		}
	}
	return text
}

func (v *showHoldVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	hold, position, err := v.get(ctx, c)
	if err != nil {
		return err
	}
	if hold == nil {
		return exitError{fmt.Errorf("no open or retained hold has id %v at position %d", v.Hold, position), exitDeclined}
	}
	shown := shownHold{ID: v.Hold, State: hold.State(), ReadAt: position}
	if hold.Record != nil {
		shown.Hold = new(entryOf(hold.Record))
	}
	if hold.End != nil {
		shown.End = new(entryOf(hold.End))
	}
	return v.print(os.Stdout, shown)
}
