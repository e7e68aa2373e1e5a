package transport

import (
	"bytes"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
)

func TestTheConfiguredCongestionControlIsChosenOrItsRefusalIsLoggedOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	text, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	check(t, err)
	system := strings.TrimSpace(string(text))

	for _, c := range []struct {
		configured, want string
		warnings         int
	}{{"reno", "reno", 0}, {SystemCongestionControl, system, 0}, {"unheard-of", system, 1}} {
		var logged bytes.Buffer
		transport := &Transport{config: Config{CongestionControl: c.configured}}
		transport.log.logger = slog.New(slog.NewTextHandler(&logged, nil))
		for range 2 {
			conn, err := net.Dial("tcp", listener.Addr().String())
			check(t, err)
			s := newSocket(conn)
			transport.chooseCongestionControl(s, bulkClass)
			got := congestionControl(s.raw)
			s.close(nil)
			expect(t, c.configured, got, c.want)
		}
		expect(t, "warnings for "+c.configured, strings.Count(logged.String(), "level=WARN"), c.warnings)
	}
}

func TestCommitsAreKeptOffBBR(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	s := newSocket(conn)
	defer s.close(nil)
	if err := setCongestionControl(s.raw, "bbr"); err != nil {
		t.Skipf("this kernel does not offer BBR: %v", err)
	}
	new(Transport).chooseCongestionControl(s, protocolClass)
	expect(t, "the congestion control", congestionControl(s.raw), "reno")
}
