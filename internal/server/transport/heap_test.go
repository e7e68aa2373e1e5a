package transport

import (
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/lab/abuse"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// This measures the process's own memory against docs/deploying.md, so it may not run in parallel with another test.
func TestWhatStrangersMakeThePeerPortHoldIsBoundedAndEndsWithTheirConnections(t *testing.T) {
	const connections, openBytesEach, closedBytes = 32, 128 << 10, 1 << 20
	target, _ := echoPair(t)
	for _, attack := range abuse.Attacks {
		open := func(count int) (sockets []net.Conn) {
			for range count {
				socket, err := attack.Open(t.Context(), abuse.Target{Address: target.config.Listener.Addr().String(), TLS: &tls.Config{InsecureSkipVerify: true}})
				check(t, err)
				sockets = append(sockets, socket)
			}
			return sockets
		}
		open(1)[0].Close() // the attacker and crypto/tls build some tables on first use
		before := liveBytes()
		sockets := open(connections)
		if held := liveBytes() - before; held > connections*openBytesEach {
			t.Errorf("%s: the open connections hold %d KiB", attack.Name, held>>10)
		}
		for _, socket := range sockets {
			socket.Close()
		}
		for deadline := time.Now().Add(2 * time.Minute); liveBytes()-before > closedBytes; time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: the closed connections hold %d KiB", attack.Name, (liveBytes()-before)>>10)
			}
		}
	}
}
