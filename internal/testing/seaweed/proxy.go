package seaweed

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Behind returns the archive's URL by way of a proxy that delays every request, and fails one in so many. The failures take turns:
// a 503 before the request is read, a response that breaks off halfway, and a connection that closes once the service has done the work.
func (s Service) Behind(t testing.TB, delay time.Duration, oneIn int64) string {
	prefix, endpoint, _ := strings.Cut(s.URL, "endpoint=")
	target, err := url.Parse(endpoint)
	if err != nil {
		t.Fatal(err)
	}
	connections := &http.Transport{MaxIdleConnsPerHost: 256}
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(delay)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = connections
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		switch n := requests.Add(1); {
		case n%oneIn != 0:
		case n/oneIn%3 == 0:
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			return
		case n/oneIn%3 == 1:
			proxy.FlushInterval, proxy.ModifyResponse = -1, breakOff
		default:
			proxy.ModifyResponse = func(*http.Response) error { return io.ErrUnexpectedEOF }
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return prefix + "endpoint=" + server.URL
}

// breakOff leaves the Content-Length as it is, so the server closes the connection.
func breakOff(response *http.Response) error {
	if response.ContentLength < 2 {
		return io.ErrUnexpectedEOF
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.LimitReader(response.Body, response.ContentLength/2), response.Body}
	return nil
}
