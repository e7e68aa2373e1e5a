package client_test

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// A batch of old retries takes every replica a second of disk reads, while an empty write is quick.
func TestAWriteThatIsSlowOnEveryReplicaIsAnswered(t *testing.T) {
	knownbug.Open(t, "client-slow-retry-is-resent-for-ever")
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.WriteDelay = time.Second
		}
		if _, err := w.connected(client.Options{}).Transfer(w.within(12*time.Second), payment()); err != nil {
			w.Errorf("any one replica answers in a second, and after 12 s the client says: %v", err)
		}
	})
}
