package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setCongestionControl chooses a socket's congestion control. It ignores a socket that is closed.
func setCongestionControl(raw syscall.RawConn, name string) (err error) {
	_ = raw.Control(func(fd uintptr) {
		err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	return err
}

// congestionControl returns the name of the congestion control that a socket uses, if that is known.
func congestionControl(raw syscall.RawConn) (name string) {
	if raw != nil {
		_ = raw.Control(func(fd uintptr) { name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
	}
	return name
}

// sample reads TCP_INFO. It returns false if the socket is closed, or is not a TCP socket.
func (s *socket) sample() (tcpSample, bool) {
	var info *unix.TCPInfo
	var err error
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	}
	if info == nil || err != nil {
		return tcpSample{}, false
	}
	sample := tcpSample{
		sockets:       1,
		roundTrip:     time.Duration(info.Rtt) * time.Microsecond,
		minRoundTrip:  time.Duration(info.Min_rtt) * time.Microsecond,
		sentBytes:     int64(info.Bytes_sent),
		resentBytes:   int64(info.Bytes_retrans),
		bufferLimited: time.Duration(info.Sndbuf_limited) * time.Microsecond,
	}
	if info.Total_retrans > 0 { // the kernel counts duplicates in segments, by D-SACK
		sample.spuriousBytes = int64(float64(sample.resentBytes) * min(float64(info.Dsack_dups)/float64(info.Total_retrans), 1))
	}
	inFlight := int64(info.Unacked) - int64(info.Sacked) - int64(info.Lost) + int64(info.Retrans)
	roomBytes := (int64(info.Snd_cwnd) - inFlight) * int64(info.Snd_mss)
	if int64(info.Notsent_bytes) > max(roomBytes, 0) {
		sample.waiting = 1
	}
	return sample, true
}

// limitUnsent makes the kernel take no more data while so many bytes are unsent.
func (s *socket) limitUnsent(bytes int) {
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // without it, stripes share the work less well
		})
	}
}

// awaitDrained waits until the kernel would take more data.
func (s *socket) awaitDrained() error {
	if s.raw == nil {
		return nil
	}
	return s.raw.Write(func(fd uintptr) bool {
		// A poll that fails also makes the kernel report when the socket becomes writable.
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return ready > 0 || err != nil
	})
}
