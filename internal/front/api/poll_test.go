package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestAPollAtTheEndOfAnIdleLogIsAnsweredWithinItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{Backend: &apitest.Replica{Log: apitest.NewLog(1)}})
		defer s.Close(t.Context())
		for _, timeout := range []time.Duration{100 * time.Millisecond, time.Second, time.Minute} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			began := time.Now()
			page, err := s.readPage(ctx, s.quota.open("reader", nil), &pageQuery{from: 1, format: messagePages})
			cancel()
			if took := time.Since(began); err != nil || !page.atEnd || took >= timeout {
				t.Errorf("with a deadline of %v, the poll got %+v and %v after %v", timeout, page, err, took)
			}
		}
	})
}
