package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A fakeAdmin accepts changes, and never reports a status.
type fakeAdmin struct {
	rpc.UnimplementedAdminServiceHandler
	// interrupt is called when the fake is asked for its status, once it is armed. Not every request
	// for a status may interrupt, because the client makes one before each call.
	interrupt func()
	armed     atomic.Bool // a change has been accepted, or armOnRead is set and the membership has been read
	armOnRead bool
	resumes   atomic.Int32
	lose      int32 // how many answers to Resume are lost; the token is spent after that
}

func (f *fakeAdmin) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	if f.armed.Load() {
		f.interrupt()
	}
	return nil, errors.New("no status")
}

func (f *fakeAdmin) GetMembership(context.Context, *connect.Request[pb.GetMembershipRequest]) (*connect.Response[pb.GetMembershipResponse], error) {
	if f.armOnRead {
		f.armed.Store(true)
	}
	return connect.NewResponse(&pb.GetMembershipResponse{ClusterVersion: 1}), nil
}

func (f *fakeAdmin) ChangeMembership(context.Context, *connect.Request[pb.ChangeMembershipRequest]) (*connect.Response[pb.ChangeMembershipResponse], error) {
	f.armed.Store(true)
	return connect.NewResponse(&pb.ChangeMembershipResponse{}), nil
}

func (f *fakeAdmin) Resume(context.Context, *connect.Request[pb.ResumeRequest]) (*connect.Response[pb.ResumeResponse], error) {
	switch calls := f.resumes.Add(1); {
	case f.lose == 0:
		f.armed.Store(true)
		return connect.NewResponse(&pb.ResumeResponse{}), nil
	case calls <= f.lose:
		return nil, errors.New("the answer is lost")
	}
	refusal := connect.NewError(connect.CodeInvalidArgument, errors.New("make a new plan"))
	detail, _ := connect.NewErrorDetail(&pb.Failure{Reason: pb.Reason_REASON_INVALID})
	refusal.AddDetail(detail)
	return nil, refusal
}

// serve returns the fake's address, and a context that the fake interrupts.
func (f *fakeAdmin) serve(t *testing.T) (target, context.Context) {
	ctx, interrupt := context.WithCancel(t.Context())
	f.interrupt = interrupt
	mux := http.NewServeMux()
	mux.Handle(rpc.NewAdminServiceHandler(f))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return target{access: access{Address: []string{server.Listener.Addr().String()}, Timeout: 2 * time.Minute}}, ctx
}

func wantUnknown(t *testing.T, err error) {
	t.Helper()
	if exit, ok := errors.AsType[exitError](err); !errors.Is(err, client.ErrUnknown) && (!ok || exit.code != exitUnknown) {
		t.Errorf("got %v, want exit status %d", err, exitUnknown)
	}
}

func TestAResumeThatHasBegunIsNeverCalledFailed(t *testing.T) {
	for lost := range int32(2) {
		cluster, ctx := (&fakeAdmin{lose: lost}).serve(t)
		wantUnknown(t, (&resumeVerb{Without: []int{2}, Confirm: "token", target: cluster}).Run(ctx))
	}
}

func TestAnAdditionWhoseWaitIsInterruptedIsNeverCalledFailed(t *testing.T) {
	cluster, ctx := new(fakeAdmin).serve(t)
	verb := memberAddVerb{Slot: 3, Wait: true, locationFlags: locationFlags{Peer: "a:1", Client: "a:2"}, changeFlags: changeFlags{target: cluster}}
	wantUnknown(t, verb.Run(ctx))
}

func TestFinalizeFailsIfItIsInterruptedOrNoReplicaReportsItsBuild(t *testing.T) {
	cluster, interrupted := (&fakeAdmin{armOnRead: true}).serve(t)
	for _, ctx := range []context.Context{interrupted, t.Context()} {
		for _, allowAbsent := range []bool{false, true} {
			if (&finalizeVerb{AllowAbsent: allowAbsent, changeFlags: changeFlags{target: cluster}}).Run(ctx) == nil {
				t.Error("the command succeeded, and finalised nothing")
			}
		}
	}
}

func TestAnInterruptedSurveyGivesNoVerdict(t *testing.T) {
	for name, run := range map[string]func(context.Context, target) error{
		"status": func(ctx context.Context, c target) error { return (&statusVerb{target: c}).Run(ctx) },
		"safe-to-stop": func(ctx context.Context, c target) error {
			return (&statusVerb{SafeToStop: new(int), target: c}).Run(ctx)
		},
		"member list": func(ctx context.Context, c target) error { return (&memberListVerb{target: c}).Run(ctx) },
	} {
		fake := new(fakeAdmin)
		fake.armed.Store(true)
		cluster, ctx := fake.serve(t)
		if err := run(ctx, cluster); !errors.Is(err, errInterrupted) {
			t.Errorf("%s: got %v, want %v", name, err, errInterrupted)
		}
	}
}

func TestAnInitThatGivesUpAtOnceNamesTheFrozenReplica(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0") // it never accepts
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	address := frozen.Addr().String()
	err = (&initVerb{target: target{access: access{Address: []string{address}, Timeout: 100 * time.Millisecond}}}).Run(t.Context())
	if err == nil || !strings.Contains(err.Error(), address) {
		t.Errorf("got %v, want an error that names %s", err, address)
	}
}

// A SIGSEGV stands in for a panic or a fatal error.
func TestNoSignalOrCrashIsReportedAsDeclined(t *testing.T) {
	// Under nohup, the command would inherit an ignored hangup. A signal that is caught is not inherited.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	for _, sig := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGHUP, syscall.SIGSEGV} {
		frozen, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer frozen.Close()
		command := exec.CommandContext(t.Context(), "ledgerlog", "transfer", "a", "b", "1", "--timeout", "2m", "--address", frozen.Addr().String())
		command.Dir = t.TempDir() // for a core dump
		must(t, command.Start())
		conn, err := frozen.Accept()
		must(t, err)
		defer conn.Close()
		must(t, command.Process.Signal(sig))
		_ = command.Wait()
		if got := command.ProcessState.ExitCode(); got == exitDeclined || got != 1 && sig != syscall.SIGSEGV {
			t.Errorf("after %q the exit code is %d", sig, got)
		}
	}
}
