package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestAnswersHaveTheCodesThatTheProtocolsPrescribe(t *testing.T) {
	d := open(t, api.Options{})
	transport := &http.Transport{TLSClientConfig: d.credentials("write")}
	defer transport.CloseIdleConnections()
	for _, c := range []struct {
		path, body, header, value string
		status                    int
		answer                    string
	}{
		{service + "ReadLog", `{"from": 3}`, "Connect-Timeout-Ms", "200", http.StatusGatewayTimeout, "deadline_exceeded"},
		{service + "Refund", `{}`, "A", "b", http.StatusNotFound, ""},
		{"/ledgerlog.v1.AdminService/Init", `{}`, "A", "b", http.StatusForbidden, "permission_denied"},
		{service + "ReadLog", `{}`, "Content-Encoding", "gzip", http.StatusNotImplemented, "send it uncompressed"},
		{service + "GetBalance", "\ufeff" + `{"id": "alice"}`, "A", "b", http.StatusOK, "position"},
	} {
		d.replica.Set(apitest.Healthy)
		if c.status == http.StatusGatewayTimeout {
			d.replica.Set(apitest.HungReads)
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+d.address+c.path, strings.NewReader(c.body))
		request.Header = http.Header{"Content-Type": {"application/json"}, c.header: {c.value}}
		response, err := transport.RoundTrip(request)
		d.must(err)
		answer, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != c.status || !strings.Contains(string(answer), c.answer) {
			t.Errorf("%s with %s: got %d %s", c.path, c.header, response.StatusCode, answer)
		}
	}
}

func TestAQuietTailKeepsItsConnectionAlive(t *testing.T) {
	d := open(t, api.Options{})
	c := d.rawHTTP2(d.credentials("read"))
	defer c.close()
	d.must(c.WriteData(c.post(service+"Tail", "application/grpc"), true, streamcodec.AppendFrame(nil, &pb.TailRequest{})))
	c.await(http2.FramePing)
}
