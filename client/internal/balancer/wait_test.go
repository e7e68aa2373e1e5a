package balancer

import (
	"context"
	"errors"
	"testing"
)

func TestAWaitThatEndsBeforeAnyFailureSaysSo(t *testing.T) {
	withFixture(t, func(t *testing.T, f *fixture) {
		f.SetLastError(nil)
		f.mu.Unlock()
		defer f.mu.Lock()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := f.WaitReady(ctx); !errors.Is(err, context.Canceled) || err.Error() != "context canceled: no replica has answered yet" {
			t.Errorf("got %v", err)
		}
	})
}
