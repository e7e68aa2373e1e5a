package api_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// An attempt makes one kind of call over one protocol. It succeeds if the call is authorized.
type attempt func(d *harness, config *tls.Config) error

func overHTTP(procedure string) attempt {
	return func(d *harness, config *tls.Config) error {
		url, transport := "https://", &http.Transport{TLSClientConfig: config}
		defer transport.CloseIdleConnections()
		if config == nil {
			url = "http://"
		}
		// The body is not JSON, so an admitted call ends in a complaint about that.
		response, err := (&http.Client{Transport: transport}).Post(url+d.address+procedure, "application/json", strings.NewReader("?"))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusBadRequest {
			return errors.New(string(text))
		}
		return nil
	}
}

func overStream(verb pb.Verb, payload []byte) attempt {
	return func(d *harness, config *tls.Config) error {
		stream := d.stream(config)
		_ = stream.Send(&pb.StreamRequest{Tag: 1, Verb: verb, Payload: payload}) // Receive has the reason
		response, err := stream.Receive()
		if f := response.GetFailure(); f != nil {
			return errors.New(f.GetMessage())
		}
		return err
	}
}

func overClient(call func(context.Context, *client.Client) error) attempt {
	return func(d *harness, config *tls.Config) error {
		err := call(d.Context(), d.client(config))
		if err != nil && !errors.Is(err, client.ErrDenied) {
			d.Errorf("the client took a denial for something else: %v", err)
		}
		return err
	}
}

var attempts = map[pki.Role]map[string]attempt{
	pki.RoleRead: {
		"json balance": overHTTP("/ledgerlog.v1.LedgerService/GetBalance"),
		"json lookup":  overHTTP("/ledgerlog.v1.LedgerService/Lookup"),
		"json log":     overHTTP("/ledgerlog.v1.LedgerService/ReadLog"),
		"json status":  overHTTP("/ledgerlog.v1.AdminService/GetStatus"),
		"grpc read":    overStream(pb.Verb_VERB_LOOKUPS, make([]byte, 16)),
		"grpc tail": func(d *harness, config *tls.Config) error {
			ctx, cancel := context.WithCancel(d.Context())
			defer cancel()
			stream, err := d.grpc(config).Tail(ctx, connect.NewRequest(&pb.TailRequest{}))
			if err == nil && !stream.Receive() {
				return stream.Err()
			}
			return err
		},
		"client read": overClient(func(ctx context.Context, c *client.Client) error {
			_, _, err := c.Balance(ctx, client.NewID())
			return err
		}),
	},
	pki.RoleWrite: {
		"json open":     overHTTP("/ledgerlog.v1.LedgerService/OpenAccount"),
		"json transfer": overHTTP("/ledgerlog.v1.LedgerService/Transfer"),
		"json submit":   overHTTP("/ledgerlog.v1.LedgerService/Submit"),
		"grpc probe":    overStream(pb.Verb_VERB_PROBE, nil),
		"grpc write":    overStream(pb.Verb_VERB_SUBMIT, transfers(1, 0)),
		"client write": overClient(func(ctx context.Context, c *client.Client) error {
			_, err := c.OpenAccount(ctx, client.NewID(), "EUR", 0)
			return err
		}),
	},
	pki.RoleAdmin: {
		"json init":      overHTTP("/ledgerlog.v1.AdminService/Init"),
		"json retention": overHTTP("/ledgerlog.v1.AdminService/SetRetention"),
		"json accounts":  overHTTP("/ledgerlog.v1.AdminService/SetMaxAccounts"),
		"json settings":  overHTTP("/ledgerlog.v1.AdminService/GetSettings"),
		"json revoke":    overHTTP("/ledgerlog.v1.AdminService/Revoke"),
		"json unrevoke":  overHTTP("/ledgerlog.v1.AdminService/Unrevoke"),
		"json ceiling":   overHTTP("/ledgerlog.v1.AdminService/SetRebuildMaxRate"),
		"client retention": overClient(func(ctx context.Context, c *client.Client) error {
			return c.SetRetention(ctx, 0, 0)
		}),
	},
}

