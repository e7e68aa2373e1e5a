package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A testFront is a front in this process, whose way to the replicas can be cut.
type testFront struct {
	address string
	stop    func()
	cut     atomic.Bool // connections to replicas fail
}

type cuttableConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c cuttableConn) Write(b []byte) (int, error) {
	if c.cut.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// startFront runs a front that may speak for the given writers, and waits until it serves.
func (c *cluster) startFront(name string, writers ...string) *testFront {
	c.must(pki.IssueFront(c.config.Certs, name, pki.Host{}))
	_, err := c.client.AllowFront(c.Context(), client.Front{Name: name, Writers: writers})
	c.must(err)
	f, bound := new(testFront), make(chan string, 1)
	options := FrontOptions{
		Config: c.config, Name: name, Listen: "127.0.0.1:0", Replicas: c.config.ClientAddresses(),
		Logger:    slog.New(slog.NewTextHandler(c.Output(), nil)).With("front", name),
		Listening: func(address net.Addr) { bound <- address.String() },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return cuttableConn{conn, &f.cut}, err
		},
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := RunFront(ctx, options); err != nil {
			c.Errorf("%s: %v", name, err)
			close(bound)
		}
	})
	f.address, f.stop = <-bound, func() { cancel(); running.Wait() }
	c.Cleanup(f.stop)
	c.must(c.clientAt("read", f.address).Connect(c.Context()))
	return f
}

func (c *cluster) clientAt(holder string, addresses ...string) *client.Client {
	connected, err := client.New(client.Options{Addresses: addresses, FixedAddresses: true, InOrder: true, TLS: c.holding(c.config.Certs, holder), Timeout: time.Minute})
	c.must(err)
	c.Cleanup(func() { connected.Close() })
	return connected
}

// jsonCaller returns a function that makes one JSON call, and returns its status and its decoded body.
func (c *cluster) jsonCaller(holder string, http2 bool) func(address, method, body string) (int, map[string]any) {
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.holding(c.config.Certs, holder), ForceAttemptHTTP2: http2}}
	c.Cleanup(web.CloseIdleConnections)
	return func(address, method, body string) (code int, decoded map[string]any) {
		response, err := web.Post("https://"+address+"/ledgerlog.v1."+method, "application/json", strings.NewReader(body))
		c.must(err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		c.must(errors.Join(err, json.Unmarshal(text, &decoded)))
		return response.StatusCode, decoded
	}
}

const frontTestOperations = `{"operations": [
	{"openAccount": {"id": "bank", "currency": "EUR", "overdraft": -1}}, {"openAccount": {"id": "alice", "currency": "EUR"}},
	{"transfer": {"id": "t1", "debit": "bank", "credit": "alice", "amount": 900, "memo": "wages"}},
	{"transfer": {"id": "t2", "debit": "alice", "credit": "bank", "amount": 5000}},
	{"transaction": {"id": "h1", "legs": [{"debit": "alice", "credit": "bank", "amount": 10}], "hold": {"expires": "2100-01-01T00:00:00Z"}}},
	{"transaction": {"id": "h2", "legs": [{"debit": "alice", "credit": "bank", "amount": 20}], "hold": {"expires": "2100-01-01T00:00:00Z"}}},
	{"resolve": {"id": "r1", "hold": {"id": "h1"}, "action": "ACTION_POST"}},
	{"transaction": {"id": "x1", "legs": [{"debit": "alice", "credit": "bank", "amount": 99999}]}},
	{"cut": {"id": "c1"}}]}`

