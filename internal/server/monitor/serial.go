package monitor

import (
	"net/http"
	"sync"
)

// oneAtATime runs a costly handler for one request at a time. The client port sends the response
// after the handler has finished, so a caller that does not read cannot keep other callers waiting.
func oneAtATime(handler http.Handler) http.Handler {
	var mu sync.Mutex
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Context().Err() == nil {
			handler.ServeHTTP(w, r)
		}
	})
}
