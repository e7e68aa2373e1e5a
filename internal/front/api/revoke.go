package api

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const maxRevokedNameBytes = 255

// RevokeAll revokes every certificate that a name has, whatever its dates, except one that the request may spare.
func (s adminService) RevokeAll(ctx context.Context, r *connect.Request[pb.RevokeAllRequest]) (*connect.Response[pb.RevokeAllResponse], error) {
	name, der := r.Msg.GetName(), r.Msg.GetSparedCertificate()
	spared, err := parseSpared(der, name)
	if err != nil {
		return nil, invalid(fmt.Errorf("spared_certificate: %w", err))
	}
	change := fmt.Sprintf("revoke %q", name)
	if spared != nil {
		change += fmt.Sprintf(" except the certificate with SHA-256 %x", sha256.Sum256(der))
	}
	err = s.revoke(ctx, r.Msg.GetSettingsVersion(), name, change, func(list statemachine.Revocations) (statemachine.Revocations, error) {
		return revokeAll(list, name, spared)
	})
	if err != nil {
		return nil, err
	}
	return respond(&pb.RevokeAllResponse{}, nil)
}

func parseSpared(der []byte, name string) (spared *x509.Certificate, err error) {
	if len(der) > 0 {
		spared, err = x509.ParseCertificate(der)
	}
	if spared != nil {
		if id, _ := pki.Identify(spared); id.Name != name {
			err = fmt.Errorf("it is not a certificate of %q", name)
		}
	}
	return spared, err
}

func revokeAll(stored statemachine.Revocations, name string, spared *x509.Certificate) (statemachine.Revocations, error) {
	list := pki.DecodeRevocations(stored)
	if spared != nil {
		if err := list.Check(spared); err != nil {
			return stored, fmt.Errorf("that certificate cannot be spared: %w", err)
		}
	}
	exemptions := pki.NewExemptions(spared).After(list[name].Exemptions)
	return stored.WithExemptions(name, exemptions.Encode())
}

// Revoke revokes the certificates of a name that are valid from before a cutoff.
func (s adminService) Revoke(ctx context.Context, r *connect.Request[pb.RevokeRequest]) (*connect.Response[pb.RevokeResponse], error) {
	name, cutoff := r.Msg.GetRevocation().GetName(), r.Msg.GetRevocation().GetCutoff().AsTime().Truncate(time.Second)
	if cutoff.Unix() <= 0 || time.Until(cutoff) > pki.MaxCutoffLead {
		return nil, invalid(errors.New("the cutoff is missing or in the future: give a time after the revoked certificate's validity began, and check the clocks"))
	}
	change := fmt.Sprintf("revoke %q before %s", name, cutoff.Format(time.RFC3339))
	err := s.revoke(ctx, r.Msg.GetSettingsVersion(), name, change, func(list statemachine.Revocations) (statemachine.Revocations, error) {
		return list.WithCutoff(name, cutoff)
	})
	if err != nil {
		return nil, err
	}
	return respond(&pb.RevokeResponse{}, nil)
}

// revoke commits an extended list. It refuses one that could lock the operators out. The
// caller's own certificate must stay valid, so that there is always an admin. A quorum of voters
// must remain, so that the settings can still be changed: the primary checks that.
func (s adminService) revoke(ctx context.Context, base uint64, name, change string, extend func(statemachine.Revocations) (statemachine.Revocations, error)) error {
	if name == "" || len(name) > maxRevokedNameBytes {
		return invalid(fmt.Errorf("give the name of a client or a replica, of at most %d bytes", maxRevokedNameBytes))
	}
	return s.changeSettings(ctx, base, change, func(next *statemachine.Settings) (err error) {
		if next.Revoked, err = extend(next.Revoked); err != nil {
			return invalid(err)
		}
		if checkCaller(ctx, next.Revoked) != nil {
			return invalid(errors.New("this would revoke the certificate that asks for it, and might leave no admin: " +
				"make another with `ledgerlog certs client NAME --role admin`, and ask with that one"))
		}
		return nil
	})
}

func (s adminService) Unrevoke(ctx context.Context, r *connect.Request[pb.UnrevokeRequest]) (*connect.Response[pb.UnrevokeResponse], error) {
	name := r.Msg.GetName()
	err := s.changeSettings(ctx, r.Msg.GetSettingsVersion(), fmt.Sprintf("unrevoke %q", name), func(next *statemachine.Settings) (err error) {
		if _, listed := next.Revoked.Cutoffs()[name]; !listed {
			return invalid(fmt.Errorf("%q is not revoked: `ledgerlog certs revoked` lists the names that are", name))
		}
		next.Revoked, err = next.Revoked.Without(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return respond(&pb.UnrevokeResponse{}, nil)
}
