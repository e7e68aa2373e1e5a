// Package statemachine executes the committed log. It is the only package that knows
// both the rules of money, in package ledger, and how history is stored, in package storage.
package statemachine

import "github.com/ledgerlog/ledgerlog/internal/storage"

// These are moving here from package storage.
type (
	Machine           = storage.Store
	Options           = storage.Options
	State             = storage.State
	Settings          = storage.Settings
	Revocations       = storage.Revocations
	RetentionImpact   = storage.RetentionImpact
	PossibleDuplicate = storage.PossibleDuplicate
	Report            = storage.Report
	ChangeID          = storage.ChangeID
	Footprint         = storage.Footprint
)

// So are these.
var (
	Open                = storage.Open
	Inspect             = storage.Inspect
	Verify              = storage.Verify
	DecodeSettings      = storage.DecodeSettings
	DefaultSettings     = storage.DefaultSettings
	NewRevocations      = storage.NewRevocations
	RetryReceipt        = storage.RetryReceipt
	ErrSettingsConflict = storage.ErrSettingsConflict
)
