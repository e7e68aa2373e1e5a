package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestAClusterRestartsAfterARepeatedFoundingHasSeatedNewDisks(t *testing.T) {
	knownbug.Open(t, "protocol-repeated-founding-looks-replaced")
	if r := Run(5691, nil, Events); r.Violation != nil {
		t.Error(r.Violation)
	}
}
