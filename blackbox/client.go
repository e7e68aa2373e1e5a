package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// An endpoint is one replica's client port: by stock gRPC, by JSON over HTTP/1.1, and by the batch stream in both its forms.
type endpoint struct {
	grpc    pb.LedgerServiceClient
	http    jsonConn
	streams [2]*stream
}

// The ways to reach an endpoint.
const (
	viaGRPC     = "grpc"
	viaJSON     = "json"
	viaStream   = "stream"
	viaUpgrade  = "upgrade"
	viaCommands = "cli"
)

func dial(addresses []string, certs, name string) ([]endpoint, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(certs, name+".crt"), filepath.Join(certs, name+".key"))
	authority, readErr := os.ReadFile(filepath.Join(certs, "ca.crt"))
	if err := errors.Join(err, readErr); err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)

	// gRPC's default back-off, of up to two minutes, would be measured as the cluster's outage.
	redial := grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond},
		MinConnectTimeout: time.Second,
	}
	var endpoints []endpoint
	for _, address := range addresses {
		conn, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithConnectParams(redial))
		if err != nil {
			return nil, err
		}
		e := endpoint{grpc: pb.NewLedgerServiceClient(conn)}
		e.http = jsonConn{url: "https://" + address, transport: &http.Transport{TLSClientConfig: config.Clone(), MaxIdleConnsPerHost: 64}}
		e.streams[0] = &stream{open: func(ctx context.Context) (wire, error) { return e.grpc.Stream(ctx) }}
		e.streams[1] = &stream{open: func(ctx context.Context) (wire, error) { return upgrade(ctx, address, config) }}
		endpoints = append(endpoints, e)
	}
	return endpoints, nil
}

// A request is what one attempt sends: writes, or reads of one kind.
type request struct {
	calls    []Call
	deadline time.Duration // if it is not zero, the replica is told of it, though the client may wait longer
	padding  int           // kilobytes of further transfers, between accounts that are not this run's
	invalid  bool          // one further transfer is malformed
	foreign  bool          // it names another log, which only the batch stream can
	horizon  bool          // it names the horizon of the latest response, which only the batch stream can
	after    *uint64       // the highest position that was known before its ids were first sent; only single calls name it
	limit    uint32        // of the records in a page
	patience time.Duration // how long the client waits, if not as long as usual
}

// operations returns the writes. The padding and the malformed transfer come before the last call.
func (r *request) operations() (ops []Op) {
	for _, c := range r.calls[:len(r.calls)-1] {
		ops = append(ops, c.Op)
	}
	for range r.padding {
		ops = append(ops, Op{newID(), padding, "nobody", 1})
	}
	if r.invalid {
		ops = append(ops, Op{newID(), "nobody", "nowhere", 0})
	}
	return append(ops, r.calls[len(r.calls)-1].Op)
}

// padding is the account that is debited by transfers whose only purpose is their size.
const padding = "padding"

// noise is text that a copy can't compress much.
var noise = func() string {
	raw := make([]byte, 3<<20)
	_, _ = rand.Read(raw) // it never fails
	return base64.RawStdEncoding.EncodeToString(raw)
}()

func (op Op) memo() string {
	if op.Debit == padding {
		return noise[crc32.ChecksumIEEE([]byte(op.ID))%(3<<20):][:1000]
	}
	return ""
}

