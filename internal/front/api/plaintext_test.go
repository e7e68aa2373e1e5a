package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
)

func TestAWebPageCannotUseAPlainTextPort(t *testing.T) {
	for _, loopbackOnly := range []bool{false, true} {
		d := open(t, api.Options{Plaintext: true, LoopbackHostsOnly: loopbackOnly})
		for name, c := range map[string]struct {
			host, origin string
			allowed      bool
		}{
			"curl":                      {d.address, "", true},
			"curl, by name":             {"localhost:7400", "", true},
			"our own page":              {"[::1]:7400", "http://[::1]:7400", true},
			"a proxy, or a rebound GET": {"ledger.example.com:7400", "", !loopbackOnly},
			"another site's page":       {d.address, "https://evil.example.com", false},
			"another local page":        {"localhost:7400", "http://localhost:3000", false},
			"a sandboxed page":          {d.address, "null", false},
			"a page that rebinds DNS":   {"evil.example.com:7400", "http://evil.example.com:7400", false},
		} {
			request, err := http.NewRequest(http.MethodPost, "http://"+d.address+"/ledgerlog.v1.AdminService/GetSettings", strings.NewReader("{}"))
			d.must(err)
			request.Host = c.host
			request.Header.Set("Content-Type", "application/json")
			if c.origin != "" {
				request.Header.Set("Origin", c.origin)
			}
			response, err := http.DefaultClient.Do(request)
			d.must(err)
			response.Body.Close()
			want := map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[c.allowed]
			if response.StatusCode != want {
				t.Errorf("%s, with LoopbackHostsOnly %t: got %s", name, loopbackOnly, response.Status)
			}
		}
	}
}
