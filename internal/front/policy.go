package front

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	pollPeriod = 100 * time.Millisecond
	// A poll that has taken overlapAfter no longer holds up the next. So the lease holds while polls take up to 2.5 s.
	overlapAfter = 500 * time.Millisecond
	// policyLifetime is a lease: the front serves for this long after it asked for the policy that it has.
	// So it takes no call of a certificate that was revoked longer ago. It is several times the length of an election.
	policyLifetime = delegation.Lease
	// complaintPeriod is the least time between two warnings about failed polls.
	complaintPeriod = 10 * time.Second
)

// A policy is what the latest poll has said, besides what the credentials enforce.
type policy struct {
	askedAt     time.Duration // when that poll began; zero before the first
	version     uint64        // of the settings
	log         vsr.LogID
	hasArchive  bool
	oldest      uint64
	predecessor *status.Predecessor
	forks       []status.Predecessor
}

// unready returns the refusal of every call while the policy is out of date, and otherwise nil.
func (f *Front) unready(now time.Duration) *pb.Failure {
	if now-f.policy.Load().askedAt < policyLifetime {
		return nil
	}
	why := errors.New("no replica has answered yet")
	if last := f.pollFailure.Load(); last != nil {
		why = *last
	}
	if isSalvaged(why) {
		return awaitsRestart(why)
	} else if errors.Is(why, client.ErrWrongLog) {
		return failure(pb.Reason_REASON_WRONG_LOG, "the cluster lacks what this front has seen of its log: tell an operator (%v)", why)
	}
	return failure(pb.Reason_REASON_NOT_READY, "this front cannot reach the cluster, and so cannot tell which certificates are revoked: use another (%v)", why)
}

func isSalvaged(err error) bool {
	_, salvaged := errors.AsType[*client.SalvagedError](err)
	return salvaged
}

// awaitsRestart is the refusal of a front whose log has been restored or salvaged. A reader would take WRONG_LOG for another
// cluster, and stop. So the reader is made to wait for a server of the new log, which can tell it how far to rewind.
func awaitsRestart(why error) *pb.Failure {
	return failure(pb.Reason_REASON_NOT_READY, "this front must be restarted, because the cluster has a new log: use another (%v)", why)
}

// A poll is one read of the policy.
type poll struct {
	askedAt time.Duration
	known   uint64 // the version that the front had then
	read    *streamcodec.Policy
	err     error
}

// follow keeps the policy fresh until ctx ends, and logs what an operator should know.
func (f *Front) follow(ctx context.Context, options client.Options) {
	var using string
	var complainedAt, nextPollAt time.Duration
	var serving bool
	var err error // of the poll that ended last
	ended := make(chan *poll, 2*policyLifetime/overlapAfter)
	latest := f.ask(ended)
	nextPollAt = latest.askedAt + overlapAfter
	for ticker := time.NewTicker(pollPeriod); ctx.Err() == nil; {
		select {
		case p := <-ended:
			if p == latest {
				nextPollAt = 0
			}
			err = f.enforce(p, options)
			if err == nil {
				f.pollFailure.Store(nil)
			} else {
				f.pollFailure.Store(new(err))
			}
		case <-ticker.C:
			if f.now() >= nextPollAt {
				latest = f.ask(ended)
				nextPollAt = latest.askedAt + overlapAfter
			}
			f.forgetOld()
		case <-ctx.Done():
		}
		now := f.now()
		if serving != (f.unready(now) == nil) { // clients that know only fronts go by the lists of those that serve
			serving = !serving
			f.credentials.SetServing(serving)
		}
		switch address := f.main.Client.Address(); {
		case err == nil && serving && (address != using || complainedAt != 0):
			using, complainedAt = address, 0
			f.logger.Info("relaying to a replica", "replica", address)
		case err != nil && ctx.Err() == nil && f.unready(now) != nil && now-complainedAt > complaintPeriod:
			complainedAt = now
			f.logger.Warn("refusing calls: cannot read the revocations", "error", err, "advice", adviceOn(err))
		}
	}
}

func (f *Front) forgetOld() {
	now := f.now()
	for _, class := range []*admission{&f.writes, &f.balances, &f.lookups} {
		class.forgetIdle(now)
	}
	f.merger.forgetOld(now)
}

func adviceOn(err error) string {
	if errors.Is(err, client.ErrWrongLog) {
		return "if the log was restored or salvaged on purpose, restart this front; otherwise the cluster may have been started from old disks"
	}
	return "check `ledgerlog status`, the way to the replicas' client ports, and that this front's certificate is valid"
}

// ask begins a poll, and sends it to a channel when it ends. If the channel is full, the poll is lost.
func (f *Front) ask(ended chan<- *poll) *poll {
	p := &poll{askedAt: f.now(), known: f.policy.Load().version}
	call := &streamcodec.RelayedCall{Caller: streamcodec.Caller{Role: string(pki.RoleFront), Name: f.name}, Verb: pb.Verb_VERB_PING}
	call.Payload = binary.AppendUvarint(nil, p.known)
	call.Checksum = ledger.ChecksumOf(call.Payload)
	f.main.Call(time.Now().Add(policyLifetime), call, func(a *streamcodec.RelayedAnswer, err error) {
		p.err = err
		if err == nil {
			f.observe(a)
			p.read, p.err = decodePolicy(a, call)
		}
		select {
		case ended <- p:
		default:
		}
	})
	return p
}

// overtaken reports whether a poll may have read older settings than another has brought meanwhile.
func (p *poll) overtaken(present *policy) bool {
	return p.askedAt < present.askedAt || p.known != present.version && p.read.Version != present.version
}

// enforce puts what a poll has read into force, and renews the lease.
func (f *Front) enforce(p *poll, options client.Options) error {
	old, read := f.policy.Load(), p.read
	if p.err != nil || p.overtaken(old) {
		return p.err
	}
	next := &policy{askedAt: p.askedAt, version: read.Version, log: old.log, hasArchive: read.HasArchive, oldest: read.Oldest, forks: read.Forks}
	if read.Predecessor != "" {
		next.predecessor = &status.Predecessor{LogID: read.Predecessor, Position: read.PredecessorPosition}
	}
	if read.Version != old.version {
		table, err := delegation.Decode(read.Delegations)
		if err != nil {
			return fmt.Errorf("upgrade this front: %w", err)
		}
		f.credentials.Delegate(table)
		f.credentials.Enforce(pki.DecodeRevocations(read.Revoked), read.Version)
		f.logger.Info("enforcing the log's settings", "settings_version", read.Version, "revoked_names", len(read.Revoked))
	}
	if old.askedAt == 0 {
		_, _ = hex.Decode(next.log[:], []byte(f.main.Client.LogID())) // the client wrote it
		if err := f.connectForPages(options); err != nil {
			return err
		}
	}
	f.policy.Store(next)
	return nil
}

func decodePolicy(a *streamcodec.RelayedAnswer, call *streamcodec.RelayedCall) (*streamcodec.Policy, error) {
	if refusal := failureIn(a, call); refusal != nil {
		return nil, errors.New(refusal.GetMessage())
	}
	read, err := streamcodec.DecodePolicy(a.Body)
	if err == nil && !a.Answers(call.Checksum) {
		return nil, errors.New(corruptAnswer.GetMessage())
	}
	return read, err
}