func (op Op) message() *pb.Operation {
	if op.Debit == "" {
		return &pb.Operation{Kind: &pb.Operation_OpenAccount{OpenAccount: &pb.OpenAccountRequest{Id: op.ID, Currency: "EUR", Overdraft: op.Amount}}}
	}
	t := &pb.TransferRequest{Id: op.ID, Debit: op.Debit, Credit: op.Credit, Amount: op.Amount}
	if memo := op.memo(); memo != "" {
		t.Note = &pb.TransferRequest_Memo{Memo: memo}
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
	case viaJSON:
		e.http.deadline = r.deadline
		err = unary(ctx, pb.NewLedgerServiceClient(e.http), r)
	default:
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.deadline, time.Hour))
		defer cancel()
		err = unary(ctx, e.grpc, r)
	}

	answer, text := answered, ""
	if errors.Is(err, errMalformed) {
		answer, text = unknown, errMalformed.Error()
	} else if failure := failureOf(err); failure != nil {
		answer, text = refused, failure.Reason.String()
		if failure.Reason == pb.Reason_REASON_OUTCOME_UNKNOWN {
			answer = unknown
		}
	} else if err != nil {
		answer, text = unknown, status.Code(err).String()
	}
	for i := range r.calls {
		c := &r.calls[i]
		c.Answer, c.Error = answer, text
		if answer == answered && c.Kind != lookup && c.Entry.Outcome == pb.Outcome_OUTCOME_ID_CONFLICT {
			c.Answer, c.Error = refused, pb.Reason_REASON_ID_CONFLICT.String()
		}
	}
}

// unary makes a single call: a read of the first id, one write, or Submit.
func unary(ctx context.Context, client pb.LedgerServiceClient, r *request) error {
	switch c := &r.calls[0]; c.Kind {
	case balance:
		resp, err := client.GetBalance(ctx, &pb.GetBalanceRequest{Id: c.Op.ID})
		c.Position, c.Found, c.Balance = resp.GetPosition(), resp.GetAccount() != nil, resp.GetAccount().GetBalance()
		return err
	case page:
		return readPage(ctx, client, c, r.limit)
	case lookup:
		resp, err := client.Lookup(ctx, &pb.LookupRequest{Id: c.Op.ID})
		c.Position, c.Found = resp.GetPosition(), resp.GetRecord() != nil
		if c.Found {
			c.Entry = entryOf(resp.Record)
		}
		return err
	}
	batch := pb.SubmitRequest{After: r.after}
	for _, op := range r.operations() {
		batch.Operations = append(batch.Operations, op.message())
	}
	var got []*pb.Receipt
	var err error
	if first := batch.Operations[0]; len(batch.Operations) > 1 {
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
		receipts = append(receipts, receipt{Entry{Position: r.GetPosition(), Outcome: r.GetOutcome(), Time: r.GetTime().AsTime().UnixNano()}, r.GetDuplicate()})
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
	t := r.Operation.GetTransfer()
	op := Op{t.GetId(), t.GetDebit(), t.GetCredit(), t.GetAmount()}
	if open := r.Operation.GetOpenAccount(); open != nil {
		op = Op{ID: open.Id, Amount: open.Overdraft}
	}
	return Entry{r.Position, op, r.Outcome, r.Time.AsTime().UnixNano()}
}

// jsonConn lets the generated stubs make single calls as curl would. It has no streams.
type jsonConn struct {
	grpc.ClientConnInterface
	url       string
	transport *http.Transport
	deadline  time.Duration
}

func (c jsonConn) Invoke(ctx context.Context, method string, args, reply any, _ ...grpc.CallOption) error {
	body, err := protojson.Marshal(args.(proto.Message))
	if err == nil {
		body, err = c.post(ctx, method, body)
	}
	if err != nil {
		return err
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, reply.(proto.Message))
}

func (c jsonConn) post(ctx context.Context, method string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	if c.deadline > 0 {
		req.Header.Set("Connect-Timeout-Ms", fmt.Sprint(max(c.deadline.Milliseconds(), 1)))
	}
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil || resp.StatusCode == http.StatusOK {
		return body, err
	}
	err = fmt.Errorf("%s: %s", resp.Status, body)
	var problem struct{ Details []struct{ Value string } }
	if json.Unmarshal(body, &problem) == nil && len(problem.Details) > 0 {
		var failure pb.Failure
		if raw, bad := base64.RawStdEncoding.DecodeString(problem.Details[0].Value); bad == nil && proto.Unmarshal(raw, &failure) == nil {
			return nil, failed(&failure)
		}
	}
	return nil, err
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
