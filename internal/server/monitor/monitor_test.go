package monitor

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

func TestAReplicaThatLagsIsNotReady(t *testing.T) {
	for lagging, want := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		ready := readiness(func() bool { return true }, func() status.Replica { return status.Replica{Lagging: lagging} })
		response := httptest.NewRecorder()
		healthCheck(ready).ServeHTTP(response, nil)
		if response.Code != want {
			t.Errorf("with lagging %t, /readyz says %d", lagging, response.Code)
		}
	}
}
