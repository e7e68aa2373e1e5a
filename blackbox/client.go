package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// An endpoint is one replica's client port: by stock gRPC, by gRPC-Web, by JSON over HTTP/1.1, and by the batch stream in both its forms.
type endpoint struct {
	caller    string // the name in the certificate
	grpc      pb.LedgerServiceClient
	http, web httpConn
	streams   [2]*stream
}

// The ways to reach an endpoint.
const (
	viaGRPC     = "grpc"
	viaWeb      = "web"
	viaJSON     = "json"
	viaStream   = "stream"
	viaUpgrade  = "upgrade"
	viaCommands = "cli"
)

var everyVia = []string{viaGRPC, viaWeb, viaJSON, viaStream, viaUpgrade}

// credentialsOf loads a certificate that `ledgerlog certs` made.
func credentialsOf(certs, name string) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(certs, name+".crt"), filepath.Join(certs, name+".key"))
	authority, readErr := os.ReadFile(filepath.Join(certs, "ca.crt"))
	config := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	return config, errors.Join(err, readErr)
}

// lazyEndpoints connect only when they are called, so their gRPC is net/http's and has no batch stream. With a nil config they use no TLS.
func lazyEndpoints(addresses []string, config *tls.Config) (endpoints []endpoint) {
	scheme := "https://"
	if config == nil {
		scheme = "http://"
	}
	for _, address := range addresses {
		conn := func(contentType string) httpConn {
			transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: contentType != typeJSON, MaxIdleConnsPerHost: 64}
			return httpConn{url: scheme + address, contentType: contentType, transport: transport}
		}
		e := endpoint{grpc: conn(typeGRPC).client(0), http: conn(typeJSON), web: conn(typeWeb)}
		e.streams[1] = &stream{open: func(ctx context.Context) (wire, error) { return upgrade(ctx, address, config) }}
		endpoints = append(endpoints, e)
	}
	return endpoints
}

func dial(addresses []string, certs, name string) ([]endpoint, error) {
	config, err := credentialsOf(certs, name)
	if err != nil {
		return nil, err
	}
	// gRPC's default back-off, of up to two minutes, would be measured as the cluster's outage.
	redial := grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond},
		MinConnectTimeout: time.Second,
	}
	endpoints := lazyEndpoints(addresses, config)
	for i, address := range addresses {
		conn, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithConnectParams(redial))
		if err != nil {
			return nil, err
		}
		e := &endpoints[i]
		e.caller, e.grpc = name, pb.NewLedgerServiceClient(conn)
		e.streams[0] = &stream{open: func(ctx context.Context) (wire, error) { return e.grpc.Stream(ctx) }}
	}
	return endpoints, nil
}

// stock returns one of the clients that make single calls and tails.
func (e endpoint) stock(via string, deadline time.Duration) pb.LedgerServiceClient {
	switch via {
	case viaJSON:
		return e.http.client(deadline)
	case viaWeb:
		return e.web.client(deadline)
	}
	return e.grpc
}

// A request is what one attempt sends: writes, or reads of one kind.
type request struct {
	calls          []Call
	deadline       time.Duration // if it is not zero, the replica is told of it, though the client may wait longer
	padding        int           // kilobytes of further transfers, between accounts that are not this run's
	invalid        bool          // one further transfer is malformed
	foreign        bool          // it names another log, which only the batch stream can
	acceptsExpired bool          // a batch, or a look-up on the stream, may get the outcome ID_EXPIRED
	oldProgram     bool          // it does not set `understands`
	after          *uint64       // the highest position that was known before its ids were first sent; every copy names the same
	limit          uint32        // of the records in a page
	patience       time.Duration // how long the client waits, if not as long as usual
}

func (r *request) understands() uint32 {
	if r.oldProgram {
		return 0
	}
	return understood
}

// operations returns the writes. The padding comes before the last call, and the malformed transfer anywhere.
func (r *request) operations() (ops []Op) {
	for _, c := range r.calls[:len(r.calls)-1] {
		ops = append(ops, c.Op)
	}
	for range r.padding {
		op := transferOf(padding, "nobody", 1)
		op.Memo = noise[mathrand.N(len(noise)-1000):][:1000]
		ops = append(ops, op)
	}
	ops = append(ops, r.calls[len(r.calls)-1].Op)
	if r.invalid {
		ops = slices.Insert(ops, mathrand.N(len(ops)+1), transferOf("nobody", "nowhere", pick[int64](0, -1)))
	}
	return ops
}

