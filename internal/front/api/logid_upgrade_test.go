package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestAnUpgradeThatNamesAnotherLogIsRefused(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+d.address+streamcodec.UpgradePath, nil)
	d.must(err)
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", streamcodec.UpgradeProtocol)
	request.Header.Set(pb.LogIDHeader, strings.Repeat("ab", 16))
	response, err := http.DefaultClient.Do(request)
	d.must(err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		t.Fatal("the stream was opened")
	}
	if body, err := io.ReadAll(response.Body); !strings.Contains(string(body), "this replica holds log") {
		t.Errorf("got %s, %v", body, err)
	}
}
