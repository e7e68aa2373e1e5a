package client_test

import (
	"context"
	"net"
	"os"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// startCluster serves one fake replica on a loopback port, for the examples.
func startCluster() (addresses []string, stop func()) {
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	dir, err := os.MkdirTemp("", "ledgerlog-example")
	check(err)
	check(pki.Generate(dir, "example", make([]pki.Host, 3)))
	credentials, err := pki.Load(dir, pki.ReplicaName(0))
	check(err)
	port, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)

	server := api.New(api.Options{Backend: &apitest.Replica{Log: apitest.NewLog(1)}, Credentials: credentials, Plaintext: true})
	go func() { _ = server.Serve(port) }()
	return []string{port.Addr().String()}, func() {
		server.Close(context.Background())
		check(os.RemoveAll(dir))
	}
}
