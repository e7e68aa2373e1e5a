package api_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// flipID flips one bit, which turns the id "rent" into "sent".
func flipID(b []byte) {
	if at := bytes.Index(b, []byte("rent")); at >= 0 {
		b[at] ^= 1
	}
}

// A failingBody flips the id in its reader's buffer: as it is read, or else while the reader awaits the end.
type failingBody struct {
	io.Reader
	atOnce bool
	read   []byte
}

func (f *failingBody) Read(b []byte) (int, error) {
	flipID(f.read)
	n, err := f.Reader.Read(b)
	f.read = b[:n]
	if f.atOnce {
		flipID(f.read)
	}
	return n, err
}

// openFlipping returns a server that flips the id of every call to a method, at some moment.
func openFlipping(t *testing.T, method, moment string) *harness {
	arriving := func(r *http.Request) {
		if atOnce := moment == "before it is read"; atOnce || moment == "while the body arrives" {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(&failingBody{Reader: bytes.NewReader(body), atOnce: atOnce})
		}
	}
	decodings := 0
	decoded := func(text []byte, message proto.Message) {
		decodings++
		switch {
		case moment == "in the text":
			flipID(text)
		case moment == "in the first message" && decodings == 1, moment == "in the second message" && decodings == 2:
			b, _ := proto.Marshal(message)
			flipID(b)
			_ = proto.Unmarshal(b, message)
		}
	}
	return open(t, api.Options{Plaintext: true}, func(s *api.Server) { s.CorruptJSON(service+method, arriving, decoded) })
}

const payRent = `{"id": "rent", "debit": "a", "credit": "b", "amount": 1}`

func TestACallIsRefusedIfItsIDFlipsAsItIsDecoded(t *testing.T) {
	for method, request := range map[string]string{
		"Transfer":        payRent,
		"Submit":          `{"operations": [{"transfer": ` + payRent + `}]}`,
		"OpenAccount":     `{"id": "rent", "currency": "EUR"}`,
		"GetBalance":      `{"id": "rent"}`,
		"Lookup":          `{"id": "rent"}`,
		"GetHold":         `{"hold": {"id": "rent"}}`,
		"BatchGetBalance": `{"ids": ["a", "rent"]}`,
		"BatchLookup":     `{"ids": ["a", "rent"]}`,
	} {
		for _, moment := range []string{"while the body arrives", "in the text", "in the first message", "in the second message"} {
			t.Run(method+" "+moment, func(t *testing.T) {
				status, answer := openFlipping(t, method, moment).post(service+method, request)
				if status != http.StatusServiceUnavailable || !strings.Contains(answer, "corrupted") {
					t.Errorf("got %d %s", status, answer)
				}
			})
		}
	}
}

// This is the limit of the checks above, for a call without a CRC: the replica reads just what a client sends that means the other id.
func TestAnIDThatFlipsBeforeItsFirstChecksumIsAnotherPayment(t *testing.T) {
	d := openFlipping(t, "Transfer", "before it is read")
	d.post(service+"Transfer", payRent)
	if status, answer := d.post(service+"Transfer", strings.Replace(payRent, "rent", "sent", 1)); !strings.Contains(answer, `"duplicate":true`) {
		t.Errorf("got %d %s", status, answer)
	}
}

// flipAtDecoding returns a server that changes a method's request after one of its decodings, counted from 1.
func flipAtDecoding(t *testing.T, method string, decoding int, flip func(proto.Message)) *harness {
	return open(t, api.Options{Plaintext: true}, func(s *api.Server) {
		s.CorruptJSON(service+method, func(*http.Request) {}, func(_ []byte, message proto.Message) {
			decoding--
			if decoding == 0 {
				flip(message)
			}
		})
	})
}

func TestACallIsRefusedIfItsAfterFlipsAsItIsDecoded(t *testing.T) {
	for decoding := 1; decoding <= 2; decoding++ {
		d := flipAtDecoding(t, "Submit", decoding, func(m proto.Message) { *m.(*pb.SubmitRequest).After ^= 8 })
		status, answer := d.post(service+"Submit", `{"after": 8, "operations": [{"transfer": `+payRent+`}]}`)
		if status != http.StatusServiceUnavailable || !strings.Contains(answer, "corrupted") {
			t.Errorf("after a flip in decoding %d, got %d %s", decoding, status, answer)
		}
	}
}
