package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// Storage returns the layer below, for work that needs no knowledge of money: scrubbing, repair and the copying of
// blobs. Whatever changes the ledger's history or its checkpoints must go through the Machine.
func (m *Machine) Storage() *storage.Store { return m.store }

// WriteHistory does one bounded step of writing or deleting segments. Call it while [State.HistoryDue].
func (m *Machine) WriteHistory() error { return m.store.WriteHistory() }

// WriteState does one bounded step of writing a checkpoint, or of hashing for a cut. Call it while [State.StateDue].
func (m *Machine) WriteState() error { return m.store.WriteState() }

// Flush does a step of each, for an owner that gives both one lane. Call it while [State.FlushDue].
func (m *Machine) Flush() error { return m.store.Flush() }

// Segments returns the number of sealed segments that are retained.
func (m *Machine) Segments() int { return m.snapshot.Load().history.SealedCount() }

// Confirm says that a peer has computed the same checkpoint at an entry. See [storage.Store.Confirm].
func (m *Machine) Confirm(index vsr.Index) { m.store.Confirm(index) }

// Close releases the machine's files, and writes nothing. All other calls must have returned.
func (m *Machine) Close() error { return m.store.Close() }
