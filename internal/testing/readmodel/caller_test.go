package readmodel

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// patience bounds each wait, only so that a hang ends with a message. No wait comes near it, even on a starved machine.
const patience = 5 * time.Minute

// A role is a client's certificate.
type role struct {
	name  string
	party uint32
}

// A caller is a stock client of one replica or front, with one role.
type caller struct {
	rpc.LedgerServiceClient
	role
	front string // the name of the server, if that is a front
	t     *testing.T
	dir   string // has the servers' logs
	stage string // of the test, for messages
	stop  func() // ends the caller's goroutine after a failure
}

func (c *caller) fatalf(format string, args ...any) {
	c.t.Helper()
	where := "a replica"
	if c.front != "" {
		where = "a front"
	}
	c.t.Errorf("%s, as %s at %s: %s", c.stage, c.name, where, fmt.Sprintf(format, args...))
	c.stop()
}

// await tries something until it has no error.
func (c *caller) await(what any, try func(context.Context) error) {
	c.t.Helper()
	began, noted := time.Now(), time.Now()
	for ; ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
		err := try(ctx)
		cancel()
		if err == nil {
			return
		} else if time.Since(began) > patience {
			c.fatalf("gave up after %v: %v", err, what)
		} else if time.Since(noted) > 10*time.Second {
			noted = time.Now()
			c.failIfCrashed()
			c.t.Logf("%s, %s is waiting: %v", c.stage, c.name, err)
		}
	}
}

// failIfCrashed ends a wait for a server whose log has a panic.
func (c *caller) failIfCrashed() {
	logs, _ := filepath.Glob(filepath.Join(c.dir, "*.log"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		if crash := regexp.MustCompile(`(?ms)^(panic|fatal error): .*`).Find(text); crash != nil {
			c.fatalf("%s ends with:\n%.3000s", filepath.Base(path), crash)
		}
	}
}

// finalFailure returns the failure of a call, or nil if docs/api.md says to send the call again.
func finalFailure(err error) *pb.Failure {
	remote, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range remote.Details() {
		value, _ := detail.Value()
		f, _ := value.(*pb.Failure)
		switch f.GetReason() {
		case pb.Reason_REASON_UNSPECIFIED, pb.Reason_REASON_NOT_READY, pb.Reason_REASON_OVERLOADED, pb.Reason_REASON_OUTCOME_UNKNOWN:
		default:
			if !f.TryAnother {
				return f
			}
		}
	}
	return nil
}

type method[Request, Response any] = func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// call repeats a call until it gets a response or a final failure.
func call[Request, Response any](c *caller, send method[Request, Response], request *Request) (response *Response, failure *pb.Failure) {
	c.t.Helper()
	c.await(request, func(ctx context.Context) error {
		answer, err := send(ctx, connect.NewRequest(request))
		if err == nil {
			response = answer.Msg
			return nil
		}
		failure = finalFailure(err)
		if failure == nil {
			return err
		}
		return nil
	})
	return response, failure
}

// mustCall is call for a request that must succeed.
func mustCall[Request, Response any](c *caller, send method[Request, Response], request *Request) *Response {
	c.t.Helper()
	response, failure := call(c, send, request)
	if failure != nil {
		c.fatalf("%T{%[1]v} failed: %v", request, failure)
	}
	return response
}

// mustFail is call for a request that must fail for some reason.
func mustFail[Request, Response any](c *caller, send method[Request, Response], request *Request, reason pb.Reason) *pb.Failure {
	c.t.Helper()
	response, failure := call(c, send, request)
	if failure.GetReason() != reason {
		c.fatalf("%T{%[1]v} should fail with %v, but got %.500v, %v", request, reason, response, failure)
	}
	return failure
}

// same fails unless the answer to a request is the model's.
func (c *caller) same(request any, got, want proto.Message) {
	c.t.Helper()
	if !proto.Equal(got, want) {
		c.fatalf("%T{%[1]v}\n got %v\nwant %v", request, got, want)
	}
}

// sameLists is [caller.same] for lists, and shows their first difference.
func sameLists[M proto.Message](c *caller, request any, got, want []M) {
	c.t.Helper()
	var none M
	for i := range max(len(got), len(want)) {
		if i == len(got) {
			got = append(got, none)
		} else if i == len(want) {
			want = append(want, none)
		}
		c.same(request, got[i], want[i])
	}
}
