// Package integrity keeps a wrong computation on one replica from reaching a client, and repairs that
// replica. A [CrossCheck] holds each answer until a peer has computed the same state. A [Divergence]
// decides that this replica's state is wrong, and rolls it back.
//
// Unless a method says otherwise, it belongs on the replica's loop.
package integrity

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
)

// A Host is the replica around this package.
type Host interface {
	loop.Loop
	// RequestHash and SendHash send a message, or drop it.
	RequestHash(to vsr.SlotSet, m HashRequest)
	SendHash(to vsr.SlotSet, m HashReply)
	// LearnCommit tells the protocol that the primary has executed an entry.
	LearnCommit(primary vsr.Sender, entry vsr.Point)
	// HandOver makes a primary hand over, and reports false if no other replica is a better choice.
	HandOver(reason string) bool
	// OnRolledBack restarts execution from the store's present state, which is an earlier one.
	OnRolledBack()
}

// Peers is the part of [health.Monitor] that this package uses.
type Peers interface {
	Peer(vsr.Slot) *health.Peer
	Reachable(now time.Duration, slot vsr.Slot) bool
	HastenBeacon(now time.Duration)
}

// A Store is the part of [statemachine.Machine] that this package uses.
type Store interface {
	Confirm(vsr.Index)
	ConfirmAccounts(count int64)
	VerifyAccounts()
	RollBack() error
}

// A Copier is the part of the rebuild agent that a repair watches.
type Copier interface {
	Copying() bool
	AwaitsReplay() bool
}

// Config has a [Divergence]'s timers.
type Config struct {
	Election       time.Duration // the election timeout
	VerifyInterval time.Duration // the longest that the accounts in memory go without a check of their checksum
}
