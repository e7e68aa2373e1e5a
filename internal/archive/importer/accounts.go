package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

const (
	accountID = iota
	accountCurrency
	accountOverdraft
	accountOpened
	accountParty
	accountBalance
)

var accountColumns = []column{
	accountID:        {[]string{"id", "account"}, true, identifier},
	accountCurrency:  {[]string{"currency"}, true, identifier},
	accountOverdraft: {[]string{"overdraft"}, false, wholeNumber},
	accountOpened:    {[]string{"opened"}, false, identifier},
	accountParty:     {[]string{"party"}, false, wholeNumber},
	accountBalance:   {[]string{"balance"}, false, crossChecked},
}

// An account is a row of the file of accounts.
type account struct {
	id            ledger.ID
	currency      ledger.Currency
	party         ledger.Party
	statesBalance bool
	balance       int64 // after all the history
	overdraft     int64
	opened        moment // zero for when the history begins
	line          int
}

func (a *account) opening() ledger.Op {
	return ledger.Op{Kind: ledger.OpenAccount, ID: a.id, Currency: a.currency, Overdraft: a.overdraft}
}

// readAccounts returns all the accounts, in the order of their opening.
func (o *Options) readAccounts(t *table) (accounts []account, _ error) {
	isValid := func(t *table) bool {
		_, err := o.parseAccount(t)
		return err == nil
	}
	for {
		if found, err := t.next(); !found {
			sortByOpening(accounts)
			return accounts, err
		}
		a, err := o.parseAccount(t)
		if err := cmp.Or(t.checkHiddenRows(t.hasAnAccount, t.hasACurrency), err, t.checkSplitNumbers(isValid)); err != nil {
			return nil, t.fault(err)
		}
		accounts = append(accounts, a)
	}
}

// sortByOpening puts accounts in order of their earliest times. An account that has only a date opens no later than the next.
func sortByOpening(accounts []account) {
	slices.SortStableFunc(accounts, func(a, b account) int { return cmp.Compare(a.opened.earliest, b.opened.earliest) })
	for i := len(accounts) - 2; i >= 0; i-- {
		accounts[i].opened.at = min(accounts[i].opened.at, accounts[i+1].opened.at)
	}
}

func (o *Options) parseAccount(t *table) (a account, err error) {
	a.line = t.row.Line
	if a.id, err = parseID("id", t.word(accountID)); err != nil {
		return a, err
	}
	code := strings.ToUpper(t.word(accountCurrency))
	if len(code) != len(a.currency) {
		return a, fmt.Errorf("currency: give three letters, such as EUR, not %q", t.word(accountCurrency))
	}
	a.currency = ledger.Currency([]byte(code))
	if text := t.word(accountOverdraft); strings.EqualFold(text, "unlimited") {
		a.overdraft = ledger.Unlimited
	} else if a.overdraft, err = parseNumber(text, 63); err != nil {
		return a, fmt.Errorf(`overdraft: give a whole number of minor units, or "unlimited", not %q`, text)
	}
	party, err := parseNumber(t.word(accountParty), 16)
	if err != nil {
		return a, fmt.Errorf("party: give a number from 1 to 65535, or nothing, not %q", t.word(accountParty))
	}
	a.party = ledger.Party(party)
	if text := t.word(accountBalance); text != "" {
		a.statesBalance = true
		if a.balance, err = strconv.ParseInt(text, 10, 64); err != nil {
			return a, fmt.Errorf("balance: %q is not a whole number of minor units: for 25.00, write 2500", text)
		}
	}
	if text := t.word(accountOpened); text != "" {
		if a.opened, err = o.parseTime(text); err != nil {
			return a, fmt.Errorf("opened: %w", err)
		}
	}
	return a, new(a.opening()).Validate()
}

// parseNumber reads a number that is not negative. An empty text is zero.
func parseNumber(text string, bits int) (int64, error) {
	n, err := strconv.ParseUint(cmp.Or(text, "0"), 10, bits)
	return int64(n), err
}

func parseID(field, text string) (ledger.ID, error) {
	id, err := streamcodec.ParseID(text)
	if err != nil {
		return id, fmt.Errorf("%s: %w", field, err)
	} else if id == (ledger.ID{}) {
		return id, fmt.Errorf("%s: an id cannot be all zeros", field)
	}
	return id, nil
}
