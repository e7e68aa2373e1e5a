package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	rpc "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file lets the generated stubs call a replica through net/http: in JSON as curl would, in gRPC-Web, and in gRPC.

// The content types of the three protocols.
const (
	typeJSON = "application/connect+json" // of a stream; a single call has application/json
	typeWeb  = "application/grpc-web+proto"
	typeGRPC = "application/grpc+proto"
)

// An httpConn is a connection for the generated stubs. Its streams carry only one request.
type httpConn struct {
	url, contentType string
	transport        *http.Transport
	deadline         time.Duration // if it is not zero, the replica is told of it
}

func (c httpConn) client(deadline time.Duration) pb.LedgerServiceClient {
	c.deadline = deadline
	return pb.NewLedgerServiceClient(c)
}

func (c httpConn) marshal(message any) ([]byte, error) {
	if c.contentType == typeJSON {
		return protojson.Marshal(message.(proto.Message))
	}
	return proto.Marshal(message.(proto.Message))
}

func (c httpConn) unmarshal(body []byte, message any) error {
	if c.contentType == typeJSON {
		return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, message.(proto.Message))
	}
	return proto.Unmarshal(body, message.(proto.Message))
}

func (c httpConn) Invoke(ctx context.Context, method string, args, reply any, _ ...grpc.CallOption) error {
	if c.contentType == typeJSON {
		body, err := c.marshal(args)
		if err == nil {
			body, err = c.post(ctx, method, body)
		}
		if err != nil {
			return err
		}
		return c.unmarshal(body, reply)
	}
	s := &httpStream{conn: c, ctx: ctx, method: method}
	if err := s.SendMsg(args); err != nil {
		return err
	}
	if err := s.RecvMsg(reply); err != nil {
		return err
	}
	if err := s.RecvMsg(reply); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errMalformed)
	}
	return nil
}

func (c httpConn) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &httpStream{conn: c, ctx: ctx, method: method}, nil
}

func (c httpConn) roundTrip(ctx context.Context, method, contentType string, body []byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", contentType)
	if contentType == typeGRPC {
		req.Header.Set("Te", "trailers")
	}
	if millis := max(c.deadline.Milliseconds(), 1); c.deadline > 0 && c.contentType == typeJSON {
		req.Header.Set("Connect-Timeout-Ms", fmt.Sprint(millis))
	} else if c.deadline > 0 {
		req.Header.Set("Grpc-Timeout", fmt.Sprint(millis, "m"))
	}
	return c.transport.RoundTrip(req)
}

// post makes a single call in JSON.
func (c httpConn) post(ctx context.Context, method string, body []byte) ([]byte, error) {
	resp, err := c.roundTrip(ctx, method, "application/json", body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil || resp.StatusCode == http.StatusOK {
		return body, err
	}
	return nil, jsonError(body)
}

// jsonError returns the error that gRPC would give in place of one in JSON.
func jsonError(body []byte) error {
	var problem struct{ Details []struct{ Value string } }
	if json.Unmarshal(body, &problem) == nil && len(problem.Details) > 0 {
		if failure := new(pb.Failure); fromBase64(problem.Details[0].Value, failure) {
			return failed(failure)
		}
	}
	return errors.New(string(body))
}

func fromBase64(text string, into proto.Message) bool {
	raw, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
	return err == nil && proto.Unmarshal(raw, into) == nil
}

// An httpStream is one request, and the frames of its response.
type httpStream struct {
	grpc.ClientStream
	conn   httpConn
	ctx    context.Context
	method string
	resp   *http.Response
}

func (s *httpStream) CloseSend() error { return nil }

func (s *httpStream) SendMsg(message any) error {
	body, err := s.conn.marshal(message)
	if err == nil {
		s.resp, err = s.conn.roundTrip(s.ctx, s.method, s.conn.contentType, framed(body)) //nolint:bodyclose // RecvMsg closes it, or else the end of the context
	}
	return err
}

// RecvMsg returns io.EOF at the end of a response that says that the call succeeded.
func (s *httpStream) RecvMsg(message any) error {
	flags, body, err := readFrame(s.resp.Body)
	if err == nil && flags == 0 {
		return s.conn.unmarshal(body, message)
	}
	s.resp.Body.Close()
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if s.conn.contentType == typeJSON {
		var end struct{ Error json.RawMessage }
		if json.Unmarshal(body, &end) == nil && end.Error == nil {
			return io.EOF
		}
		return jsonError(end.Error)
	}
	trailers := s.resp.Header // a response with no message may have its status here
	for key, values := range s.resp.Trailer {
		trailers[key] = append(trailers[key], values...)
	}
	for line := range strings.Lines(string(body)) { // gRPC-Web has its trailers in the last frame
		key, value, _ := strings.Cut(line, ":")
		trailers.Set(key, strings.TrimSpace(value))
	}
	return grpcError(trailers)
}

func grpcError(trailers http.Header) error {
	if trailers.Get("Grpc-Status") == "0" {
		return io.EOF
	}
	if details := new(rpc.Status); fromBase64(trailers.Get("Grpc-Status-Details-Bin"), details) && details.Code != 0 {
		return status.ErrorProto(details)
	}
	return fmt.Errorf("status %q: %s", trailers.Get("Grpc-Status"), trailers.Get("Grpc-Message"))
}

// framed puts a zero byte and the length before a message.
func framed(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func readFrame(from io.Reader) (flags byte, body []byte, err error) {
	const longest = 64 << 20
	var head [5]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(head[1:])
	if length > longest { // such as the text of an error of HTTP
		return 0, nil, fmt.Errorf("%q begins no frame", head)
	}
	body = make([]byte, length)
	_, err = io.ReadFull(from, body)
	return head[0], body, err
}