func TestEachCredentialOnEachProtocol(t *testing.T) {
	d := open(t, api.Options{})
	d.replica.Log.Commit(transfers(1, 0))
	namesake, _ := apitest.Certificates(t, "test")
	other, _ := apitest.Certificates(t, "other")
	// Each client trusts any server, so that only the server can refuse.
	holding := func(dir, name string) *tls.Config {
		config, err := client.LoadTLS(dir, name)
		d.must(err)
		config.VerifyConnection = nil
		return config
	}
	for name, caller := range map[string]struct {
		config *tls.Config
		role   pki.Role
	}{
		"admin":             {holding(d.certs, "admin"), pki.RoleAdmin},
		"write":             {holding(d.certs, "write"), pki.RoleWrite},
		"read":              {holding(d.certs, "read"), pki.RoleRead},
		"a replica":         {config: holding(d.certs, "replica-1")},
		"another authority": {config: holding(namesake, "admin")},
		"another cluster":   {config: holding(other, "admin")},
		"no certificate":    {config: &tls.Config{InsecureSkipVerify: true}},
		"plain text":        {},
	} {
		for needed, protocols := range attempts {
			for protocol, attempt := range protocols {
				if err := attempt(d, caller.config); (err == nil) != caller.role.Allows(needed) {
					t.Errorf("%s, by %s: got %v", name, protocol, err)
				}
			}
		}
	}
}

func TestPlainTextWhereAllowedMayDoEverything(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	d.replica.Log.Commit(transfers(1, 0))
	for _, protocols := range attempts {
		for protocol, attempt := range protocols {
			if err := attempt(d, nil); err != nil {
				t.Errorf("%s: %v", protocol, err)
			}
		}
	}
}

func TestAClientRefusesAnImpostor(t *testing.T) {
	d := open(t, api.Options{})
	ours, _ := apitest.Certificates(t, "test")
	config, err := client.LoadTLS(ours, "admin")
	d.must(err)
	if err := d.client(config).Connect(t.Context()); !errors.Is(err, client.ErrDenied) || !errors.Is(err, pki.ErrUntrusted) {
		t.Errorf("got %v", err)
	}
}

func TestARenewedCertificateNeedsNoRestart(t *testing.T) {
	d := open(t, api.Options{})
	d.must(pki.IssueReplica(d.certs, 0, pki.Host{Names: []string{"renewed.example.com"}}))
	d.eventually("the new certificate was served", func() bool {
		conn, err := tls.Dial("tcp", d.address, &tls.Config{InsecureSkipVerify: true})
		d.must(err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].VerifyHostname("renewed.example.com") == nil
	})
}

// The request stands for one that arrived just before the replica learned of the revocation.
func TestOrdersThatBypassTheLogAreCheckedAgainstTheRevocations(t *testing.T) {
	d := open(t, api.Options{})
	settings, err := d.replica.Settings(t.Context())
	d.must(err)
	next := settings.Successor(1)
	next.Revoked, err = statemachine.NewRevocations(map[string]time.Time{"admin": time.Now().Add(time.Minute)})
	d.must(err)
	d.must(d.replica.Configure(t.Context(), next))

	admin := rpc.NewAdminServiceClient(d.h2(d.credentials("admin")), "https://"+d.address)
	_, rateErr := admin.SetRebuildMaxRate(t.Context(), connect.NewRequest(&pb.SetRebuildMaxRateRequest{}))
	_, resumeErr := admin.Resume(t.Context(), connect.NewRequest(&pb.ResumeRequest{Token: "0123"}))
	for _, err := range []error{rateErr, resumeErr} {
		if failureIn(err).GetReason() != pb.Reason_REASON_DENIED {
			t.Errorf("got %v", err)
		}
	}
}
