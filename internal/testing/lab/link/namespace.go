//go:build linux

package link

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "lab0"
	mtuBytes   = 1500
	// deviceQueuePackets is long enough that a late forwarder drops nothing by accident.
	deviceQueuePackets = 16384

	threadNamespace = "/proc/thread-self/ns/net"
)

// InNamespace runs a function in the network namespace at a path. Sockets and processes that the
// function makes on its own goroutine belong to that namespace.
func InNamespace(path string, run func() error) error {
	namespace, err := os.Open(path)
	if err != nil {
		return err
	}
	defer namespace.Close()
	return visit(func() error { return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET) }, run)
}

// visit calls enter, which moves the thread to another network namespace. If that succeeds, visit
// calls run, and then brings the thread back.
func visit(enter, run func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(threadNamespace)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := enter(); err != nil {
		return fmt.Errorf("cannot use a network namespace (%w); a network of packets needs root, or CAP_SYS_ADMIN and CAP_NET_ADMIN", err)
	}
	defer func() {
		if err := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(fmt.Sprintf("a thread cannot return to its network namespace: %v", err))
		}
	}()
	return run()
}

// A machine is a network namespace whose only way out is a TUN device. The namespace has no name,
// so it goes away with the last process that uses it.
type machine struct {
	namespace         *os.File
	device            int    // reads give the packets that the machine sends, and writes deliver packets to it
	congestionControl string // the namespace's default
}

func newMachine(address netip.Addr) (*machine, error) {
	m := new(machine)
	err := visit(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() error {
		var errs [4]error
		m.namespace, errs[0] = os.Open(threadNamespace)
		m.device, errs[1] = openDevice()
		errs[2] = configureDevices(address)
		m.congestionControl, errs[3] = defaultToLossBasedControl()
		return errors.Join(errs[:]...)
	})
	return m, err
}

// path returns a name by which any process can open the machine's namespace.
func (m *machine) path() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), m.namespace.Fd()) }

func openDevice() (int, error) {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("a network of packets needs /dev/net/tun: %w", err)
	}
	return device, ioctl(device, unix.TUNSETIFF, deviceName, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) })
}

// configureDevices gives the TUN device its address in a /24, and brings it and the loopback device up.
func configureDevices(address netip.Addr) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	up := func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }
	return errors.Join(
		ioctl(socket, unix.SIOCSIFADDR, deviceName, func(r *unix.Ifreq) { _ = r.SetInet4Addr(address.AsSlice()) }),
		ioctl(socket, unix.SIOCSIFNETMASK, deviceName, func(r *unix.Ifreq) { _ = r.SetInet4Addr(net.CIDRMask(24, 32)) }),
		ioctl(socket, unix.SIOCSIFMTU, deviceName, func(r *unix.Ifreq) { r.SetUint32(mtuBytes) }),
		ioctl(socket, unix.SIOCSIFTXQLEN, deviceName, func(r *unix.Ifreq) { r.SetUint32(deviceQueuePackets) }),
		ioctl(socket, unix.SIOCSIFFLAGS, deviceName, up),
		ioctl(socket, unix.SIOCSIFFLAGS, "lo", up))
}

func ioctl(fd int, operation uint, device string, fill func(*unix.Ifreq)) error {
	request, err := unix.NewIfreq(device)
	if err == nil {
		fill(request)
		err = unix.IoctlIfreq(fd, operation, request)
	}
	if err != nil {
		return fmt.Errorf("setting up the network device %s: %w", device, err)
	}
	return nil
}

// defaultToLossBasedControl makes CUBIC the default congestion control of the thread's namespace,
// as it is on most hosts. A namespace may choose only what the host lists in
// net.ipv4.tcp_allowed_congestion_control. If CUBIC is not listed, the default becomes Reno, which
// is always listed, and which suffers from loss at least as much.
func defaultToLossBasedControl() (name string, err error) {
	for _, name = range []string{"cubic", "reno"} {
		err = os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte(name), 0)
		if err == nil {
			break
		}
	}
	return name, err
}
