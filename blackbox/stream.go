package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file is a client of the batch stream, written from the comments in stream.proto alone.

// A wire carries the stream's messages, by gRPC or on an upgraded connection.
type wire interface {
	Send(*pb.StreamRequest) error
	Recv() (*pb.StreamResponse, error)
}

// A stream is shared by all the clients of one endpoint. It is opened again when it has broken.
type stream struct {
	open func(context.Context) (wire, error)

	mu      sync.Mutex
	ctx     context.Context // ends when the present wire breaks
	out     chan *pb.StreamRequest
	tag     uint64
	waiting map[uint64]chan *pb.StreamResponse
}

func (s *stream) connect() {
	ctx, cancel := context.WithCancel(context.Background())
	out := make(chan *pb.StreamRequest)
	s.ctx, s.out, s.waiting = ctx, out, map[uint64]chan *pb.StreamResponse{}
	go func() {
		defer cancel()
		w, err := s.open(ctx)
		if err != nil {
			return
		}
		go func() {
			defer cancel()
			for resp, err := w.Recv(); err == nil; resp, err = w.Recv() {
				s.mu.Lock()
				if reply := s.waiting[resp.Tag]; reply != nil {
					delete(s.waiting, resp.Tag)
					reply <- resp
				}
				s.mu.Unlock()
			}
		}()
		for err == nil {
			select {
			case req := <-out:
				err = w.Send(req)
			case <-ctx.Done():
				return
			}
		}
	}()
}

