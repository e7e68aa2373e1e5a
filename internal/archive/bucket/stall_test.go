package bucket

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const text = "the quick brown fox"

// A slowBucket holds one text under every name. It calls wait before each request and each byte, and ignores contexts.
type slowBucket struct {
	Bucket
	wait func()
}

type slowReader struct {
	io.Reader
	wait func()
}

func (r slowReader) Read(p []byte) (int, error) {
	r.wait()
	return r.Reader.Read(p[:1])
}

func (b slowBucket) Read(_ context.Context, _ string, offset, length int64) (io.ReadCloser, error) {
	b.wait()
	return io.NopCloser(slowReader{io.NewSectionReader(strings.NewReader(text), offset, length), b.wait}), nil
}

func (b slowBucket) Create(_ context.Context, _ string, body Body, _ int64) error {
	_, err := io.ReadAll(slowReader{body, b.wait})
	return err
}

func (b slowBucket) List(context.Context, string, string, int) ([]string, error) {
	b.wait()
	return nil, nil
}

func (b slowBucket) Delete(context.Context, string) error {
	b.wait()
	return nil
}

func guarded(wait func()) Bucket { return watched{detached{slowBucket{wait: wait}, new(atomic.Int64)}} }

func readText(ctx context.Context, b Bucket) error {
	body, err := b.Read(ctx, "x", 4, 100)
	if err != nil {
		return err
	}
	defer body.Close()
	time.Sleep(2 * stallLimit) // a caller that is busy is no stall
	got, err := io.ReadAll(body)
	if err == nil && string(got) != text[4:] {
		return errors.New("read " + string(got))
	}
	return err
}

func everyRequest(ctx context.Context, b Bucket) []error {
	_, listErr := b.List(ctx, "", "", 1)
	return []error{listErr, readText(ctx, b), b.Create(ctx, "x", strings.NewReader(text), int64(len(text))), b.Delete(ctx, "x")}
}

func TestASlowBucketIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := errors.Join(everyRequest(t.Context(), guarded(func() { time.Sleep(stallLimit - time.Second) }))...); err != nil {
			t.Error(err)
		}
	})
}

func TestAStalledDownloadResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		b := guarded(func() {
			if calls.Add(1)%4 == 1 {
				<-t.Context().Done()
			}
		})
		if err := readText(t.Context(), b); err != nil {
			t.Error(err)
		}
	})
}

func TestAHungBucketFailsEveryRequestAndTakesFewThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		revived := make(chan struct{})
		var calls atomic.Int64
		b := guarded(func() {
			calls.Add(1)
			<-revived
		})
		for range maxAbandoned {
			for i, err := range everyRequest(t.Context(), b) {
				if !errors.Is(err, errStalled) && !errors.Is(err, errHung) {
					t.Errorf("request %d gave %v", i, err)
				}
			}
		}
		if calls.Load() != maxAbandoned {
			t.Errorf("%d calls hang", calls.Load())
		}
		close(revived)
		synctest.Wait()
		if err := errors.Join(everyRequest(t.Context(), b)...); err != nil {
			t.Errorf("once the bucket answers again: %v", err)
		}
	})
}

// Opening a named pipe blocks in the kernel, as any call to a hung mount does.
func TestACallThatHangsInADirectoryEndsWithItsContext(t *testing.T) {
	dir := t.TempDir()
	b, err := Open("file://" + dir)
	if err := errors.Join(err, syscall.Mkfifo(filepath.Join(dir, "x"), 0o600)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := b.Read(ctx, "x", 0, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	if _, ok := b.(watched); !ok {
		t.Errorf("a %T has no idle timeout", b)
	}
}
