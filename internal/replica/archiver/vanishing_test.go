package archiver

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
)

// A forgetfulBucket lacks one object in one of the answers that should show it.
type forgetfulBucket struct {
	bucket.Bucket
	name     string
	listings bool         // whether listings count among those answers
	before   atomic.Int64 // how many answers show the object first
}

func (b *forgetfulBucket) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if name == b.name && b.before.Add(-1) == -1 {
		return nil, bucket.ErrMissing
	}
	return b.Bucket.Read(ctx, name, offset, length)
}

func (b *forgetfulBucket) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	names, err := b.Bucket.List(ctx, dir, after, math.MaxInt)
	i := slices.IndexFunc(names, func(name string) bool { return dir+"/"+name == b.name })
	if b.listings && 0 <= i && i < limit && b.before.Add(-1) == -1 {
		names = slices.Delete(names, i, i+1)
	}
	return names[:min(limit, len(names))], err
}

// twoLogs returns the archive of a log whose successor has a revocation and payments of its own.
func twoLogs(t *testing.T) (first archive.Archive, second *fixture) {
	f := archived(t)
	second, _ = f.restoredAs(8, archive.Target{Position: 655}, f.clock())
	second.backUp()
	second.revoke("leaked", "token")
	second.pay(3)
	second.backUp()
	return f.inventory().Archive, second
}

// planOf returns what the plan of a restore tells its reader, or nothing if the plan fails or names a loss.
func planOf(ctx context.Context, a archive.Archive) string {
	if _, err := archive.Logs(ctx, a.Bucket); err != nil { // by which the command chooses its log
		return ""
	}
	found, err := a.TakeInventory(ctx)
	if err != nil {
		return ""
	}
	plan, err := restore.NewPlan(ctx, found, archive.Target{}, math.MaxInt64)
	if err != nil || len(plan.PassedOver) > 0 {
		return ""
	}
	text := fmt.Sprint(plan.Target, plan.Revoked, plan.Members)
	for _, u := range append(plan.Later, plan.Undone) {
		if len(u.Uncounted) > 0 {
			return ""
		}
		text += fmt.Sprint(u.Log, u.Range, u.Payments)
	}
	return text
}

func TestAnObjectThatWasJustSeenChangesNoPlanByItsAbsence(t *testing.T) {
	first, second := twoLogs(t)
	want := planOf(t.Context(), first)
	for _, name := range second.bucket.Names() {
		for shown := int64(1); ; shown++ {
			forgetful := &forgetfulBucket{Bucket: second.bucket, name: name, listings: true}
			forgetful.before.Store(shown)
			first.Bucket = bucket.Steady(forgetful)
			if got := planOf(t.Context(), first); want == "" || got != "" && got != want {
				t.Errorf("if %s is absent after %d answers, the plan is %q, and not %q", name, shown, got, want)
			}
			if forgetful.before.Load() >= 0 {
				break
			}
		}
	}
}

// A replica's bucket is not steady, since it outlasts prunings.
func TestAListedLogWithoutItsOriginIsNotTakenForAStranger(t *testing.T) {
	first, second := twoLogs(t)
	first.Bucket = &forgetfulBucket{Bucket: second.bucket, name: "logs/" + second.id().String()}
	if got := planOf(t.Context(), first); got != "" {
		t.Errorf("the plan is %q", got)
	}
}
