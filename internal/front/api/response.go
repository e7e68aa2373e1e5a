package api

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

// progressBytes is how much of a response a client must read in each stuckLimit.
const progressBytes = 64 << 10

// A bufferedResponse is the [http.ResponseWriter] that every handler gets. Its writes are copied
// into memory that is charged to the quota, and they never wait or fail. Only send waits for the client.
//
// A handler must never be the one that waits for a client, because the quota does not know what
// the handler holds. The RPC library, for one, writes a few bytes from a pooled buffer that may be
// megabytes long.
type bufferedResponse struct {
	http.ResponseWriter
	memory  *reservation
	timeout time.Duration // for each progressBytes
	unsent  []byte        // its capacity is charged to memory
	prepaid int           // bytes that are charged to memory already, for writes to come

	mu      sync.Mutex
	aborted bool // the write deadline is in the past, and must stay there
}

func (w *bufferedResponse) Write(p []byte) (int, error) {
	had := cap(w.unsent)
	w.unsent = append(w.unsent, p...)
	grown := cap(w.unsent) - had
	adjust(w.memory, max(grown-w.prepaid, 0))
	w.prepaid = max(w.prepaid-grown, 0)
	return len(p), nil
}

// Flush does nothing. The RPC library serves streams only to an [http.Flusher].
func (w *bufferedResponse) Flush() {}

// Unwrap lets an [http.ResponseController] set deadlines, and hijack the connection.
func (w *bufferedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// send passes on what has been written. It fails if the client stops reading. It
// leaves the write deadline running, so that the deadline also covers the HTTP server's own buffer.
func (w *bufferedResponse) send() error {
	unsent := w.unsent
	w.unsent = nil
	defer adjust(w.memory, -cap(unsent))
	for part := range slices.Chunk(unsent, progressBytes) {
		w.setWriteDeadline(time.Now().Add(w.timeout))
		if _, err := w.ResponseWriter.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// sendAndFlush is send for a response that will go on, perhaps after a long pause.
func (w *bufferedResponse) sendAndFlush() error {
	defer w.setWriteDeadline(time.Time{})
	if err := w.send(); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *bufferedResponse) setWriteDeadline(deadline time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.aborted {
		http.NewResponseController(w).SetWriteDeadline(deadline)
	}
}

// abort makes reads of the request, and send, fail from now on. It may be called from any
// goroutine, and never blocks.
func (w *bufferedResponse) abort() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.aborted = true
	control, past := http.NewResponseController(w), time.Unix(1, 0)
	control.SetReadDeadline(past)
	control.SetWriteDeadline(past)
}
