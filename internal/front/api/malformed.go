package api

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"

	"connectrpc.com/connect"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// The RPC library answers a unary call by itself if it cannot decode the request, and it has no hook
// by which to add a Failure to that answer. But an error without a Failure means that a write may have
// committed, and must be sent again. So the library's answer is withheld, and replaced by a refusal.

// runRPC runs the RPC library's handler. It returns a failure in place of the library's response
// if the request was too malformed to reach its method.
func runRPC(c *caller, r *http.Request, handler http.Handler) *pb.Failure {
	w := &withheldStatus{bufferedResponse: c.response, caller: c}
	handler.ServeHTTP(w, r)
	if c.reachedMethod {
		return nil
	}
	message := libraryError(w.Header(), w.unsent)
	if message == "" { // an error of plain HTTP, such as an unknown path
		c.response.WriteHeader(cmp.Or(w.status, http.StatusOK))
		return nil
	}
	clear(w.Header())
	w.unsent = w.unsent[:0]
	return failf(pb.Reason_REASON_INVALID, "%.200s", message)
}

// withheldStatus keeps back the status of a response whose call has not reached its method.
type withheldStatus struct {
	*bufferedResponse
	caller *caller
	status int
}

func (w *withheldStatus) WriteHeader(status int) {
	if w.caller.reachedMethod {
		w.bufferedResponse.WriteHeader(status)
	} else {
		w.status = status
	}
}

// libraryError returns the message of the error in a unary response of gRPC, gRPC-Web or Connect, or
// "" if there is none.
func libraryError(header http.Header, body []byte) string {
	if escaped := cmp.Or(header.Get(http.TrailerPrefix+"Grpc-Message"), header.Get("Grpc-Message")); escaped != "" {
		message, _ := url.PathUnescape(escaped) // the library escaped it
		return message
	}
	var connectError struct{ Message string }
	_ = json.Unmarshal(body, &connectError) // any other body leaves the message empty
	return connectError.Message
}

// refuseCompression returns the error for a compressed request, with the code that gRPC and Connect prescribe.
func refuseCompression(header http.Header) error {
	encoding := cmp.Or(header.Get("Grpc-Encoding"), header.Get("Connect-Content-Encoding"), header.Get("Content-Encoding"), "identity")
	if encoding == "identity" {
		return nil
	}
	return errorWithCode(connect.CodeUnimplemented, failf(pb.Reason_REASON_INVALID, "the request is compressed with %.32q: send it uncompressed", encoding))
}
