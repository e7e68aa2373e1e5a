package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// The revoked replica has the first address, does not report its own revocation, and holds other records under the same log id.
func TestAReaderRefusesAReplicaThatItsClientKnowsToBeRevoked(t *testing.T) {
	w := &world{T: t}
	certs, revoked := apitest.Certificates(t, "test")
	sound, err := pki.Load(certs, pki.ReplicaName(1))
	w.must(err)
	config, err := client.LoadTLS(certs, "write")
	w.must(err)
	var addresses []string
	transfers := []client.Transfer{payment(), payment()}
	for slot, credentials := range []*pki.Credentials{revoked, sound} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		w.must(err)
		server := api.New(api.Options{Credentials: credentials, Backend: &apitest.Replica{Log: apitest.NewLog(1), Slot: slot}})
		go func() { _ = server.Serve(listener) }()
		defer server.Close(t.Context())
		addresses = append(addresses, listener.Addr().String())
		writer, err := client.New(client.Options{Addresses: addresses[slot:], TLS: config})
		w.must(err)
		_, err = writer.Transfer(t.Context(), transfers[slot])
		writer.Close()
		w.must(err)
	}
	sound.Enforce(pki.Revocations{pki.ReplicaName(0): {Cutoff: time.Now().Add(time.Hour)}}, 1)
	sound.SetServing(true)

	warned := make(chan struct{})
	c, err := client.New(client.Options{
		Addresses: addresses, InOrder: true, TLS: config,
		Dial: func(_ context.Context, address string) (net.Conn, error) {
			select {
			case <-warned:
				return net.Dial("tcp", address)
			default:
				return net.Dial("tcp", addresses[1])
			}
		},
	})
	w.must(err)
	defer c.Close()
	w.must(c.Connect(t.Context()))
	close(warned)

	var records []client.Record
	w.must(c.ReadLog(t.Context(), client.LogQuery{From: 1}, func(page client.LogPage) error {
		records = append(records, page.Records...)
		return nil
	}))
	if len(records) != 1 || records[0].Op.ID != transfers[1].ID {
		t.Errorf("got %v, want only the sound replica's transfer %v", records, transfers[1].ID)
	}
}
