package archive_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

type overwritingBucket struct{ membucket.Bucket }

func (b *overwritingBucket) Create(ctx context.Context, name string, body bucket.Body, size int64) error {
	return b.Replace(ctx, name, body, size)
}

func TestOnlyABucketWithConditionalWritesPassesTheProbe(t *testing.T) {
	sound, overwriting := new(membucket.Bucket), new(overwritingBucket)
	for range 2 {
		if err := archive.Probe(t.Context(), sound); err != nil {
			t.Errorf("a sound bucket gives %v", err)
		}
		if err := archive.Probe(t.Context(), overwriting); !strings.Contains(fmt.Sprint(err), "conditional writes") {
			t.Errorf("a bucket that overwrites gives %v", err)
		}
	}
}
