package bucket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/testing/seaweed"
)

func TestSeaweedFSBehindAFailingProxy(t *testing.T) {
	ctx, b := t.Context(), open(t, seaweed.Start(t).Behind(t, 0, 4))
	bucket.SetPartBytes(b, 5<<20) // the least that S3 allows
	for i, size := range []int64{1, 100, 1 << 20, 5 << 20, 5<<20 + 1, 12 << 20} {
		name, data := fmt.Sprint("log/", i), make([]byte, size)
		rand.Read(data)
		if err := b.Create(ctx, name, bytes.NewReader(data), size); err != nil && !errors.Is(err, bucket.ErrExists) {
			t.Fatalf("%d bytes: %v", size, err)
		}
		if err := b.Create(ctx, name, bytes.NewReader(make([]byte, size)), size); !errors.Is(err, bucket.ErrExists) {
			t.Errorf("a second upload of %d bytes gives %v", size, err)
		}
		for range 12 {
			body, err := b.Read(ctx, name, 0, size+1)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := io.ReadAll(body); err != nil || !bytes.Equal(got, data) {
				t.Fatalf("read %d of %d bytes, and %v", len(got), size, err)
			}
			body.Close()
		}
		for range 12 {
			if names, err := b.List(ctx, "log", "", 100); err != nil || len(names) != i+1 {
				t.Fatalf("listed %v and %v", names, err)
			}
		}
	}
}

func serve(t *testing.T, handle http.HandlerFunc) bucket.Bucket {
	seaweed.UseCredentials(t)
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return open(t, "s3://books?region=here&endpoint="+server.URL)
}

func TestARefusedUploadIsSentAgainWhole(t *testing.T) {
	data := strings.Repeat("0123456789", 1<<20) // so large that the refusal arrives during the upload
	for code, status := range map[string]int{"SlowDown": 503, "InternalError": 500, "RequestTimeout": 400, "ConditionalRequestConflict": 409} {
		var attempts, stored atomic.Int64
		b := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if attempts.Add(1) == 1 {
				http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
			} else if body, _ := io.ReadAll(r.Body); string(body) == data {
				stored.Add(1)
			}
		})
		if err := b.Create(t.Context(), "x", strings.NewReader(data), int64(len(data))); err != nil || stored.Load() != 1 {
			t.Errorf("after %s, the object was stored %d times, with %v", code, stored.Load(), err)
		}
	}
}

// A cutResponse ends the connection after some bytes of the body.
type cutResponse struct {
	http.ResponseWriter
	after int
}

func (w cutResponse) Write(p []byte) (int, error) {
	if len(p) <= w.after {
		return w.ResponseWriter.Write(p)
	}
	_, _ = w.ResponseWriter.Write(p[:w.after])
	w.ResponseWriter.(http.Flusher).Flush()
	panic(http.ErrAbortHandler)
}

func TestABrokenResponseIsTakenUpAgain(t *testing.T) {
	var requests atomic.Int64
	everyOther := serve(t, func(w http.ResponseWriter, r *http.Request) {
		serveOneObject(cutResponse{w, []int{1000, 10}[requests.Add(1)%2]}, r)
	})
	if names, err := everyOther.List(t.Context(), "a", "", 9); len(names) != 1 || err != nil {
		t.Errorf("a listing gives %v and %v", names, err)
	}
	if _, err := readAll(t, everyOther, "a/y"); !errors.Is(err, bucket.ErrMissing) {
		t.Errorf("a missing object gives %v", err)
	}
	for after, want := range []string{"", "hello"} {
		b := serve(t, func(w http.ResponseWriter, r *http.Request) { serveOneObject(cutResponse{w, after}, r) })
		if text, err := readAll(t, b, "a/x"); text != want || (err == nil) != (want != "") {
			t.Errorf("with %d bytes for each request, a read gives %q and %v", after, text, err)
		}
	}
}

func TestTheRightRegionIsNamed(t *testing.T) {
	b := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		http.Error(w, "<Error><Code>PermanentRedirect</Code></Error>", http.StatusMovedPermanently)
	})
	if _, err := readAll(t, b, "x"); err == nil || !strings.Contains(err.Error(), "region=eu-west-1") {
		t.Errorf("got %v", err)
	}
}

func TestUnusableCredentialsAreExplained(t *testing.T) {
	seaweed.UseCredentials(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_PROFILE", "")
	const keys = "aws_access_key_id = a\naws_secret_access_key = hunter2\n"
	config := filepath.Join(t.TempDir(), "config") // which must not stand in for the named file
	t.Setenv("AWS_CONFIG_FILE", config)
	for text, want := range map[string]string{
		"": "no such file", "[backup]\n" + keys: "no profile [default]", "[default]\nhunter2\n": "malformed", "[default]\n": "aws_access_key_id", "[default]\n" + keys: "",
	} {
		file := filepath.Join(t.TempDir(), "keys")
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
		if err := errors.Join(os.WriteFile(config, []byte("[default]\n"+keys), 0o600), os.WriteFile(file+map[bool]string{true: "-other"}[text == ""], []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
		_, err := bucket.Open("s3://books?endpoint=http://127.0.0.1:1")
		if said := fmt.Sprint(err); (err == nil) != (want == "") || err != nil && (!strings.Contains(said, want) || !strings.Contains(said, file) || strings.Contains(said, "hunter2")) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
