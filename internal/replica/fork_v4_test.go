package replica

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestInVersion4ALongerCopyReplacesNoWritesAfterAPowerCut(t *testing.T) {
	knownbug.Open(t, "protocol-branches-that-meet-at-version-4")
	TestALongerCopyDoesNotReplaceWritesThatItsRetentionHasPassedAfterAPowerCut(t)
}
