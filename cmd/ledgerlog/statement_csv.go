package main

import (
	"encoding/csv"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// statementCells are the fields of one row of CSV, before any is escaped.
type statementCells struct {
	position                          uint64
	time, kind                        string
	change, balance, heldChange, held string
	account, id, hold, refersTo       client.ID
	currency, counterparties          string
	reference, memo, memoHex, writer  string
	party, holdParty                  string // in whose spaces the id and the hold lie
}

var statementColumns = []string{
	"position", "time", "kind", "account", "currency", "change", "balance", "held_change", "held",
	"counterparties", "id", "hold", "refers_to", "reference", "memo", "memo_hex", "writer", "party", "hold_party",
}

// write writes a row as RFC 4180 has it.
func (c *statementCells) write(out *csv.Writer) error {
	return out.Write([]string{
		strconv.FormatUint(c.position, 10), c.time, c.kind, idCell(c.account), textCell(c.currency), c.change, c.balance, c.heldChange, c.held,
		textCell(c.counterparties), idCell(c.id), idCell(c.hold), idCell(c.refersTo), textCell(c.reference), textCell(c.memo), textCell(c.memoHex), textCell(c.writer),
		c.party, c.holdParty,
	})
}

// A spreadsheet runs a cell that begins with one of "=+-@", even after white space, and converts what looks like a number,
// a date, an amount or a truth value: "007", "1E5", "March 3", "EUR 5", "true". Quotes prevent neither. So only
// text that begins with a letter and has no digit is written as it is, and so are the ids that no number looks like:
// UUIDs, names with an underscore, and names such as "bank07.USD".
var (
	plainWords = regexp.MustCompile(`^\pL[^\pN=+@;\t\r\n]*$`)
	plainID    = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9.:-]*_[\w.:-]*|[a-z]{2,}[0-9]+[.:-][A-Z]{3})$`)
	truthValue = regexp.MustCompile(`^(?i:true|false)\s*$`)
	// Depending on its locale, a spreadsheet also begins a cell after one of these separators, even within quotes.
	laterFormula = regexp.MustCompile(`([;\t\r\n])([\pZ"]*[-=+@'])`)
)

// textCell returns a cell that a spreadsheet keeps as text. A program gets the text back by removing one apostrophe,
// if there is one, at the start and after each semicolon, tab or line break.
func textCell(text string) string {
	switch {
	case text == "" || isUUID(text) || isOneWord(text):
		return text
	case !strings.ContainsAny(text, "_.:-") && strings.ContainsAny(text, "0123456789"): // it is no id, and no plain words
	case plainID.MatchString(text) || plainWords.MatchString(text) && !truthValue.MatchString(text):
		return text
	}
	if !strings.ContainsAny(text, ";\t\r\n") {
		return "'" + text
	}
	return "'" + laterFormula.ReplaceAllString(text, "$1'$2")
}

// isUUID and isOneWord spare most cells the regular expressions, which would take most of a long statement's time.
func isUUID(text string) bool {
	for i := range len(text) {
		c, wantsDash := text[i], i == 8 || i == 13 || i == 18 || i == 23
		if isDigit := '0' <= c && c <= '9' || 'a' <= c && c <= 'f'; wantsDash && c != '-' || !wantsDash && !isDigit {
			return false
		}
	}
	return len(text) == 36
}

func isOneWord(text string) bool {
	isOther := func(c rune) bool { return c|' ' < 'a' || c|' ' > 'z' }
	return !strings.ContainsFunc(text, isOther) && !strings.EqualFold(text, "true") && !strings.EqualFold(text, "false")
}

func idCell(id client.ID) string {
	if id == (client.ID{}) {
		return ""
	}
	return textCell(id.String())
}

func partyCell(party client.Party) string {
	if party == 0 {
		return ""
	}
	return strconv.Itoa(int(party))
}

func amountCell(amount int64) string { return strconv.FormatInt(amount, 10) }

func (b statementBalance) cells() statementCells {
	return statementCells{position: b.Position, kind: b.Kind, account: b.Account, currency: b.Currency, balance: amountCell(b.Balance), held: amountCell(b.Held)}
}

func (l *statementLine) cells() statementCells {
	c := statementCells{
		position: l.Position, time: l.Time.Format(time.RFC3339Nano), kind: l.Kind, account: l.account, currency: l.currency,
		change: amountCell(l.Change), balance: amountCell(l.Balance), heldChange: amountCell(l.HeldChange), held: amountCell(l.Held),
		counterparties: strings.Join(l.counterparties(), " "), id: l.ID, hold: l.Hold, refersTo: l.RefersTo,
		reference: l.Reference + l.HoldReference, memo: l.Memo, memoHex: hex.EncodeToString(l.MemoBytes), writer: l.Writer,
	}
	c.party = partyCell(l.Party)
	if l.HoldParty != nil {
		c.holdParty = partyCell(*l.HoldParty)
	} else if l.Hold != (client.ID{}) {
		c.holdParty = c.party // a hold whose party is not named lies in the operation's own space
	}
	if l.Expires != nil && l.kind != client.KindAdjust {
		c.kind = "hold"
	} else if l.Action != "" {
		c.kind = l.Action
	}
	return c
}

// counterparties lists, once each, the accounts on the other side of the legs that name the statement's account.
func (l *statementLine) counterparties() (names []string) {
	for _, leg := range slices.Concat([]leg{{Debit: l.Debit, Credit: l.Credit}}, l.Legs, l.HoldLegs, l.Moved) {
		other := leg.Debit
		if leg.Debit == l.account {
			other = leg.Credit
		} else if leg.Credit != l.account {
			continue
		}
		if name := other.String(); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