func TestAFrontAnswersEveryCallAsAReplicaDoes(t *testing.T) {
	t.Parallel()
	c := found(t)
	f, replica := c.startFront("front-1", "write"), c.config.Replicas[1].Client
	if code, body := c.jsonCaller("write", true)(f.address, "LedgerService/Submit", frontTestOperations); code != http.StatusOK {
		t.Fatal(body)
	}
	calls := []struct {
		method, body string
		code         int
	}{
		{"Submit", frontTestOperations, 200},
		{"Transfer", `{"id": "t1", "debit": "bank", "credit": "alice", "amount": 900, "memo": "wages", "after": 1}`, 200},
		{"Transfer", `{"id": "t1", "debit": "bank", "credit": "alice", "amount": 901}`, 409},
		{"Transfer", `{"id": "t9", "debit": "bank", "credit": "alice", "amount": 1, "after": 500}`, 400},
		{"OpenAccount", `{"id": "alice", "currency": "EUR"}`, 200},
		{"GetBalance", `{"id": "alice"}`, 200},
		{"GetBalance", `{"id": "nobody"}`, 200},
		{"GetBalance", `{"account": "alice", "at": {"position": 3}}`, 200},
		{"Lookup", `{"id": "t1"}`, 200},
		{"Lookup", `{"id": "t9", "after": 3}`, 200},
		{"Lookup", `{"id": "x1", "understands": 5}`, 200},
		{"Lookup", `{"id": "x1"}`, 400},
		{"BatchGetBalance", `{"ids": ["bank", "nobody", "alice"]}`, 200},
		{"BatchLookup", `{"ids": ["t2", "nothing", "r1"], "understands": 7}`, 200},
		{"GetHold", `{"hold": {"id": "h1"}}`, 200},
		{"GetHold", `{"hold": {"id": "h2"}}`, 200},
		{"GetHold", `{"hold": {"id": "t1"}}`, 200},
		{"ReadCut", `{"id": "c1"}`, 200},
		{"ReadCut", `{"id": "c1", "account": "alice"}`, 200},
		{"ReadCut", `{"id": "t1"}`, 404},
		{"ReadCut", `{"id": "c1", "page": "AAAA"}`, 400},
		{"ReadLog", `{}`, 200},
		{"ReadLog", `{"from": 5}`, 400},
		{"ReadLog", `{"from": 2, "limit": 2}`, 200},
		{"ReadLog", `{"understands": 5, "account": "alice"}`, 200},
		{"ReadLog", `{"logId": "00000000000000000000000000000001"}`, 400},
		{"Statement", `{"account": "alice"}`, 200},
		{"Statement", fmt.Sprintf(`{"account": "alice", "limit": 2, "logId": %q}`, c.client.LogID()), 200},
		{"Statement", `{"account": "nobody"}`, 404},
		{"Activity", `{"account": "alice", "limit": 2}`, 200},
		{"Activity", `{"account": "nobody"}`, 404},
		{"ListAccounts", `{"limit": 1}`, 200},
		{"ListAccounts", `{"party": 65536}`, 400},
		{"ListHolds", `{"account": "alice"}`, 200},
		{"ListHolds", `{"account": "alice", "page": "AAAA"}`, 400},
	}
	for _, http2 := range []bool{false, true} {
		call := c.jsonCaller("write", http2)
		for _, test := range calls {
			wantCode, want := call(replica, "LedgerService/"+test.method, test.body)
			code, got := call(f.address, "LedgerService/"+test.method, test.body)
			if code != test.code || code != wantCode || !reflect.DeepEqual(got, want) {
				t.Errorf("%s %.80s\nthe front:   %d %v\nthe replica: %d %v", test.method, test.body, code, got, wantCode, want)
			}
		}
	}
	if got, want := c.readEverything(f.address), c.readEverything(replica); !reflect.DeepEqual(got, want) {
		t.Errorf("on the batch stream:\nthe front:   %+v\nthe replica: %+v", got, want)
	}
	c.checkTheLargestWrite(f)
	c.checkTheLimitsOfTrust(f)
}

// readEverything uses each reading verb of the batch stream.
func (c *cluster) readEverything(address string) (all []any) {
	reader, ctx := c.clientAt("read", address), c.Context()
	id := func(name string) (id client.ID) {
		copy(id[:], name)
		return id
	}
	keep := func(result any, position uint64, err error) {
		c.must(err)
		all = append(all, result, position)
	}
	keep(reader.Balances(ctx, []client.ID{id("alice"), id("nobody")}))
	keep(reader.Lookups(ctx, []client.ID{id("t1"), id("nothing"), id("r1")}))
	keep(reader.GetHold(ctx, id("h1")))
	keep(reader.PastBalance(ctx, id("alice"), client.AtPosition(3)))
	c.must(reader.ReadLog(ctx, client.LogQuery{}, func(page client.LogPage) error { keep(page.Records, page.Next, nil); return nil }))
	c.must(reader.ReadCut(ctx, id("c1"), func(page client.CutPage) error { keep(page, 0, nil); return nil }))
	c.must(reader.Statement(ctx, client.StatementQuery{Account: id("alice"), PageLines: 2}, func(page client.StatementPage) error { keep(page, 0, nil); return nil }))
	keepPage := func(page any, err error) { keep(page, 0, err) }
	keepPage(reader.Activity(ctx, client.ActivityQuery{Account: id("alice")}))
	keepPage(reader.ListAccounts(ctx, 0, client.Paging{Limit: 1}))
	keepPage(reader.ListHolds(ctx, id("bank"), client.Paging{}))
	return all
}