// padding is the account that is debited by transfers whose only purpose is their size.
const padding = "padding"

// noise is text that a copy can't compress much.
var noise = func() string {
	raw := make([]byte, 3<<20)
	_, _ = rand.Read(raw) // it never fails
	return base64.RawStdEncoding.EncodeToString(raw)
}()

func (op Op) message() *pb.Operation {
	if op.Body != "" {
		m := new(pb.Operation)
		must(protojson.Unmarshal([]byte(op.Body), m))
		return m
	}
	if op.opens() {
		return &pb.Operation{Kind: &pb.Operation_OpenAccount{OpenAccount: &pb.OpenAccountRequest{Id: op.ID, Currency: op.Currency, Overdraft: op.Amount}}}
	}
	t := &pb.TransferRequest{Id: op.ID, Debit: op.Debit, Credit: op.Credit, Amount: op.Amount}
	if op.Memo != "" {
		t.Note = &pb.TransferRequest_Memo{Memo: op.Memo}
	}
	return &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: t}}
}

// A receipt is the answer to one write, however it came.
type receipt struct {
	Entry
	duplicate bool
}

var errMalformed = errors.New("malformed")

// settle gives each call its receipt.
func (r *request) settle(receipts []receipt) error {
	extra := r.padding
	if r.invalid {
		extra++
	}
	if len(receipts) != len(r.calls)+extra {
		return errMalformed
	}
	receipts[len(r.calls)-1] = receipts[len(receipts)-1]
	for i := range r.calls {
		c := &r.calls[i]
		c.Position, c.Duplicate, c.Entry = receipts[i].Position, receipts[i].duplicate, receipts[i].Entry
		c.Entry.Op = c.Op
	}
	return nil
}

// send makes one attempt, and fills in the answers.
func (e endpoint) send(ctx context.Context, via string, r *request) {
	var err error
	switch via {
	case viaStream:
		err = e.streams[0].send(ctx, r)
	case viaUpgrade:
		err = e.streams[1].send(ctx, r)
	case viaJSON, viaWeb:
		err = unary(ctx, e.stock(via, r.deadline), r)
	default:
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.deadline, time.Hour))
		defer cancel()
		err = unary(ctx, e.grpc, r)
	}

	for i := range r.calls {
		c := &r.calls[i]
		c.Answer, c.Error = r.classify(c, err)
		c.Oldest = failureOf(err).GetOldest()
	}
}

// classify says what a caller may conclude from the response to one call, as docs/api.md tells it to.
func (r *request) classify(c *Call, err error) (answer, text string) {
	failure := failureOf(err)
	switch reason := failure.GetReason(); {
	case errors.Is(err, errMalformed):
		return unknown, errMalformed.Error()
	case err == nil && c.Entry.Outcome == pb.Outcome_OUTCOME_ID_EXPIRED && r.acceptsExpired:
		return unknown, idExpired
	case err == nil && c.Entry.Outcome == pb.Outcome_OUTCOME_ID_CONFLICT && c.Kind != lookup:
		return refused, pb.Reason_REASON_ID_CONFLICT.String()
	case err == nil:
		return answered, ""
	case failure == nil:
		return unknown, status.Code(err).String()
	case failure.GetIdInDoubt():
		return unknown, idInDoubt
	case saysExpired(c, failure) && len(r.calls) > 1:
		return unknown, batchExpired
	case saysExpired(c, failure):
		return unknown, idExpired
	case reason == pb.Reason_REASON_OUTCOME_UNKNOWN:
		return unknown, reason.String()
	default:
		return refused, reason.String()
	}
}

func saysExpired(c *Call, failure *pb.Failure) bool {
	if c.Kind == lookup {
		return failure.IdExpired && failure.Reason == pb.Reason_REASON_EXPIRED
	}
	return failure.IdExpired && failure.Reason == pb.Reason_REASON_OUTCOME_UNKNOWN
}

