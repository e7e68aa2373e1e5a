package main

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
)

// A diallers is a cache of which replica holds which socket. It is filled by scanning /proc.
//
// Replicas give up a slow dial and dial again. If each dial cost a scan, a starved checker would fall ever further
// behind. So one scan serves all the dials that are waiting, and a dial that was given up costs no scan.
type diallers struct {
	mu      sync.Mutex       // held during a scan
	sockets map[string]owner // by the name that /proc gives a socket, as of the last scan
}

// find returns the replica that holds the other end of a loopback connection. It calls running once for each scan.
func (d *diallers) find(conn net.Conn, running func() map[int]owner) (owner, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	inode := inodeOf(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if inode == 0 { // the dialler has closed its socket
		return owner{}, false
	}
	socket := fmt.Sprintf("socket:[%d]", inode)
	if _, ok := d.sockets[socket]; !ok {
		d.sockets = openFiles(running())
	}
	o, ok := d.sockets[socket]
	return o, ok
}

// openFiles returns the owner of each file that some processes have open.
func openFiles(processes map[int]owner) map[string]owner {
	owners := map[string]owner{}
	for pid, o := range processes {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		files, _ := os.ReadDir(dir) // the process may have ended
		for _, file := range files {
			if target, err := os.Readlink(dir + file.Name()); err == nil {
				owners[target] = o
			}
		}
	}
	return owners
}

// inodeOf asks the kernel for the inode of a TCP socket, as sock_diag(7) describes. It returns 0 if there is none.
func inodeOf(local, remote *net.TCPAddr) uint32 {
	const byFamily, header, inodeAt = 20, syscall.NLMSG_HDRLEN, syscall.NLMSG_HDRLEN + 68
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return 0
	}
	defer syscall.Close(fd)
	ask := make([]byte, header+56)
	binary.NativeEndian.PutUint32(ask, uint32(len(ask)))
	binary.NativeEndian.PutUint16(ask[4:], byFamily)
	binary.NativeEndian.PutUint16(ask[6:], syscall.NLM_F_REQUEST)
	body := ask[header:]
	body[0], body[1] = syscall.AF_INET, syscall.IPPROTO_TCP
	binary.BigEndian.PutUint16(body[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(body[10:], uint16(remote.Port))
	copy(body[12:], local.IP.To4())
	copy(body[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(body[48:], ^uint64(0)) // no cookie
	answer := make([]byte, 1024)
	if _, err = syscall.Write(fd, ask); err == nil {
		_, err = syscall.Read(fd, answer)
	}
	if err != nil || binary.NativeEndian.Uint16(answer[4:]) != byFamily {
		return 0
	}
	return binary.NativeEndian.Uint32(answer[inodeAt:])
}
