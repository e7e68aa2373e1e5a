package replica

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
	"github.com/ledgerlog/ledgerlog/internal/replica/integrity"
)

// maxVouching bounds the searches for notes that wait for this replica's disk. Further requests go without a note.
const maxVouching = 1024

// Vouch has this replica and one peer search for the same claims. Every replica will trust the note, so one member's word would not do.
// Both search a committed prefix of the log, and the request's entry comes later, so what they find absent stays absent.
func (h gatewayHost) Vouch(claims []ledger.Claim, done func(note []byte)) {
	r := h.r
	if len(claims) == 0 || r.machineState.Applied.Roster.Version < statemachine.NotesVersion || r.vouching == maxVouching {
		done(nil)
		return
	}
	epoch, notes := r.divergence.Epoch().Current(), []ledger.Note(nil)
	collect := func(asked []ledger.Claim, reply *integrity.AbsenceReply) {
		notes = append(notes, noteOf(asked, reply))
		switch {
		case len(notes) < 2:
		case r.divergence.Epoch().SoundSince(epoch):
			done(ledger.EncodeNote(notes[0], notes[1]))
		default:
			done(nil)
		}
	}
	// Each search has its own copy, so that a flipped bit misleads only one.
	own, peers := slices.Clone(claims), slices.Clone(claims)
	request := r.requestFor(own)
	r.vouching++
	r.background.Go(background.Precheck, work.Precheck, func() func() {
		reply := integrity.Search(r.machine, &request)
		return func() {
			r.vouching--
			collect(own, reply)
		}
	})
	r.absence.Ask(r.requestFor(peers), func(reply *integrity.AbsenceReply) { collect(peers, reply) })
}

// tickNotes decides whether a starved index's new ids get notes. A note takes a round trip to the nearest peer. Far
// from any peer, that is worse than every replica's read of a quick disk, which ends before the entry commits.
func (r *Replica) tickNotes() {
	r.notesPay.Store(r.absence.RoundTrip() < farPeer || r.gateway.ReadsAreSlow(r.now))
}

func (r *Replica) requestFor(claims []ledger.Claim) integrity.AbsenceRequest {
	request := integrity.AbsenceRequest{Entry: r.machineState.Applied.Point}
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
