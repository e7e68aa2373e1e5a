package testcluster

import (
	"net"
	"sync"
)

// Proxy relays a new loopback port to target, and returns the port's address. Before it passes on
// any bytes it calls wait, with their number and whether they are going to the target.
func (c *Cluster) Proxy(target string, wait func(bytes int, up bool)) string {
	c.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.Must(err)
	c.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(near, target, wait)
		}
	}()
	return listener.Addr().String()
}

func relay(near net.Conn, target string, wait func(bytes int, up bool)) {
	defer near.Close()
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer far.Close()
	oneWay := func(from, to net.Conn, up bool) {
		defer func() { _ = to.(*net.TCPConn).CloseWrite() }()
		for buffer := make([]byte, 4096); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			wait(n, up)
			if _, err := to.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	var both sync.WaitGroup
	both.Go(func() { oneWay(near, far, true) })
	both.Go(func() { oneWay(far, near, false) })
	both.Wait()
}
