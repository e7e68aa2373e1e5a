//go:build linux

// Skeleton measures the least latency that ledgerlog's pattern of messages allows on one machine. It is the floor for the
// figures of scenarios/targets/floor.toml.
//
// It has five replica processes, TLS, a synced log, the lab's link emulator and 120,000 transfers a second. Each replica
// is one thread, and another for its log. It has no recovery, reads, deduplication, history or background work.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/lab/link"
)

const (
	replicas    = 5
	quorum      = replicas/2 + 1
	primarySlot = 0
	rebuiltSlot = 2
	farSlot     = 4
	// clientRole is the role of the load's process. A replica's role is its slot.
	clientRole  = replicas
	connections = 40
)

var sites = [replicas]string{"east", "east", "west", "west", "south"}

// options are the same in every process.
type options struct {
	dir      string
	rebuild  bool
	duration time.Duration
	rate     float64 // transfers a second
}

// absent reports whether a slot takes no part.
func (o *options) absent(slot int) bool { return o.rebuild && slot == rebuiltSlot }

// gateways returns the replica of each connection.
func (o *options) gateways() (slots []int) {
	for i := range connections {
		slot := i % replicas
		if o.absent(slot) {
			slot = neighbour(slot)
		}
		slots = append(slots, slot)
	}
	return slots
}

// neighbour returns the other replica of a near site.
func neighbour(slot int) int { return slot ^ 1 }

func main() {
	var o options
	flag.StringVar(&o.dir, "dir", os.TempDir(), "where the logs go; choose a real disk")
	flag.BoolVar(&o.rebuild, "rebuild", false, "a near follower takes no part, and the disk copies 115 MB/s")
	flag.DurationVar(&o.duration, "duration", 5*time.Second, "how long to measure")
	flag.Float64Var(&o.rate, "rate", 120_000, "transfers a second")
	role := flag.Int("role", -1, "set by the first process")
	routes := flag.String("routes", "", "set by the first process")
	flag.Parse()
	log.SetFlags(0)

	var err error
	switch addresses := strings.Split(*routes, ","); {
	case o.duration <= 0 || !(o.rate > 0):
		err = errors.New("-duration and -rate must be above zero")
	case *role == clientRole:
		err = generate(&o, addresses)
	case *role >= 0:
		err = serve(&o, *role, addresses)
	default:
		err = conduct(&o)
	}
	if err != nil {
		log.Fatal("skeleton: ", err)
	}
}

// conduct runs the other processes, until the load has printed its figures or any process has failed.
func conduct(o *options) error {
	listeners, routes, err := layOut()
	if err != nil {
		return err
	}
	ctx, stop := context.WithTimeout(context.Background(), o.duration+time.Minute)
	defer stop()
	ended := make(chan error, clientRole+2)
	if o.rebuild {
		go func() { ended <- copyForever(o.dir) }()
	}
	runtime.LockOSThread() // the children die with this thread
	var primary *exec.Cmd
	primaryEnded := make(chan struct{})
	began := time.Now()
	for role := range clientRole + 1 {
		flags := []string{"-role", strconv.Itoa(role), "-routes", strings.Join(routes[role], ",")}
		child := exec.CommandContext(ctx, "/proc/self/exe", slices.Concat(flags, os.Args[1:])...)
		child.Stdout, child.Stderr, child.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if role < replicas {
			child.ExtraFiles = listeners[role : role+1]
		}
		if err := child.Start(); err != nil {
			return err
		}
		if role == primarySlot {
			primary = child
		}
		go func() {
			ended <- child.Wait()
			if role == primarySlot {
				close(primaryEnded)
			}
		}()
	}
	if err := <-ended; err != nil { // only the load ends without an error
		return err
	}
	stop()
	<-primaryEnded
	used := primary.ProcessState.UserTime() + primary.ProcessState.SystemTime()
	fmt.Printf("The primary used %.2f cores.\n", used.Seconds()/time.Since(began).Seconds())
	return nil
}

// layOut returns each replica's listening socket, and for each role the addresses at which it reaches the replicas.
func layOut() (listeners []*os.File, routes [clientRole + 1][]string, err error) {
	for range replicas {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, routes, err
		}
		file, err := listener.File()
		if err != nil {
			return nil, routes, err
		}
		listeners = append(listeners, file)
		for from := range routes {
			routes[from] = append(routes[from], listener.Addr().String())
		}
	}
	between := func(a, b string, roundTrip time.Duration) link.Link {
		return link.Link{Sites: [2]string{a, b}, Shape: link.Shape{RoundTrip: roundTrip, BytesPerSecond: 125e6, Queue: 10 * time.Millisecond}}
	}
	const near, far = 2 * time.Millisecond, 12 * time.Millisecond
	network, err := link.New([]link.Link{between("east", "west", near), between("east", "south", far), between("west", "south", far)}, 1)
	node := func(slot int) link.Node { return link.Node{Name: strconv.Itoa(slot), Site: sites[slot]} }
	for from := range replicas {
		for to := 0; to < from && err == nil; to++ {
			if sites[from] != sites[to] {
				routes[from][to], err = network.Add(link.Route{From: node(from), To: node(to), Listen: "127.0.0.1:0", Target: routes[from][to]})
			}
		}
	}
	return listeners, routes, err
}
