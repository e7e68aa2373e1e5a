package api_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// The old command, which prints its Go client's error, is built from the repository's history.
func TestTheClientOf21020fdcDoesNotCallAPaidIDRefused(t *testing.T) {
	knownbug.Open(t, "client-of-21020fdc-calls-an-expired-look-up-refused")
	binary, err := exec.CommandContext(t.Context(), "../../blackbox/build-earlier", "21020fdc").Output()
	if err != nil {
		t.Fatalf("the old release could not be built, so this run does not show the bug: %v", err)
	}
	d := open(t, api.Options{Plaintext: true})
	d.expire(d.grpc(nil))
	for _, id := range []string{"kept", "closed"} {
		output, _ := exec.CommandContext(t.Context(), strings.TrimSpace(string(binary)), "lookup", id, "--address", d.address).CombinedOutput()
		if strings.Contains(string(output), "not committed") {
			t.Errorf("the look-up of the paid id %q says: %s", id, output)
		}
	}
}
