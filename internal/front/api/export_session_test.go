package api

import (
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A SteppedSession is a session whose memory a test can change between its steps.
type SteppedSession struct {
	// Held is the session's own copy of the latest request.
	Held *pb.StreamRequest

	session  *session
	writers  chan func()
	response *pb.StreamResponse
}

func (s *Server) NewSteppedSession() *SteppedSession {
	stepped := &SteppedSession{writers: make(chan func(), 1)}
	stepped.session = s.newSession(stepped, pki.RoleWrite, nil, s.quota.open("", io.NopCloser(nil)))
	s.unregister(stepped.session) // so it gets no announcements
	return stepped
}

// Start makes the session read a request.
func (s *SteppedSession) Start(request *pb.StreamRequest) {
	s.Held = request
	s.session.serveNext()
}

// StartPage starts a read of the log, in which fill may change the position that was asked for, and returns the payload.
func (s *SteppedSession) StartPage(fill func(from *uint64) []byte) {
	request := &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_READ_LOG, Payload: []byte{1}}
	s.session.acceptFields(request)
	sendPage(s.session, reply{request: request}, s.session.unpackPageQuery, func(r *reply, query *pageQuery) int {
		r.packed = fill((*uint64)(&query.from))
		return 0
	})
}

// Finish waits for the reply, calls queued, and returns the response.
func (s *SteppedSession) Finish(queued func()) *pb.StreamResponse {
	write := <-s.writers
	queued()
	write()
	return s.response
}

func (s *SteppedSession) receive(request *pb.StreamRequest) (*pb.Failure, bool) {
	proto.Merge(request, s.Held)
	s.Held = request
	return nil, true
}

func (s *SteppedSession) send(response *pb.StreamResponse, _ bool) error {
	s.response = proto.CloneOf(response)
	return nil
}

func (s *SteppedSession) startWriter(job func()) { s.writers <- job }
func (*SteppedSession) abort()                   {}
func (*SteppedSession) willWait()                {}
