package transport

import (
	"cmp"
	"log/slog"
	"strings"
)

const (
	// defaultCongestionControl is BBR, because BBR does not take random loss for congestion. Over
	// 20 ms with 0.1% loss, one socket under CUBIC carries about 3 MB/s, whatever the link's speed.
	defaultCongestionControl = "bbr"
	// SystemCongestionControl, as [Config.CongestionControl], leaves every choice to the host.
	SystemCongestionControl = "system"
)

// chooseCongestionControl sets a socket's congestion control by the traffic that the socket carries.
//
// Bulk data and stripes need throughput in spite of loss, and get the configured choice. If the
// kernel refuses it, the socket keeps the host's default, and the refusal is logged once.
//
// Commits must not depend on one socket under BBR. Every ten seconds BBR cuts its window to four
// packets for 200 ms, to measure the path, and that shows in the p99 of commits
// (journal/bbr-for-copies-and-stripes-under-loss.md). So where BBR is the host's default, other
// sockets change to Reno, which every process may use. They get stripes if Reno is too slow.
func (t *Transport) chooseCongestionControl(s *socket, class trafficClass) {
	name := cmp.Or(t.config.CongestionControl, defaultCongestionControl)
	if s.raw == nil || name == SystemCongestionControl {
		return
	}
	if class == protocolClass || class == urgentClass {
		if strings.HasPrefix(congestionControl(s.raw), "bbr") {
			_ = setCongestionControl(s.raw, "reno") // BBR works too, only less evenly
		}
		return
	}
	err := setCongestionControl(s.raw, name)
	if err == nil || t.congestionRefused.Swap(true) {
		return
	}
	t.log.print(slog.LevelWarn, "the kernel does not offer this congestion control, so the host's default is used; load its module, as with `modprobe tcp_bbr`",
		aboutNobody, "congestion_control", name, "error", err)
}
