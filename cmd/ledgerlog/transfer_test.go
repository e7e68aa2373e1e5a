package main

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// A staleOnce is a replica that expires some history just as the first write arrives.
type staleOnce struct{ *apitest.Replica }

func (r staleOnce) Submit(w replica.Write, done func([]ledger.Receipt, error)) {
	r.Log.AtVersion4().Expire(1)
	r.Replica.Submit(w, done)
}

func TestOnlyATransferWithANewIDIsSentAgainAfterAStaleRefusal(t *testing.T) {
	for _, given := range []*client.ID{nil, {1}} {
		log := apitest.NewLog(1)
		log.Commit((&ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{1}, Currency: ledger.Currency{'E', 'U', 'R'}}).Append(nil))
		_, credentials := apitest.Certificates(t, "test")
		server := api.New(api.Options{Backend: staleOnce{&apitest.Replica{Log: log}}, Credentials: credentials, Plaintext: true})
		port, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		go func() { _ = server.Serve(port) }()
		t.Cleanup(func() { server.Close(context.Background()) })

		verb := transferVerb{From: client.ID{'a'}, To: client.ID{'b'}, Amount: 1, writeFlags: writeFlags{idFlags: idFlags{ID: given}}}
		verb.access = access{Address: []string{port.Addr().String()}, Timeout: time.Minute}
		err = verb.Run(t.Context())
		exit, _ := errors.AsType[exitError](err)
		if errors.Is(err, client.ErrStale) != (given != nil) || (exit.code == exitUnknown) != (given != nil) {
			t.Errorf("with the id %v, the transfer gives %v", given, err)
		}
	}
}
