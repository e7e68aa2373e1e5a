package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
	"github.com/ledgerlog/ledgerlog/internal/testing/seaweed"
)

func open(t *testing.T, url string) bucket.Bucket {
	b, err := bucket.Open(url)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestDirectory(t *testing.T) { checkContract(t, open(t, "file://"+t.TempDir())) }
func TestMemory(t *testing.T)    { checkContract(t, new(membucket.Bucket)) }

func TestSeaweedFS(t *testing.T) {
	service := seaweed.Start(t)
	if _, err := open(t, strings.Replace(service.URL, "books", "nowhere", 1)).Read(t.Context(), "x", 0, 1); err == nil || errors.Is(err, bucket.ErrMissing) {
		t.Errorf("a bucket that does not exist gives %v", err)
	}
	for _, prefix := range []string{"ledger", "a%25b", "100%25", "a%2541", "a%20b", "a b/ü+%25//", "a%2Fb", "b%C3%BCcher/2027", "a%3Fb%23c&d=e"} {
		t.Run(prefix, func(t *testing.T) { checkContract(t, open(t, strings.Replace(service.URL, "ledger", prefix, 1))) })
	}
}

func checkContract(t *testing.T, b bucket.Bucket) {
	ctx := t.Context()
	expect := func(got, want error) {
		t.Helper()
		if !errors.Is(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
	reads := func(name string, offset, length int64, want string) {
		t.Helper()
		body, err := b.Read(ctx, name, offset, length)
		expect(err, nil)
		defer body.Close()
		if got, err := io.ReadAll(body); err != nil || string(got) != want {
			t.Errorf("%d bytes at %d of %s are %q, %v; want %q", length, offset, name, got, err, want)
		}
	}
	expect(b.Create(ctx, bucket.ReadmeName, strings.NewReader("x"), 1), nil)
	expect(b.Create(ctx, "log/a/x", strings.NewReader("first"), 5), nil)
	expect(b.Create(ctx, "log/a/x", strings.NewReader("other"), 5), bucket.ErrExists)
	reads("log/a/x", 0, 1000, "first")
	reads("log/a/x", 0, 1, "f")
	reads("log/a/x", 1, 3, "irs")
	reads("log/a/x", 9, 3, "")
	expect(b.Replace(ctx, "log/a/x", strings.NewReader("mended"), 6), nil)
	reads("log/a/x", 0, 1000, "mended")
	for _, size := range []int{1000, 9 << 20} { // a service may store small and large objects in different ways
		expect(b.Replace(ctx, "log/a/x", strings.NewReader(strings.Repeat("x", size)), int64(size)), nil)
		reads("log/a/x", int64(size-2), 5, "xx")
	}

	torn := io.MultiReader(strings.NewReader(strings.Repeat("x", 3<<20)), iotest.ErrReader(errors.New("the disk failed")))
	if b.Create(ctx, "log/a/torn", tornBody{torn, strings.NewReader(strings.Repeat("x", 4<<20))}, 4<<20) == nil {
		t.Error("an upload succeeded without its end")
	}
	expect(b.Delete(ctx, "log/a/x"), nil)
	for _, name := range []string{"log/a/x", "log/a/torn", "nowhere/x"} {
		_, err := b.Read(ctx, name, 0, 1)
		expect(err, bucket.ErrMissing)
		expect(b.Delete(ctx, name), nil)
	}

	var names []string
	for i := range 12 {
		names = append(names, fmt.Sprintf("%02d-x", i))
		expect(b.Create(ctx, "log/b/"+names[i], strings.NewReader("x"), 1), nil)
	}
	expect(b.Create(ctx, "log/bb/x", strings.NewReader("x"), 1), nil)
	for _, c := range []struct {
		dir, after string
		limit      int
		want       []string
	}{{"log/b", "", 5000, names}, {"log/b", "03", 1, names[3:4]}, {"log/b", "03-x", 3, names[4:7]}, {"log/b", "12", 3, nil}, {"log/c", "", 3, nil}} {
		if got, err := b.List(ctx, c.dir, c.after, c.limit); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%+v lists %v, %v", c, got, err)
		}
	}
	checkStamps(t, b)
}

// checkStamps asks for enough names that a service lists them by the page, and then for each alone.
func checkStamps(t *testing.T, b bucket.Bucket) {
	var names []string
	for i := range 100 {
		names = append(names, fmt.Sprintf("%02d-x", i))
	}
	stampsOf := func(names []string) (all []bucket.Stamp) {
		for len(all) < len(names) {
			more, err := b.Stamps(t.Context(), "log/b", names[len(all):])
			if err != nil || len(more) == 0 {
				t.Fatalf("got %v and %v", more, err)
			}
			all = append(all, more...)
		}
		return all
	}
	before := stampsOf(names)
	time.Sleep(20 * time.Millisecond) // a file system's clock is coarse
	if err := b.Replace(t.Context(), "log/b/03-x", strings.NewReader("y"), 1); err != nil {
		t.Fatal(err)
	}
	for i, stamp := range stampsOf(names) {
		exists := i < 12
		if alone := stampsOf(names[i : i+1])[0]; alone != stamp || (stamp != bucket.Stamp{}) != exists || exists && stamp.Size != 1 || (stamp != before[i]) != (i == 3) {
			t.Errorf("%s had the stamp %v, and has %v, or %v alone", names[i], before[i], stamp, alone)
		}
	}
}

func TestNoURLCarriesASecret(t *testing.T) {
	for _, url := range []string{
		"s3://key:hunter2@books", "s3://key:hunter2/more@books", "s3://key:/hunter2@books", "s3://books?secret=hunter2", "s3://books#hunter2",
		"s3://books?endpoint=https://key:hunter2@host", "s3://books?endpoint=https://key:hunter2%40host", "s3://books?endpoint=https://host/hunter2",
		"s3://books?region=a&region=hunter2", "file://key:hunter2@/x", "file:///x?hunter2", "file://hunter2/x", "https://hunter2", "%hunter2", "",
	} {
		if err := bucket.CheckURL(url); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gives %v", url, err)
		}
	}
}

func TestABarePercentSignIsExplained(t *testing.T) {
	if err := bucket.CheckURL("s3://books/100%"); err == nil || !strings.Contains(err.Error(), "%25") {
		t.Errorf("got %v", err)
	}
}

// A reader that took an outage for a missing object would say that history does not exist.
func TestAnOutageIsNeverAMissingObject(t *testing.T) {
	seaweed.UseCredentials(t)
	urls := []string{"file://" + filepath.Join(t.TempDir(), "unmounted"), "file://" + t.TempDir()}
	for code, status := range map[string]int{"NoSuchBucket": 404, "InvalidAccessKeyId": 403} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, r.Header.Get("Authorization"))
		}))
		defer server.Close()
		urls = append(urls, "s3://books?region=here&endpoint="+server.URL, "s3://books?endpoint="+server.URL)
	}
	for _, url := range urls {
		b := open(t, url)
		_, readErr := b.Read(t.Context(), "a/x", 0, 1)
		_, listErr := b.List(t.Context(), "a", "", 1)
		_, rootErr := b.List(t.Context(), "", "", 1)
		_, stampErr := b.Stamps(t.Context(), "a", []string{"x"})
		for _, err := range []error{readErr, listErr, rootErr, stampErr, b.Delete(t.Context(), "a/x")} {
			if err == nil || errors.Is(err, bucket.ErrMissing) || strings.Contains(err.Error(), seaweed.AccessKey) {
				t.Errorf("%s gives %v", url, err)
			}
		}
	}
}

func TestMissingCredentialsAreNamed(t *testing.T) {
	seaweed.UseCredentials(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", "")
	t.Setenv("HOME", t.TempDir())
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") }))
	defer server.Close()
	if _, err := bucket.Open("s3://books?endpoint=" + server.URL); err == nil || !strings.Contains(err.Error(), "AWS_ACCESS_KEY_ID") {
		t.Errorf("got %v", err)
	}
}

// Amazon S3 demands a checksum of every upload to a bucket with Object Lock.
func TestEveryUploadHasAChecksum(t *testing.T) {
	seaweed.UseCredentials(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); string(body) != "hello" || r.Header.Get("Content-MD5") != "XUFAKrxLKna5cZ2REBfFkg==" {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	b := open(t, "s3://books?region=here&endpoint="+server.URL)
	if err := errors.Join(b.Create(t.Context(), "x", strings.NewReader("hello"), 5), b.Replace(t.Context(), "x", strings.NewReader("hello"), 5)); err != nil {
		t.Error(err)
	}
}

// A tornBody fails to be read through.
type tornBody struct {
	torn io.Reader
	bucket.Body
}

func (b tornBody) Read(p []byte) (int, error) { return b.torn.Read(p) }