func (c *cluster) checkTheLargestWrite(f *testFront) {
	const transferBytes = 64 // as the client counts them
	ops := make([]client.Op, 1024)
	for i := range ops {
		ops[i] = client.Transfer{ID: client.NewID(), Debit: client.NewID(), Credit: client.NewID(), Amount: 1, Memo: make([]byte, 1024-transferBytes)}.Op()
	}
	writer := c.clientAt("write", f.address)
	receipts, err := writer.Submit(c.Context(), ops)
	c.must(err)
	record, _, err := writer.Lookup(c.Context(), ops[1023].ID)
	c.must(err)
	if record.Position != receipts[1023].Position || record.Writer != "write" || record.Front != "front-1" {
		c.Errorf("the receipt is %+v, and the record %+v", receipts[1023], record)
	}
}

func (c *cluster) checkTheLimitsOfTrust(f *testFront) {
	c.must(pki.IssueClient(c.config.Certs, "stranger", pki.RoleWrite))
	for holder, refusal := range map[string]int{"admin": http.StatusForbidden, "read": http.StatusForbidden, "stranger": http.StatusServiceUnavailable} {
		call := c.jsonCaller(holder, true)
		if code, body := call(f.address, "LedgerService/OpenAccount", `{"id": "forged", "currency": "EUR"}`); code != refusal || !isDenial(body) {
			c.Errorf("%s wrote through the front: %v", holder, body)
		}
		if code, body := call(f.address, "AdminService/GetSettings", `{}`); code != http.StatusForbidden {
			c.Errorf("%s administered through the front: %v", holder, body)
		}
		if code, body := call(f.address, "LedgerService/GetBalance", `{"id": "forged"}`); code != http.StatusOK || body["account"] != nil {
			c.Errorf("%s read %v", holder, body)
		}
	}
}

func TestAFrontEnforcesAFullListOfRevocationsOrStopsServing(t *testing.T) {
	t.Parallel()
	c := found(t)
	f := c.startFront("front-1", "*")
	writer := c.clientAt("write", f.address)
	open := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := writer.OpenAccount(ctx, client.NewID(), "EUR", 0)
		return err
	}
	c.must(open())
	revoke := func(name string) error {
		_, err := c.client.RevokeAll(t.Context(), name, nil)
		return err
	}
	c.must(revoke(strings.Repeat("a", 100))) // holds a place, so that the last name fits
	for i, length := 0, 250; length > 10; i++ {
		if revoke(fmt.Sprintf("a%0*d", length, i)) != nil {
			length /= 2
		}
	}
	c.must(c.client.Unrevoke(t.Context(), strings.Repeat("a", 100)))
	c.must(revoke("write"))
	c.eventually("the last name on the list is refused", func() bool { return errors.Is(open(), client.ErrDenied) })

	call := c.jsonCaller("read", true)
	read := func() (int, map[string]any) { return call(f.address, "LedgerService/GetBalance", `{"id": "alice"}`) }
	f.cut.Store(true)
	c.eventually("a front that is cut off says why it refuses", func() bool {
		code, body := read()
		if code == http.StatusOK {
			t.Fatal("a front that is cut off has answered a read")
		}
		return code == http.StatusServiceUnavailable && strings.Contains(fmt.Sprint(body["message"]), "revoked")
	})
	f.cut.Store(false)
	c.eventually("the front serves again", func() bool { code, _ := read(); return code == http.StatusOK })
}

func TestRestartsOfReplicasAndOfFrontsLoseNoRequest(t *testing.T) {
	t.Parallel()
	c := found(t)
	first, second := c.startFront("front-1", "*"), c.startFront("front-2", "*")
	writer, call := c.clientAt("write", first.address, second.address), c.jsonCaller("write", true)
	var callers sync.WaitGroup
	var told sync.Map // position to id
	load, stop := context.WithCancel(t.Context())
	for range 4 {
		callers.Go(func() {
			for load.Err() == nil {
				id := client.NewID()
				receipt, err := writer.OpenAccount(t.Context(), id, "EUR", 0)
				if _, taken := told.Swap(receipt.Position, id); err != nil || taken {
					t.Errorf("got %+v, %v", receipt, err)
					return
				}
				// A caller that never retries reads the write at the other front.
				if code, body := call(second.address, "LedgerService/GetBalance", fmt.Sprintf(`{"id": "%v"}`, id)); body["account"] == nil {
					t.Errorf("reading an acknowledged write: %d %v", code, body)
					return
				}
			}
		})
	}
	for slot := range c.dirs {
		c.stops[slot]()
		c.start(slot)
		c.awaitReady()
	}
	first.stop()
	stop()
	callers.Wait()
	_, err := writer.OpenAccount(t.Context(), client.NewID(), "EUR", 0)
	c.must(err)
}

func isDenial(body map[string]any) bool { return strings.Contains(fmt.Sprint(body), "REASON_DENIED") }
