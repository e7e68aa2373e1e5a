package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/ledgerlog/ledgerlog/client"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// announceFront starts a front, and has the log announce it.
func (c *cluster) announceFront(name, site string, writers ...string) *testFront {
	f := c.startFront(name, writers...)
	_, err := c.client.AllowFront(c.Context(), client.Front{Name: name, Site: site, Address: f.address, Writers: writers})
	c.must(err)
	return f
}

// frontUsedBy writes through a client, and returns the front that the record names.
func (c *cluster) frontUsedBy(writer *client.Client) string {
	c.Helper()
	id := client.NewID()
	_, err := writer.OpenAccount(c.Context(), id, "EUR", 0)
	c.must(err)
	record, _, err := c.client.Lookup(c.Context(), id)
	c.must(err)
	return record.Front
}

func (c *cluster) awaitFrontUse(writer *client.Client, fronts ...string) string {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if used := c.frontUsedBy(writer); slices.Contains(fronts, used) {
			return used
		} else if time.Now().After(deadline) {
			c.Fatalf("the client writes through %q, and not one of %q", used, fronts)
		}
	}
}

func TestGoClientsFindTheirOwnFrontsAndSpreadOverThem(t *testing.T) {
	t.Parallel()
	c := found(t)
	c.announceFront("front-other", "east", "another-bank")
	far := c.announceFront("front-far", "west", "write")
	near := map[string]*testFront{"front-1": c.announceFront("front-1", "East", "wr*"), "front-2": c.announceFront("front-2", "east", "write")}
	connect := func(holder string, options client.Options) *client.Client {
		options.TLS, options.Timeout = c.holding(c.config.Certs, holder), time.Minute
		connected, err := client.New(options)
		c.must(err)
		c.Cleanup(func() { connected.Close() })
		return connected
	}

	used := map[string]*client.Client{}
	for tries := 0; len(used) < len(near); tries++ {
		if tries == 100 {
			t.Fatalf("all clients that were given one front use %v", used)
		}
		writer := connect("write", client.Options{Addresses: []string{near["front-1"].address}})
		used[c.awaitFrontUse(writer, "front-1", "front-2")] = writer
	}
	replicas := c.config.ClientAddresses()
	direct, admin := connect("write", client.Options{Addresses: replicas}), connect("admin", client.Options{Addresses: replicas, UseFronts: true})
	moving := connect("write", client.Options{Addresses: replicas, UseFronts: true})
	c.awaitFrontUse(moving, "front-1", "front-2", "front-far")
	if a, b := c.frontUsedBy(direct), c.frontUsedBy(admin); a+b != "" {
		t.Errorf("a client that asked for no front used %q, and an admin used %q", a, b)
	}

	go near["front-1"].stop() // which takes seconds while a client has nowhere to go
	c.awaitFrontUse(used["front-1"], "front-2")
	go near["front-2"].stop()
	c.awaitFrontUse(used["front-1"], "front-far")
	go far.stop()
	c.awaitFrontUse(moving, "")
}

func TestTheManualsRecipeForStockGRPCOutlivesAFront(t *testing.T) {
	t.Parallel()
	c := found(t)
	fronts := []*testFront{c.startFront("front-1", "write"), c.startFront("front-2", "write")}
	page, err := os.ReadFile("../../docs/fronts.md")
	c.must(err)
	recipe := regexp.MustCompile("(?s)```json\n(.*?)```").FindSubmatch(page)[1]
	addresses := manual.NewBuilderWithScheme("fronts")
	addresses.InitialState(resolver.State{Addresses: []resolver.Address{{Addr: fronts[0].address}, {Addr: fronts[1].address}}})
	channel, err := grpc.NewClient("fronts:///localhost", grpc.WithResolvers(addresses), grpc.WithDefaultServiceConfig(string(recipe)),
		grpc.WithTransportCredentials(credentials.NewTLS(c.holding(c.config.Certs, "write"))))
	c.must(err)
	defer channel.Close()
	write := func() (front string) {
		id := client.NewID()
		request := &pb.OpenAccountRequest{Id: id.String(), Currency: "EUR"}
		c.must(channel.Invoke(c.Context(), rpc.LedgerServiceOpenAccountProcedure, request, new(pb.OpenAccountResponse)))
		record, _, err := c.client.Lookup(c.Context(), id)
		c.must(err)
		return record.Front
	}
	for seen, tries := map[string]bool{}, 0; len(seen) < len(fronts); tries++ {
		if tries == 1000 {
			t.Fatalf("the channel uses only %v", seen)
		}
		seen[write()] = true
	}

	// No call may fail: neither at a front that has lost the cluster, nor at one that stops.
	fronts[0].cut.Store(true)
	for range 10 {
		write()
	}
	fronts[0].cut.Store(false)
	c.must(c.clientAt("read", fronts[0].address).Connect(c.Context()))
	ctx, stopped := context.WithCancel(c.Context())
	var stopping sync.WaitGroup
	stopping.Go(func() { fronts[1].stop(); stopped() })
	for ctx.Err() == nil {
		write()
	}
	stopping.Wait()
	if front := write(); front != "front-1" {
		t.Errorf("the last write went through %q", front)
	}
}