func (s *stream) exchange(ctx context.Context, req *pb.StreamRequest) (*pb.StreamResponse, error) {
	reply := make(chan *pb.StreamResponse, 1)
	s.mu.Lock()
	if s.ctx == nil || s.ctx.Err() != nil {
		s.connect()
	}
	s.tag++
	req.Tag, s.waiting[s.tag] = s.tag, reply
	out, alive := s.out, s.ctx
	s.mu.Unlock()
	for {
		select {
		case out <- req:
			out = nil
		case resp := <-reply:
			return resp, nil
		case <-alive.Done():
			return nil, io.ErrUnexpectedEOF
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *stream) send(ctx context.Context, r *request) error {
	if r.calls[0].Kind == page {
		return s.readPage(ctx, r)
	}
	req := &pb.StreamRequest{Verb: pb.Verb_VERB_SUBMIT, TimeoutMicros: uint64(r.deadline.Microseconds()), AcceptsExpired: r.acceptsExpired, After: r.after}
	req.Understands = r.understands()
	if r.foreign {
		req.LogId = packID(nil, randomID())
	}
	if verb, reads := map[string]pb.Verb{balance: pb.Verb_VERB_BALANCES, lookup: pb.Verb_VERB_LOOKUPS, getHold: pb.Verb_VERB_HOLDS}[r.calls[0].Kind]; reads {
		req.Verb = verb
		for _, c := range r.calls {
			req.Payload = packID(req.Payload, c.Op.ID)
		}
	} else {
		for _, op := range r.operations() {
			req.Payload = packOp(req.Payload, op)
		}
	}
	resp, err := s.exchange(ctx, req)
	if resp.GetArchived() {
		verb := map[pb.Verb]pb.Verb{pb.Verb_VERB_LOOKUPS: pb.Verb_VERB_ARCHIVE_LOOKUPS, pb.Verb_VERB_HOLDS: pb.Verb_VERB_ARCHIVE_HOLD}[req.Verb]
		resp, err = s.exchange(ctx, &pb.StreamRequest{Verb: verb, Payload: req.Payload, Understands: req.Understands})
	}
	if err != nil {
		return err
	}
	if resp.Failure != nil {
		return failed(resp.Failure)
	}
	u := unpacker{rest: resp.Payload}
	if req.Verb == pb.Verb_VERB_SUBMIT {
		var receipts []receipt
		for len(u.rest) > 0 {
			receipts = append(receipts, u.receipt(u.take(1)[0]))
		}
		err = r.settle(receipts)
	} else {
		for i := range r.calls {
			r.calls[i].Position = resp.Position
			u.read(&r.calls[i])
		}
	}
	if u.bad || len(u.rest) > 0 {
		return errMalformed
	}
	return err
}

func packID(to []byte, id string) []byte {
	var packed [16]byte
	if len(id) > len(packed) {
		_, _ = hex.Decode(packed[:], []byte(strings.ReplaceAll(id, "-", ""))) // newID made it
	} else {
		copy(packed[:], id)
	}
	return append(to, packed[:]...)
}

func packOp(to []byte, op Op) []byte {
	if op.Body != "" {
		return packBody(to, op.message())
	}
	if op.opens() {
		return binary.AppendUvarint(append(packID(append(to, 1), op.ID), op.Currency...), uint64(op.Amount+1))
	}
	to = packID(packID(packID(append(to, 2), op.ID), op.Debit), op.Credit)
	return append(binary.AppendUvarint(binary.AppendUvarint(to, uint64(op.Amount)), uint64(len(op.Memo))), op.Memo...)
}

// An unpacker reads a packed list. After an error it sets bad, and gives zeros.
type unpacker struct {
	rest   []byte
	last   Entry  // positions and times are differences from the receipt before
	writer string // of the record before
	bad    bool
}

func (u *unpacker) take(n int) []byte {
	if n < 0 || n > len(u.rest) {
		u.rest, u.bad = nil, true
		return make([]byte, 16)
	}
	taken := u.rest[:n]
	u.rest = u.rest[n:]
	return taken
}

func (u *unpacker) unsigned() uint64 {
	value, n := binary.Uvarint(u.rest)
	if n == 0 {
		n = -1
	}
	u.take(n)
	return value
}

func (u *unpacker) signed() int64 {
	zigzag := u.unsigned()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// id tells names from UUIDs by byte 8, whose top bit is set in every UUID that newID makes.
func (u *unpacker) id() string {
	b := u.take(16)
	if b[8] >= 0x80 {
		return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
	}
	return strings.TrimRight(string(b), "\x00")
}

func (u *unpacker) receipt(first byte) receipt {
	u.last.Outcome = pb.Outcome(first &^ 0xc0)
	u.last.Position += uint64(u.signed())
	u.last.Time += u.signed()
	r := receipt{u.last, first >= 0x80}
	if first&0x40 != 0 {
		r.Declined = u.id()
	}
	return r
}

// read takes the answer to one read.
func (u *unpacker) read(c *Call) {
	if c.Kind == balance {
		c.show(u.account())
		return
	}
	if e := u.record(); e != nil {
		c.Found, c.Entry = true, *e
	}
	if c.Kind == getHold {
		c.Ending = u.record()
	}
}

// account returns nil for one that is absent.
func (u *unpacker) account() *pb.Account {
	form := u.take(1)[0]
	if form == 0 {
		return nil
	}
	a := &pb.Account{Id: u.id(), Currency: string(u.take(3)), Overdraft: u.signed(), Balance: u.signed()}
	if form >= 2 {
		a.Held, a.Version = u.signed(), u.unsigned()
		flags := u.take(1)[0]
		a.DebitsBlocked, a.CreditsBlocked, a.Closed = flags&1 != 0, flags&2 != 0, flags&4 != 0
	}
	if form == 3 {
		a.Party = new(uint32(u.unsigned()))
	}
	return a
}

// record returns nil for one that is absent.
func (u *unpacker) record() *Entry {
	first := u.take(1)[0]
	if first == 0 {
		return nil
	}
	e := u.receipt(first).Entry
	if first&0x80 != 0 {
		length := u.take(1)[0]
		u.writer = string(u.take(int(length &^ 0x80)))
		if length&0x80 != 0 {
			u.text() // the front's name
		}
	}
	e.Writer = u.writer
	details, swept := u.additions()
	e.Party = u.party()
	switch kind := u.take(1)[0]; kind {
	case 0: // the record has expired
		e.Op = Op{ID: u.id()}
	case 1:
		e.Op = Op{ID: u.id(), Currency: string(u.take(3)), Amount: int64(u.unsigned()) - 1}
	case 2:
		e.Op = Op{ID: u.id(), Debit: u.id(), Credit: u.id(), Amount: int64(u.unsigned()), Memo: u.text()}
	default:
		e.Op, details.HoldLegs = u.body(kind)
		if e.Outcome == pb.Outcome_OUTCOME_APPLIED && !u.bad {
			details.Moved = movedBy(e.Op.message(), details.Remainder, swept)
		}
		e.Details = detailsText(details)
	}
	return &e
}

// An upgraded is the stream without HTTP/2.
type upgraded struct {
	net.Conn
	in *bufio.Reader
}

func upgrade(ctx context.Context, address string, config *tls.Config) (wire, error) {
	plain := &net.Dialer{Timeout: time.Second}
	connect := plain.DialContext
	if config != nil {
		connect = (&tls.Dialer{NetDialer: plain, Config: config}).DialContext
	}
	conn, err := connect(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	u := upgraded{conn, bufio.NewReader(conn)}
	fmt.Fprintf(conn, "GET /stream HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: ledgerlog/1\r\n\r\n", address)
	resp, err := http.ReadResponse(u.in, nil) //nolint:bodyclose // the body is the connection, which ctx closes
	if err == nil && resp.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("no upgrade: %s", resp.Status)
	}
	return u, err
}

func (u upgraded) Send(req *pb.StreamRequest) error {
	body, err := proto.Marshal(req)
	if err == nil {
		_, err = u.Write(framed(body))
	}
	return err
}

func (u upgraded) Recv() (*pb.StreamResponse, error) {
	_, body, err := readFrame(u.in)
	if err != nil {
		return nil, err
	}
	resp := new(pb.StreamResponse)
	return resp, proto.Unmarshal(body, resp)
}
