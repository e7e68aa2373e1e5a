package api

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/h2"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/front/wirejson"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// An encoding is one of the protocols that the [shortcut] speaks.
type encoding interface {
	// timeout returns the caller's timeout in the form of a grpc-timeout, or "" if there is none.
	timeout(*h2.Stream) string
	decode(body []byte, request proto.Message) (ok bool)
	respond(*h2.Stream, proto.Message)
	fail(*h2.Stream, *pb.Failure)
}

// encodingOf returns nil if a request needs the RPC library.
func encodingOf(stream *h2.Stream) encoding {
	if stream.Header("grpc-encoding")+stream.Header("content-encoding")+stream.Header("connect-content-encoding") != "" {
		return nil
	}
	switch stream.Header("content-type") {
	case "application/grpc", "application/grpc+proto":
		return grpcEncoding{}
	case jsonType:
		// A gRPC library ends a call at its deadline. A plain HTTP client relies on the RPC library to do so here.
		if version := stream.Header("connect-protocol-version"); (version == "" || version == "1") && stream.Header("connect-timeout-ms") == "" {
			return jsonEncoding{}
		}
	}
	return nil
}

type grpcEncoding struct{}

var (
	grpcHeader  = []h2.Field{{Name: ":status", Value: "200"}, {Name: "content-type", Value: "application/grpc"}}
	grpcSuccess = []h2.Field{{Name: "grpc-status", Value: "0"}}
)

func (grpcEncoding) timeout(stream *h2.Stream) string { return stream.Header("grpc-timeout") }

func (grpcEncoding) decode(body []byte, request proto.Message) bool {
	message, framed := streamcodec.SoleMessage(body)
	return framed && decodeTwice(unmarshalProto, message, ledger.ChecksumOf(message), request) == nil
}

func (grpcEncoding) respond(stream *h2.Stream, response proto.Message) {
	const receiptBytes = 48 // enough for the commonest response
	stream.Respond(grpcHeader, streamcodec.AppendFrame(make([]byte, 0, receiptBytes), response), grpcSuccess)
}

// fail sends what the RPC library would for [rpcError], in gRPC's "trailers only" form.
func (grpcEncoding) fail(stream *h2.Stream, f *pb.Failure) {
	last := lastGRPCFailure.Load()
	if last == nil || last.failure != f {
		last = &encodedFailure{f, grpcTrailersFor(f)}
		lastGRPCFailure.Store(last)
	}
	stream.Respond(last.fields, nil, nil)
}

// lastGRPCFailure makes a refusal cheaper than an answer, since an overloaded front gives most calls the very same failure.
var lastGRPCFailure atomic.Pointer[encodedFailure]

type encodedFailure struct {
	failure *pb.Failure
	fields  []h2.Field
}

func grpcTrailersFor(f *pb.Failure) []h2.Field {
	code := codeOf(f)
	detail, _ := anypb.New(f) // encoding fails only for invalid UTF-8, which failf has replaced
	details, _ := proto.Marshal(&status.Status{Code: int32(code), Message: f.GetMessage(), Details: []*anypb.Any{detail}})
	return []h2.Field{
		grpcHeader[0], grpcHeader[1],
		{Name: "grpc-status", Value: strconv.Itoa(int(code))},
		{Name: "grpc-message", Value: url.PathEscape(f.GetMessage())},
		{Name: "grpc-status-details-bin", Value: base64.RawStdEncoding.EncodeToString(details)},
	}
}

const jsonType = "application/json"

type jsonEncoding struct{}

func (jsonEncoding) timeout(*h2.Stream) string { return "" }

func (jsonEncoding) decode(body []byte, request proto.Message) bool {
	return decodeTwice(unmarshalJSON, body, ledger.ChecksumOf(body), request) == nil
}

func (e jsonEncoding) respond(stream *h2.Stream, response proto.Message) {
	text, err := wirejson.Marshal(response)
	if err != nil {
		e.fail(stream, writeFailure(err))
		return
	}
	respondWithJSON(stream, http.StatusOK, text)
}

var (
	jsonErrors  = connect.NewErrorWriter()
	jsonRequest = &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {jsonType}}}
)

func (jsonEncoding) fail(stream *h2.Stream, f *pb.Failure) {
	var response recordedResponse
	_ = jsonErrors.Write(&response, jsonRequest, rpcError(f)) // a write to memory cannot fail
	respondWithJSON(stream, response.status, response.Bytes())
}

func respondWithJSON(stream *h2.Stream, status int, text []byte) {
	stream.Respond([]h2.Field{{Name: ":status", Value: strconv.Itoa(status)}, {Name: "content-type", Value: jsonType}}, text, nil)
}

// A recordedResponse is an [http.ResponseWriter] that keeps the status and the body.
type recordedResponse struct {
	bytes.Buffer
	status int
}

func (*recordedResponse) Header() http.Header      { return http.Header{} }
func (r *recordedResponse) WriteHeader(status int) { r.status = status }
