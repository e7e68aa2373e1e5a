package api_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// oversizedBytes is over every limit, and more than the sockets' buffers hold.
const oversizedBytes = 32 << 20

// Like Python's http.client, the client here sends its whole request before it reads.
func TestAnOversizedJSONBodyIsAnsweredAsInvalid(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	conn, err := net.Dial("tcp", d.address)
	d.must(err)
	defer conn.Close()
	request, err := http.NewRequest(http.MethodPost, "http://"+d.address+service+"Submit", bytes.NewReader(bytes.Repeat([]byte(" "), oversizedBytes)))
	d.must(err)
	request.Header.Set("Content-Type", "application/json")
	d.must(request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	d.must(err)
	defer response.Body.Close()
	if answer, err := io.ReadAll(response.Body); !bytes.Contains(answer, []byte("invalid_argument")) {
		t.Errorf("got %s, %v", answer, err)
	}
}

func TestAnOversizedStreamFrameIsAnsweredAsInvalid(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	answer := d.ask(d.bare(), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: make([]byte, oversizedBytes)})
	if answer.GetFailure().GetReason() != pb.Reason_REASON_INVALID {
		t.Errorf("got %v", answer)
	}
}

// curl drops the answer if the stream is reset while it is still sending.
func TestAnOversizedBodyIsReadToItsEndOverHTTP2(t *testing.T) {
	d := open(t, api.Options{})
	body, sender := io.Pipe()
	sent := make(chan error, 1)
	go func() {
		_, err := sender.Write(bytes.Repeat([]byte(" "), oversizedBytes))
		sent <- errors.Join(err, sender.Close())
	}()
	response, err := d.h2(d.credentials("write")).Post("https://"+d.address+service+"Submit", "application/json", body)
	d.must(err)
	defer response.Body.Close()
	if answer, err := io.ReadAll(response.Body); !bytes.Contains(answer, []byte("invalid_argument")) {
		t.Errorf("got %s, %v", answer, err)
	}
	d.must(<-sent)
}
