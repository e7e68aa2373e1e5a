package api

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestAMergeBringsBackNoReplacedTokenAtAnyVersion(t *testing.T) {
	knownbug.Open(t, "operator-salvage-at-version-5-still-takes-an-older-token")
	for _, version := range []vsr.Version{longTokensVersion - 1, longTokensVersion} {
		archived, err := revokeAll(statemachine.Revocations{}, "app", nil, version)
		if err != nil {
			t.Fatal(err)
		}
		onDisk, err := revokeAll(archived, "app", nil, version)
		if err != nil {
			t.Fatal(err)
		}
		merged, err := onDisk.Then(archived)
		if err != nil {
			t.Fatal(err)
		}
		if pki.DecodeRevocations(merged)["app"].Exemptions == pki.DecodeRevocations(archived)["app"].Exemptions {
			t.Errorf("at version %d, the merge goes back to the token that the disk had replaced", version)
		}
	}
}
