package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
	"github.com/ledgerlog/ledgerlog/internal/testing/seaweed"
)

// serveOneObject is an S3 service that holds "hello" under the name a/x.
func serveOneObject(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("list-type") {
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>a/x</Key><Size>5</Size></Contents></ListBucketResult>")
	} else if strings.HasSuffix(r.URL.Path, "/a/x") {
		http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("hello"))
	} else {
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func readAll(t *testing.T, b bucket.Bucket, name string) (string, error) {
	body, err := b.Read(t.Context(), name, 0, 100)
	if err != nil {
		return "", err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	return string(text), err
}

func TestAGatewaysAnswerIsNeitherAnAbsenceNorAnObject(t *testing.T) {
	seaweed.UseCredentials(t)
	for _, status := range []int{http.StatusOK, http.StatusNotFound, http.StatusRequestedRangeNotSatisfiable} {
		for _, page := range []string{"", "404 page not found", "<html><body>Back soon</body></html>", "<Error><Code>NoSuchKey</Code></Error>"} {
			t.Run(fmt.Sprint(status, page), func(t *testing.T) {
				t.Parallel()
				var intercepted atomic.Int64 // how many more requests the gateway answers
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if intercepted.Add(-1) < 0 {
						serveOneObject(w, r)
						return
					}
					w.Header().Set("Last-Modified", "Mon, 04 Jan 2027 10:00:00 GMT")
					w.WriteHeader(status)
					fmt.Fprint(w, page)
				}))
				defer server.Close()
				b := open(t, "s3://books?region=here&endpoint="+server.URL)

				intercepted.Store(1)
				if text, err := readAll(t, b, "a/x"); text != "hello" || err != nil {
					t.Errorf("after one such answer, a read gives %q and %v", text, err)
				}
				if _, err := readAll(t, b, "a/y"); !errors.Is(err, bucket.ErrMissing) {
					t.Errorf("the bucket's own answer gives %v", err)
				}
				intercepted.Store(1000)
				_, readErr := readAll(t, b, "a/x")
				_, listErr := b.List(t.Context(), "a", "", 10)
				for _, err := range []error{readErr, listErr} {
					if err == nil || errors.Is(err, bucket.ErrMissing) {
						t.Errorf("with only such answers, a request gives %v", err)
					}
				}
			})
		}
	}
}

func TestASteadyBucketNeverCallsAbsentWhatItHasShown(t *testing.T) {
	ctx, inner := t.Context(), new(membucket.Bucket)
	for _, name := range []string{"listed/1", "listed/2", "listed/3", "read/1"} {
		if err := inner.Create(ctx, name, strings.NewReader("x"), 1); err != nil {
			t.Fatal(err)
		}
	}
	b := bucket.Steady(inner)
	_, listErr := b.List(ctx, "listed", "", 10)
	_, readErr := readAll(t, b, "read/1")
	if err := errors.Join(listErr, readErr, inner.Delete(ctx, "listed/2"), inner.Delete(ctx, "read/1")); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]error{"listed/1": nil, "listed/2": bucket.ErrVanished, "read/1": bucket.ErrVanished, "read/2": bucket.ErrMissing} {
		if _, err := readAll(t, b, name); !errors.Is(err, want) {
			t.Errorf("reading %s gives %v", name, err)
		}
	}
	for _, c := range []struct {
		dir, after string
		limit      int
		want       error
	}{{"listed", "", 1, nil}, {"listed", "2", 9, nil}, {"listed", "", 2, bucket.ErrVanished}, {"listed", "1", 9, bucket.ErrVanished}, {"read", "", 9, bucket.ErrVanished}} {
		if _, err := b.List(ctx, c.dir, c.after, c.limit); !errors.Is(err, c.want) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
