package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/notation"
)

type adjustVerb struct {
	Reserve []legAmount `sep:"none" placeholder:"[LEG:]AMOUNT" help:"Reserve this much more on a leg. Legs count from 0, which is the default."`
	Release []legAmount `sep:"none" placeholder:"[LEG:]AMOUNT" help:"Free this much of a leg."`
	Capture []legAmount `sep:"none" placeholder:"[LEG:]AMOUNT" help:"Then move this much of a leg."`
	Finish  bool        `help:"Then free all that remains, and end the hold."`
	Expires *expiry     `placeholder:"WHEN" help:"Extend the hold to a time, or to a span from now such as 48h. A deadline never moves earlier."`
	resolveFlags
}

// A legAmount is a positive amount for one leg of a hold.
type legAmount struct {
	leg    int
	amount amount
}

func (l *legAmount) UnmarshalText(text []byte) (err error) {
	leg, sum, hasLeg := strings.Cut(string(text), ":")
	if !hasLeg {
		leg, sum = "0", leg
	}
	l.leg, err = strconv.Atoi(leg)
	if err != nil || l.leg < 0 {
		return fmt.Errorf("%q is not the number of a leg: legs count from 0, as in 1:2500", leg)
	}
	if err := l.amount.UnmarshalText([]byte(sum)); err != nil || l.amount > 0 {
		return err
	}
	return fmt.Errorf("the amount %d is not positive", l.amount)
}

func (v *adjustVerb) Run(ctx context.Context) error {
	changes, err := v.changes()
	if err != nil {
		return err
	}
	if len(changes) == 0 && !v.Finish && v.Expires == nil {
		return errors.New("give --reserve, --release, --capture, --finish or --expires")
	}
	w := v.write(client.Adjust{ID: idOrNew(v.ID), Hold: v.Hold, HoldParty: v.Party, Changes: changes, Finish: v.Finish, Memo: []byte(v.Memo), After: v.after()}.Op())
	if v.Expires != nil {
		w.op.Adjustment.Expires = v.Expires.at
		if v.Expires.relative {
			w.onConflict = adoptExpiry
		}
	}
	return w.run(ctx)
}

// changes returns one change for each leg, in order of leg, so that the order of the flags does not make a retry differ.
func (v *adjustVerb) changes() (changes []client.Change, _ error) {
	changeOf := func(leg int) *client.Change {
		i, found := slices.BinarySearchFunc(changes, leg, func(c client.Change, leg int) int { return c.Leg - leg })
		if !found {
			changes = slices.Insert(changes, i, client.Change{Leg: leg})
		}
		return &changes[i]
	}
	for i, given := range slices.Concat(v.Reserve, v.Release) {
		c := changeOf(given.leg)
		if c.Reserve != 0 {
			return nil, fmt.Errorf("leg %d has more than one --reserve or --release: give each leg's number, as in 1:2500", given.leg)
		}
		c.Reserve = int64(given.amount)
		if i >= len(v.Reserve) {
			c.Reserve = -c.Reserve
		}
	}
	for _, given := range v.Capture {
		c := changeOf(given.leg)
		if c.Capture != 0 {
			return nil, fmt.Errorf("leg %d has more than one --capture: give each leg's number, as in 1:2500", given.leg)
		}
		c.Capture = int64(given.amount)
	}
	return changes, nil
}

type change struct {
	Leg     int   `json:"leg"`
	Reserve int64 `json:"reserve,omitempty"`
	Capture int64 `json:"capture,omitempty"`
}

type remainder struct {
	Legs     []leg     `json:"legs"`
	Expires  time.Time `json:"expires"`
	Captured bool      `json:"captured,omitempty"`
	Partial  bool      `json:"partial,omitempty"`
}

func (m *remainder) String() string {
	if m.Partial {
		return fmt.Sprintf("remaining%s and other legs until %s", describeLegs(m.Legs), notation.Time(m.Expires))
	} else if !slices.ContainsFunc(m.Legs, func(l leg) bool { return l.Amount > 0 }) {
		return "nothing remains"
	}
	return fmt.Sprintf("remaining%s until %s", describeLegs(m.Legs), notation.Time(m.Expires))
}

func (e *entry) setAdjustment(a *client.Adjustment) {
	for _, c := range a.Changes {
		e.Changes = append(e.Changes, change(c))
	}
	e.Finish = a.Finish
	if !a.Expires.IsZero() {
		e.Expires = new(a.Expires.UTC())
	}
}

// steps describes an adjustment.
func (e *entry) steps() (steps []string) {
	for _, c := range e.Changes {
		if c.Reserve > 0 {
			steps = append(steps, fmt.Sprintf("reserve %d on leg %d", c.Reserve, c.Leg))
		} else if c.Reserve < 0 {
			steps = append(steps, fmt.Sprintf("release %d of leg %d", -uint64(c.Reserve), c.Leg))
		}
		if c.Capture > 0 {
			steps = append(steps, fmt.Sprintf("capture %d of leg %d", c.Capture, c.Leg))
		}
	}
	if e.Expires != nil {
		steps = append(steps, "extend until "+notation.Time(*e.Expires))
	}
	if e.Finish {
		steps = append(steps, "finish")
	}
	return steps
}
