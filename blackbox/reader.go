package main

import (
	"context"
	"fmt"
	"hash/maphash"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// A reader follows the log, and resumes at the endpoint that from gives every few seconds.
type reader struct {
	Log
	from         func() int
	polls        bool // it uses ReadLog in place of Tail
	next, digest uint64
	logID        string
	span         *span // since the latest cut, if this reader serves the auditor
}

// recordTime is what a final read may take for each record.
// Seven readers on busy processors each took about a third of this.
const recordTime = time.Millisecond

// readOn reads up to last within a limit. A log has any length, so the limit grows with the records to read.
func (l *load) readOn(r *reader, last uint64, limit time.Duration) error {
	if r.next <= last {
		limit = max(limit, time.Duration(last-r.next)*recordTime)
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return l.read(ctx, r, last)
}

// read goes on up to last. A replica's final log, and the slower reader of pages, begin again where a replica says that its history does.
func (l *load) read(ctx context.Context, r *reader, last uint64) (err error) {
	length := 3 * time.Second
	if l.Retention > 0 {
		length = min(length, l.Retention/10) // so that history does not expire while the reader waits at frozen replicas
	}
	for ; r.next <= last && ctx.Err() == nil; time.Sleep(pause) {
		turn, cancel := context.WithTimeout(ctx, length)
		via, at := pick(viaGRPC, viaWeb, viaJSON), r.from()
		if r.Final {
			via = viaGRPC
		}
		if client, name := l.endpoints[at].stock(via, 0), fmt.Sprint(via, at); r.polls {
			err = l.poll(turn, r, client, name, last)
		} else {
			err = l.tail(turn, r, client, name, last)
		}
		cancel()
		if (r.Final || r.polls) && failureOf(err).GetReason() == pb.Reason_REASON_EXPIRED {
			r.Oldest, r.Began, r.Entries, r.Digests = failureOf(err).Oldest, l.now(), nil, nil
			r.next = r.Oldest
		}
	}
	return err
}

func (l *load) tail(ctx context.Context, r *reader, client pb.LedgerServiceClient, via string, last uint64) error {
	start := l.now()
	stream, err := client.Tail(ctx, &pb.TailRequest{From: r.next, LogId: r.logID, Understands: understood})
	for err == nil && r.next <= last {
		var resp *pb.TailResponse
		if resp, err = stream.Recv(); len(resp.GetRecords()) > 0 {
			end := l.now()
			l.take(r, resp.LogId, resp.Records, last)
			if !r.Final {
				add(l.Record, &l.Calls, Call{Kind: tailed, Via: via, Start: start, End: end, Answer: answered, Position: r.next - 1})
			}
		}
	}
	l.noteExpiry(r, via, start, err)
	return err
}

// poll reads pages until it has one that is not full.
func (l *load) poll(ctx context.Context, r *reader, client pb.LedgerServiceClient, via string, last uint64) error {
	const fullPageBytes, recordBytes = 60 << 10, 64 // a page is full at about 64 KiB, and no transfer takes more than this beside its memo, writer and front
	const legBytes = 16                             // that a leg may take beyond its size in protobuf, where names are short
	for full := true; full && r.next <= last; {
		c := Call{Kind: page, Via: via, Start: l.now(), From: r.next, Answer: answered}
		resp, err := client.ReadLog(ctx, &pb.ReadLogRequest{From: r.next, LogId: r.logID, Understands: understood})
		if err != nil {
			l.noteExpiry(r, via, c.Start, err)
			return err
		}
		c.End = l.now()
		bytes := 0
		for _, record := range resp.Records {
			names := len(record.Writer) + len(record.GetFront())
			bytes, c.Position = bytes+recordBytes+names+len(record.Operation.GetTransfer().GetMemo()), record.Position
			if *withFronts && record.Writer != "" {
				add(l.Record, &l.Entrances, Entrance{entryOf(record).Op.ID, record.GetFront()})
			}
			if record.Operation.GetTransfer() == nil && record.Operation.GetOpenAccount() == nil {
				bytes += proto.Size(record) - names + legBytes*(len(transactionIn(record.Operation).GetLegs())+len(record.HoldLegs)+2*len(record.Remainder.GetLegs()))
			}
		}
		full = bytes >= fullPageBytes
		c.HadRoom = !full
		l.take(r, resp.LogId, resp.Records, last)
		add(l.Record, &l.Calls, c)
	}
	return nil
}

// noteExpiry records a replica's claim that the reader's position has expired.
func (l *load) noteExpiry(r *reader, via string, start time.Duration, err error) {
	if oldest := failureOf(err).GetOldest(); oldest > 0 {
		add(l.Record, &l.Calls, Call{Kind: tailed, Via: via, Start: start, End: l.now(), Answer: refused, From: r.next, Oldest: oldest})
	}
}

func (l *load) owns(id string) bool {
	_, ok := l.ownIDs.Load(id)
	return ok
}

// take adds records to a reader's log, up to last.
func (l *load) take(r *reader, logID string, records []*pb.Record, last uint64) {
	for _, record := range records {
		r.logID = logID
		if r.next > last {
			return
		}
		if record.Position != r.next {
			r.Faults = append(r.Faults, fmt.Sprintf("position %d came in place of %d", record.Position, r.next))
		}
		entry := entryOf(record)
		r.next, r.digest = entry.Position+1, r.digest*31+maphash.Comparable(l.seed, entry)
		if r.span != nil {
			l.addToSpan(r.span, entry)
		}
		if strings.HasPrefix(entry.Op.account(), l.run) || l.owns(entry.Op.subject()) {
			r.Entries, r.Digests, r.digest = append(r.Entries, entry), append(r.Digests, r.digest), 0
		} else if entry.Op.Debit != padding && !l.Shared {
			r.Faults = append(r.Faults, fmt.Sprintf("it has %+v, which no client sent", entry))
		}
	}
}