// unary makes a single call: a read of the first id, one write, or Submit.
func unary(ctx context.Context, client pb.LedgerServiceClient, r *request) error {
	switch c := &r.calls[0]; c.Kind {
	case balance:
		resp, err := client.GetBalance(ctx, &pb.GetBalanceRequest{Id: c.Op.ID})
		c.Position = resp.GetPosition()
		c.show(resp.GetAccount())
		return err
	case page:
		return readPage(ctx, client, r)
	case getHold:
		resp, err := client.GetHold(ctx, &pb.GetHoldRequest{Hold: &pb.Ref{Id: c.Op.ID}, Understands: understood})
		c.Position, c.Found = resp.GetPosition(), resp.GetHold() != nil
		if c.Found {
			c.Entry = entryOf(resp.Hold)
		}
		if resp.GetEnd() != nil {
			c.Ending = new(entryOf(resp.End))
		}
		return err
	case lookup:
		resp, err := client.Lookup(ctx, &pb.LookupRequest{Id: c.Op.ID, Understands: r.understands()})
		c.Position, c.Found = resp.GetPosition(), resp.GetRecord() != nil
		if c.Found {
			c.Entry = entryOf(resp.Record)
			if resp.Record.Operation == nil { // a kept receipt
				c.Entry.Op.ID = c.Op.ID
			}
		}
		return err
	}
	batch := pb.SubmitRequest{After: r.after, AcceptsExpired: r.acceptsExpired}
	for _, op := range r.operations() {
		batch.Operations = append(batch.Operations, op.message())
	}
	var got []*pb.Receipt
	var err error
	if first := batch.Operations[0]; len(batch.Operations) > 1 || r.calls[0].Op.Body != "" {
		resp, failure := client.Submit(ctx, &batch)
		got, err = resp.GetReceipts(), failure
	} else if open := first.GetOpenAccount(); open != nil {
		open.After = r.after
		resp, failure := client.OpenAccount(ctx, open)
		got, err = []*pb.Receipt{resp.GetReceipt()}, failure
	} else {
		first.GetTransfer().After = r.after
		resp, failure := client.Transfer(ctx, first.GetTransfer())
		got, err = []*pb.Receipt{resp.GetReceipt()}, failure
	}
	if err != nil {
		return err
	}
	var receipts []receipt
	for _, r := range got {
		e := Entry{Position: r.GetPosition(), Outcome: r.GetOutcome(), Time: r.GetTime().AsTime().UnixNano(), Declined: r.GetDeclinedAccount()}
		receipts = append(receipts, receipt{e, r.GetDuplicate()})
	}
	return r.settle(receipts)
}

func failureOf(err error) *pb.Failure {
	for _, detail := range status.Convert(err).Details() {
		if failure, ok := detail.(*pb.Failure); ok {
			return failure
		}
	}
	return nil
}

// failed returns the error that gRPC would give for a failure.
func failed(failure *pb.Failure) error {
	detailed, _ := status.New(codes.Unknown, failure.Message).WithDetails(failure) // it fails only for codes.OK
	return detailed.Err()
}

func entryOf(r *pb.Record) Entry {
	return Entry{r.Position, opOf(r.Operation), r.Outcome, r.Time.AsTime().UnixNano(), r.GetDeclinedAccount(), r.Writer, detailsText(r), r.GetParty()}
}

// A standing is a replica's own word. It aims and paces faults, and no safety check rests on it.
// Status gives every number as a JSON float.
type standing struct {
	Role, Incarnation string
	LogID             string `json:"log_id"`
	View              float64
	Roster            []string
	Ready             bool
	Epoch             float64
	Oldest            float64
	Accounts          number
	ClusterVersion    float64 `json:"cluster_version"`
	Build             struct {
		Newest float64 `json:"newest_version"`
	}
	ChangePending bool                   `json:"change_pending"`
	ColdStart     struct{ Trust string } `json:"cold_start"`
	Disk          struct {
		Total    float64 `json:"total_bytes"`
		Free     float64 `json:"free_bytes"`
		Headroom float64 `json:"headroom_bytes"`
	}
}

// A number is a 64-bit integer in JSON, where it may be quoted.
type number uint64

func (n *number) UnmarshalJSON(text []byte) error {
	var digits json.Number
	if err := json.Unmarshal(text, &digits); err != nil {
		return err
	}
	return json.Unmarshal([]byte(digits), (*uint64)(n))
}

func (s standing) seated() bool {
	return s.Ready && (s.Role == "primary" || s.Role == "follower" || s.Role == "standby")
}

func (e endpoint) admin(method string, reply any) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	body, err := e.http.post(ctx, "/ledgerlog.v1.AdminService/"+method, []byte("{}"))
	return err == nil && json.Unmarshal(body, reply) == nil
}

func (e endpoint) standing() standing {
	var resp struct{ Status standing }
	if !e.admin("GetStatus", &resp) {
		return standing{Role: "silent"}
	}
	return resp.Status
}

// ready reports whether /readyz gives 200.
func (e endpoint) ready() bool {
	resp, err := (&http.Client{Transport: e.http.transport, Timeout: patience / 4}).Get(e.http.url + "/readyz")
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}
