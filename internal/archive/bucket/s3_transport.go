package bucket

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
)

// maxAnswerBytes bounds any response but an object. A page of a listing takes about 400 KB.
const maxAnswerBytes = 16 << 20

// An s3Transport is an [http.RoundTripper] that makes the client library's retries complete and safe. It guarantees that:
//
//   - Any response but an object has arrived whole. The library repeats a request that fails here, but not one whose response breaks off later.
//   - A listing is one of S3. The library takes any XML for an empty listing, even a gateway's page in XHTML.
//   - Nothing reads the request's body any more. After an early refusal, net/http may go on reading while the library rewinds that body.
type s3Transport struct {
	inner http.RoundTripper
	host  atomic.Pointer[string] // to which the latest request went; for Amazon, the library chooses it by the region
}

func (t *s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.host.Store(&request.URL.Host)
	if request.ContentLength != 0 {
		var loan loan
		defer loan.end()
		request = request.Clone(request.Context())
		request.Body = readCloser{lentReader{&loan, request.Body}, request.Body}
	}
	response, err := t.inner.RoundTrip(request)
	if err != nil || request.Header.Get("Range") != "" && response.StatusCode/100 == 2 {
		return response, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(notingReader{request.Context(), response.Body}, maxAnswerBytes))
	if err != nil {
		return nil, err
	}
	var listing struct {
		XMLName xml.Name `xml:"ListBucketResult"`
	}
	if response.StatusCode == http.StatusOK && request.URL.Query().Has("list-type") && xml.Unmarshal(answer, &listing) != nil {
		return nil, errors.New("the answer is no listing of S3: a gateway may be answering in the bucket's place")
	}
	response.Body = io.NopCloser(bytes.NewReader(answer))
	return response, nil
}

// A notingReader counts an answer's bytes as progress. A bucket with versions may list many empty pages,
// and Amazon sends spaces for minutes while it joins the parts of an upload.
type notingReader struct {
	ctx  context.Context
	body io.Reader
}

func (r notingReader) Read(p []byte) (int, error) {
	defer noteProgress(r.ctx)
	return r.body.Read(p)
}
