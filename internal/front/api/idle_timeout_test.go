package api

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
)

func TestAnOldReadLastsWhileTheBucketAnswers(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, bucket.LogsDir), 0o700); err != nil {
		t.Fatal(err)
	}
	b, err := bucket.Open("file://" + dir)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := newArchiveScheduler().withIdleTimeout(t.Context())
		defer cancel()
		for request := range 100 {
			time.Sleep(archiveWait - time.Second)
			if _, err := b.List(ctx, "", "", 1); err != nil {
				t.Fatalf("request %d: %v", request, err)
			}
		}
		time.Sleep(archiveWait + time.Second)
		if err := context.Cause(ctx); !errors.Is(err, errSlowArchive) {
			t.Errorf("once the bucket is silent, the read ends with %v", err)
		}
	})
}
