package replica

import (
	"slices"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
	"github.com/ledgerlog/ledgerlog/internal/replica/integrity"
)

// maxVouching bounds the searches for notes that wait for this replica's disk. Further requests go without a note.
const maxVouching = 1024

// A notary gets the notes that spare every replica a search of its disk. See [ledger.Note].
type notary struct {
	*shared
	gateway *gateway.Gateway
	absence *integrity.AbsenceCheck
	epoch   *integrity.Epoch

	notesPay atomic.Bool // see [notary.tick]; any goroutine may read it
	vouching int         // searches for notes that have yet to end here
}

func (h gatewayHost) Vouch(claims []ledger.Claim, done func(note []byte)) {
	h.r.notary.vouch(claims, done)
}

// vouch has this replica and one peer search for the same claims. Every replica will trust the note, so one member's word would not do.
// Both search a committed prefix of the log, and the request's entry comes later, so what they find absent stays absent.
func (n *notary) vouch(claims []ledger.Claim, done func(note []byte)) {
	if len(claims) == 0 || n.vouching == maxVouching {
		done(nil)
		return
	}
	epoch, notes := n.epoch.Current(), []ledger.Note(nil)
	collect := func(asked []ledger.Claim, reply *integrity.AbsenceReply) {
		notes = append(notes, noteOf(asked, reply))
		switch {
		case len(notes) < 2:
		case n.epoch.SoundSince(epoch):
			done(ledger.EncodeNote(notes[0], notes[1]))
		default:
			done(nil)
		}
	}
	// Each search has its own copy, so that a flipped bit misleads only one.
	own, peers := slices.Clone(claims), slices.Clone(claims)
	request := n.requestFor(own)
	n.vouching++
	n.background.Go(background.Precheck, work.Precheck, func() func() {
		reply := integrity.Search(n.machine, &request)
		return func() {
			n.vouching--
			collect(own, reply)
		}
	})
	n.absence.Ask(n.requestFor(peers), func(reply *integrity.AbsenceReply) { collect(peers, reply) })
}

// tick decides whether a starved index's new ids get notes. A note takes a round trip to the nearest peer. Far
// from any peer, that is worse than every replica's read of a quick disk, which ends before the entry commits.
func (n *notary) tick() {
	n.notesPay.Store(n.absence.RoundTrip() < farPeer || n.gateway.ReadsAreSlow(n.now))
}

func (n *notary) requestFor(claims []ledger.Claim) integrity.AbsenceRequest {
	request := integrity.AbsenceRequest{Entry: n.machineState.Applied.Point}
	for i := range claims {
		request.Operations = append(request.Operations, claims[i].ID)
		if claims[i].Hold != (ledger.ScopedID{}) {
			request.Holds = append(request.Holds, claims[i].Hold)
		}
	}
	return request
}

// noteOf fills in some claims from a reply, which may be nil. It clears the claims that the reply does not support.
func noteOf(claims []ledger.Claim, reply *integrity.AbsenceReply) ledger.Note {
	if reply == nil {
		return ledger.Note{}
	}
	endings := reply.Endings
	for i := range claims {
		if claims[i].Hold != (ledger.ScopedID{}) {
			if len(endings) == 0 {
				return ledger.Note{}
			}
			claims[i].Ending, endings = endings[0], endings[1:]
		}
		if i < len(reply.Operations) && reply.Operations[i] != 0 {
			claims[i] = ledger.Claim{}
		}
	}
	return ledger.Note{Through: reply.Through, Claims: claims}
}
