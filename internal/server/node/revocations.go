package node

import (
	"context"
	"crypto/x509"
	"log/slog"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A revoker passes the revocation list from the replicated settings to the credentials, which
// enforce it on the client port and the peer port.
type revoker struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	enforced    statemachine.Revocations
	index       vsr.Index // the latest entry after which enforced is known to have been in force
	version     uint64    // of the settings from which enforced was taken
	serving     bool      // as the credentials were last told
	caughtUp    bool      // the replica has served clients, so it needs no list but its own
}

// follow enforces the state machine's revocation list and its table of fronts, if they have changed. It runs at the
// end of each turn of the loop, before the node publishes that it is ready. It never returns to
// an older list, even if the state machine goes back to an older state during a repair.
func (r *revoker) follow(store *statemachine.Machine) {
	known := store.Revocations()
	if known.Index < r.index {
		return
	}
	r.index = known.Index
	r.credentials.Delegate(known.Fronts)
	if known.List == r.enforced && known.SettingsVersion == r.version {
		return
	}
	// Even a list that is the same gets its new index, because another may have been in force in between.
	list := pki.DecodeRevocations(known.List)
	r.credentials.Enforce(list, uint64(known.Index))
	if known.List != r.enforced {
		r.logger.Info("refusing revoked certificates", "names", len(list), "settings_version", known.SettingsVersion)
	}
	r.enforced, r.version = known.List, known.SettingsVersion
}

// setServing tells the credentials whether the replica is ready for clients.
func (r *revoker) setServing(serving bool) {
	if serving == r.serving {
		return
	}
	r.serving = serving
	r.credentials.SetServing(serving)
	if serving {
		r.caughtUp = true
		r.credentials.StopHearing()
	}
}

// CurrentRevocations runs [replica.Replica.CurrentRevocations] on the loop.
func (n *Node) CurrentRevocations(ctx context.Context) (statemachine.Revocations, error) {
	return n.readRevocations(ctx, n.replica.CurrentRevocations)
}

// LoggedRevocations runs [replica.Replica.LoggedRevocations] on the loop.
func (n *Node) LoggedRevocations(ctx context.Context) (statemachine.Revocations, error) {
	return n.readRevocations(ctx, n.replica.LoggedRevocations)
}

func (n *Node) readRevocations(ctx context.Context, get func() (statemachine.Revocations, error)) (statemachine.Revocations, error) {
	read := make(chan statemachine.Revocations, 1)
	err := n.await(ctx, func(done func(error)) {
		list, err := get()
		read <- list
		done(err)
	})
	if err != nil {
		return statemachine.Revocations{}, err
	}
	return <-read, nil
}

// certificates implements [replica.Certificates] by the certificates of the open connections.
type certificates struct{ credentials *pki.Credentials }

func (c certificates) Spared(list statemachine.Revocations) vsr.SlotSet {
	spared := c.credentials.SparedReplicas(pki.DecodeRevocations(list))
	return vsr.FirstSlots(vsr.MaxSlots).Where(func(slot vsr.Slot) bool { return slices.Contains(spared, int(slot)) })
}

func (certificates) Named(before, after statemachine.Revocations) vsr.SlotSet {
	was, is := pki.DecodeRevocations(before), pki.DecodeRevocations(after)
	return vsr.FirstSlots(vsr.MaxSlots).Where(func(slot vsr.Slot) bool {
		name := pki.ReplicaName(int(slot))
		hasNewToken := is[name].Token != "" && is[name].Token != was[name].Token
		return hasNewToken || is[name].Cutoff.After(was[name].Cutoff)
	})
}

func (c certificates) PresentedBy(slot vsr.Slot) []byte {
	return c.credentials.CertificateOf(int(slot))
}

func (certificates) Revokes(list statemachine.Revocations, certificate []byte) bool {
	cert, err := x509.ParseCertificate(certificate)
	return err != nil || pki.DecodeRevocations(list).Check(cert) != nil
}
