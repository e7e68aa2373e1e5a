package monitor

import (
	"bytes"
	"net/http"
	"sync"
)

// oneAtATime runs a costly handler for one request at a time. The response is buffered and sent
// after the handler has finished, so a caller that does not read cannot keep other callers
// waiting.
func oneAtATime(handler http.Handler) http.Handler {
	var mu sync.Mutex
	render := func(answer *bufferedAnswer, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Context().Err() == nil {
			handler.ServeHTTP(answer, r)
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := &bufferedAnswer{ResponseWriter: w}
		render(answer, r)
		_, _ = answer.body.WriteTo(w) // an error means that the caller has gone
	})
}

type bufferedAnswer struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (a *bufferedAnswer) Write(p []byte) (int, error) { return a.body.Write(p) }
