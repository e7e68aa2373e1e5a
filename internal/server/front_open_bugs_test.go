package server

import (
	"context"
	"os"
	"regexp"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// clientThatLostItsFront returns a client that was given one of two announced fronts, which has since stopped.
// The client has read the returned account through that front.
func (c *cluster) clientThatLostItsFront(holder string) (*client.Client, client.ID) {
	account := client.NewID()
	_, err := c.client.OpenAccount(c.Context(), account, "EUR", 0)
	c.must(err)
	c.announceFront("front-2", "east", "write")
	given := c.announceFront("front-1", "east", "write")
	connected, err := client.New(client.Options{Addresses: []string{given.address}, TLS: c.holding(c.config.Certs, holder), Timeout: 5 * time.Second})
	c.must(err)
	c.Cleanup(func() { connected.Close() })
	_, _, err = connected.Balance(c.Context(), account)
	c.must(err)
	given.stop()
	return connected, account
}

func TestAGoClientsReadersUseTheFrontsThatItHasLearned(t *testing.T) {
	knownbug.Open(t, "clients-go-readers-forget-learned-fronts")
	c := found(t)
	writer, account := c.clientThatLostItsFront("write")
	c.awaitFrontUse(writer, "front-2")
	if _, err := writer.Activity(c.Context(), client.ActivityQuery{Account: account}); err != nil {
		t.Errorf("writes go through the other front, but Activity fails: %v", err)
	}
}

func TestAGoClientWithTheReadRoleLearnsOfOtherFronts(t *testing.T) {
	knownbug.Open(t, "clients-go-reader-certificate-learns-no-fronts")
	c := found(t)
	reader, account := c.clientThatLostItsFront("read")
	if _, _, err := reader.Balance(c.Context(), account); err != nil {
		t.Errorf("another front serves, but the read fails: %v", err)
	}
}

func TestTheManualsRecipeForStockGRPCRetriesABatchRead(t *testing.T) {
	knownbug.Open(t, "fronts-stock-grpc-never-retries-batches-or-pages")
	c := found(t)
	cutOff, sound := c.startFront("front-1", "write"), c.startFront("front-2", "write")
	page, err := os.ReadFile("../../docs/fronts.md")
	c.must(err)
	recipe := regexp.MustCompile("(?s)```json\n(.*?)```").FindSubmatch(page)[1]
	addresses := manual.NewBuilderWithScheme("fronts")
	addresses.InitialState(resolver.State{Addresses: []resolver.Address{{Addr: cutOff.address}, {Addr: sound.address}}})
	channel, err := grpc.NewClient("fronts:///localhost", grpc.WithResolvers(addresses), grpc.WithDefaultServiceConfig(string(recipe)),
		grpc.WithTransportCredentials(credentials.NewTLS(c.holding(c.config.Certs, "write"))))
	c.must(err)
	defer channel.Close()
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	cutOff.cut.Store(true)
	for range 4 { // the same fault fails no small call
		c.must(channel.Invoke(ctx, rpc.LedgerServiceGetBalanceProcedure, &pb.GetBalanceRequest{Id: "alice"}, new(pb.GetBalanceResponse)))
	}
	for range 4 {
		request := &pb.BatchGetBalanceRequest{Ids: []string{"alice"}}
		if err := channel.Invoke(ctx, rpc.LedgerServiceBatchGetBalanceProcedure, request, new(pb.BatchGetBalanceResponse)); err != nil {
			t.Fatalf("one front is sound, but a batch read fails: %v", err)
		}
	}
}
