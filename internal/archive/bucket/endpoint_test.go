package bucket

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

// A refusingService stands in for the network, so no request leaves the process.
type refusingService struct{}

func (refusingService) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusForbidden, Header: http.Header{}, Body: io.NopCloser(strings.NewReader("")), Request: r}, nil
}

func TestANamedEndpointOfAmazonIsUsed(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for parameter, host := range map[string]string{
		"": "books.s3.dualstack.eu-west-1.amazonaws.com",
		"&endpoint=https://s3.eu-west-1.amazonaws.com":           "books.s3.eu-west-1.amazonaws.com",
		"&endpoint=https://s3.dualstack.eu-west-1.amazonaws.com": "books.s3.dualstack.eu-west-1.amazonaws.com",
	} {
		b, err := Open("s3://books?region=eu-west-1" + parameter)
		if err != nil {
			t.Fatal(err)
		}
		b.(watched).inner.(*s3).transport.inner = refusingService{}
		if _, err := b.List(t.Context(), "", "", 1); err == nil || !strings.Contains(err.Error(), " at "+host+" ") {
			t.Errorf("%q gives %v", parameter, err)
		}
	}
}
