package api

import (
	"io"

	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

// open is openAs for a tenant without a certificate.
func (q *quota) open(name string, socket io.Closer) *reservation {
	return q.openAs(name, streamcodec.Caller{}, socket)
}