func TestAFrontHasTheMetricsThatAlertsName(t *testing.T) {
	t.Parallel()
	c := found(t)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.holding(c.config.Certs, "read")}}
	defer web.CloseIdleConnections()
	response, err := web.Get("https://" + strings.Replace(c.startFront("front-1", "*").address, "127.0.0.1", "localhost", 1) + "/metrics")
	c.must(err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	c.must(err)
	for _, path := range []string{"../../deploy/alerts.yml", "../../docs/monitoring.md", "../../docs/fronts.md"} {
		text, err := os.ReadFile(path)
		c.must(err)
		for _, name := range regexp.MustCompile(`ledgerlog_front_\w+`).FindAllString(string(text), -1) {
			if !strings.Contains(string(metrics), fmt.Sprintf("\n%s{", name)) {
				t.Errorf("%s names %s, which a front lacks", path, name)
			}
		}
	}
}

func TestARemovedFrontFailsNoWriteAndIsNotReady(t *testing.T) {
	t.Parallel()
	c := found(t)
	first, second := c.startFront("front-1", "write"), c.startFront("front-2", "write")
	writer := c.clientAt("write", first.address, second.address)
	c.awaitFrontUse(writer, "front-1")
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.holding(c.config.Certs, "read")}}
	defer web.CloseIdleConnections()
	remove := func(name string, f *testFront) {
		_, err := c.client.RemoveFront(c.Context(), name)
		c.must(err)
		c.eventually("a balancer would leave "+name, func() bool {
			response, err := web.Get("https://" + strings.Replace(f.address, "127.0.0.1", "localhost", 1) + "/readyz")
			c.must(err)
			defer response.Body.Close()
			return response.StatusCode == http.StatusServiceUnavailable
		})
	}
	remove("front-1", first)
	if used := c.frontUsedBy(writer); used != "front-2" {
		t.Errorf("the write went through %q", used)
	}
	remove("front-2", second)
	if _, err := writer.OpenAccount(c.Context(), client.NewID(), "EUR", 0); !errors.Is(err, client.ErrDenied) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("with no front to speak for it, the client got %v", err)
	}
}

func TestAClientThatKnowsOnlyFrontsHearsThatOneIsRevoked(t *testing.T) {
	t.Parallel()
	c := found(t)
	sound, stolen := c.startFront("front-1", "write"), c.startFront("front-2", "write")
	reader := c.clientAt("read", sound.address)
	c.must(reader.Connect(c.Context()))
	_, err := c.client.RevokeAll(c.Context(), "front-2", nil) // which is cut off at once, and so never says so itself
	c.must(err)
	c.eventually("the client refuses the revoked front", func() bool {
		sibling, err := reader.Sibling(client.Options{Addresses: []string{stolen.address}, FixedAddresses: true, TLS: c.holding(c.config.Certs, "read")})
		c.must(err)
		defer sibling.Close()
		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		defer cancel()
		return strings.Contains(fmt.Sprint(sibling.Connect(ctx)), "revoked")
	})
}
