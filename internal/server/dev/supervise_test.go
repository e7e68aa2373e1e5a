package dev

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoWipeIsCheckedWhileAnotherIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, refusal := t.TempDir(), errors.New("no quorum")
		second := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return Wipe(ctx, dir, 1, func() error { return refusal })
		}
		if err := Wipe(t.Context(), dir, 0, second); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("during the first wipe, the second got %v", err)
		}
		if err := second(); !errors.Is(err, refusal) || exists(pathOf(dir, 1, ".wipe")) {
			t.Errorf("after the first wipe, the second got %v", err)
		}
	})
}
