package transport

import (
	"cmp"
	"log/slog"
)

const (
	// defaultCongestionControl is BBR, because BBR does not take random loss for congestion. Over
	// 20 ms with 0.1% loss, one connection under CUBIC carries about 3 MB/s, whatever the link's speed.
	defaultCongestionControl = "bbr"
	// SystemCongestionControl, as [Config.CongestionControl], leaves the choice to the host.
	SystemCongestionControl = "system"
)

// chooseCongestionControl asks the kernel to use the configured congestion control on a socket.
// If the kernel refuses, the socket keeps the host's default, and the refusal is logged once.
func (t *Transport) chooseCongestionControl(s *socket) {
	name := cmp.Or(t.config.CongestionControl, defaultCongestionControl)
	if s.raw == nil || name == SystemCongestionControl {
		return
	}
	err := setCongestionControl(s.raw, name)
	if err == nil || t.congestionRefused.Swap(true) {
		return
	}
	t.log.print(slog.LevelWarn, "the kernel does not offer this congestion control, so the host's default is used; load its module, as with `modprobe tcp_bbr`",
		aboutNobody, "congestion_control", name, "error", err)
}
