package bucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAFolderMarkerIsNotListed(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<ListBucketResult><Contents><Key>ledger/</Key></Contents></ListBucketResult>")
	}))
	defer service.Close()
	b, err := Open("s3://bucket/ledger?region=here&endpoint=" + service.URL)
	if err != nil {
		t.Fatal(err)
	}
	if names, err := b.List(t.Context(), "", "", 10); len(names) > 0 || err != nil {
		t.Errorf("got %q and %v", names, err)
	}
}
