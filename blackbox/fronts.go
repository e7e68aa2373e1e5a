package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unicode"
)

// With -fronts, three fronts take a part of every kind of call, during every episode. Two are left in peace, and are held to every
// rule. The third suffers one fault after another, whatever is done to the replicas meanwhile, and may fail calls but never answer wrongly.
// Now and then it gets a rest, in which it must serve again.

// The fronts' endpoints follow those of the machines.
const harmedFront = machines + 2

const faultsBetweenRests = 8

// frontMayFail reports whether the harmed front suffered a fault during a call, or had not had time to recover from one.
func (k *checker) frontMayFail(c *Call) (harmed bool) {
	for _, n := range k.Notes {
		switch {
		case n.Kind == fault && strings.HasSuffix(n.Text, "-front") && n.At <= c.End:
			harmed = true
		case n.Kind == mended && n.At <= c.Start:
			harmed = false
		}
	}
	return harmed
}

func frontEndpoints() []int {
	if !*withFronts {
		return nil
	}
	return []int{machines, machines + 1, harmedFront}
}

// frontOf returns the name of the front at which a call was made, or "".
func frontOf(via string) string {
	if at, _ := strconv.Atoi(strings.TrimLeftFunc(via, unicode.IsLetter)); at >= machines {
		return frontName(at)
	}
	return ""
}

// checkEntrances checks that each record names a front, or none, as some attempt that was not refused had it.
func (k *checker) checkEntrances() {
	for _, e := range k.Entrances {
		if w := k.writes[e.ID]; w != nil {
			k.tested["front"]++
			if !slices.Contains(w.fronts, e.Front) {
				k.fail("front", "%s is recorded with the front %q, and can have come only through %q", e.ID, e.Front, w.fronts)
			}
		}
	}
}

func frontName(at int) string { return fmt.Sprint("front-", at) }

func (c *cluster) frontConfig() string { return filepath.Join(c.root, "fronts.toml") }

// startFronts returns once all serve. They run until stopFronts is called.
func (c *cluster) startFronts() {
	text := c.describe(c.all())
	for _, at := range frontEndpoints() {
		text = fmt.Appendf(text, "[[front]]\nname = %q\nclient = %q\n", frontName(at), clientAddress(at))
	}
	must(os.WriteFile(c.frontConfig(), text, 0o600))
	ctx, cancel := context.WithCancel(context.Background())
	c.endFronts = cancel
	for _, at := range frontEndpoints() {
		run(*binaryPath, "certs", "--config", c.frontConfig(), "front", frontName(at))
		run(*binaryPath, "fronts", "allow", "--config", c.frontConfig(), frontName(at), "--writers", "write,surge,leaked,read,"+adminName)
	}
	way := new([2]link)
	proxies := c.proxyClientPorts(ctx, way)
	harm := make(chan struct{})
	c.harmFront = func() { close(harm) }
	for _, at := range frontEndpoints() {
		c.fronts.Go(func() {
			draw := rand.New(rand.NewPCG(*seed, 1<<33))
			for ctx.Err() == nil {
				if at == harmedFront {
					c.runFront(ctx, at, []string{"--replicas", strings.Join(proxies, ",")}, func(p *os.Process) { c.harmAgainAndAgain(ctx, harm, draw, p, way) })
				} else {
					c.runFront(ctx, at, nil, func(*os.Process) { <-ctx.Done() })
				}
			}
		})
	}
	for _, at := range frontEndpoints() {
		for began := time.Now(); !c.endpoints[at].ready(); time.Sleep(pause) {
			if time.Since(began) > resumeLimit {
				must(fmt.Errorf("%s did not become ready: see %s", frontName(at), c.log(at)))
			}
		}
	}
	c.frontsInUse.Store(new(frontEndpoints()))
}

// stopFronts ends the fronts, which belong to one log, and would have to be started and allowed again for another.
func (c *cluster) stopFronts() {
	if c.endFronts != nil {
		c.frontsInUse.Store(nil)
		c.endFronts()
		c.fronts.Wait()
	}
}

// runFront runs one process of a front for as long as meanwhile takes, and then kills it. It must not have ended by itself, unless on SIGTERM.
func (c *cluster) runFront(ctx context.Context, at int, flags []string, meanwhile func(*os.Process)) {
	log, err := os.OpenFile(c.log(at), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(err)
	defer log.Close()
	cmd := exec.CommandContext(ctx, *binaryPath, append([]string{"front", "--config", c.frontConfig(), "--name", frontName(at)}, flags...)...)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if cmd.Start() != nil {
		return // ctx has ended; anything else shows as a front that is never ready
	}
	meanwhile(cmd.Process)
	_ = cmd.Process.Kill() // it may have ended
	_ = cmd.Wait()         // the exit code says why
	code := cmd.ProcessState.ExitCode()
	c.observe("crash", false, code > 0 || code == 0 && at != harmedFront, "%s exited by itself, with %d: see %s", frontName(at), code, c.log(at))
}

// harmAgainAndAgain injects faults into a front once it may begin, and returns when the front is to be killed.
func (c *cluster) harmAgainAndAgain(ctx context.Context, begin <-chan struct{}, draw *rand.Rand, p *os.Process, way *[2]link) {
	select {
	case <-begin:
	case <-ctx.Done():
	}
	wait := func(limits ...time.Duration) {
		sleep(ctx, time.Duration(draw.Int64N(int64(limits[draw.IntN(len(limits))]))))
	}
	for wait(3 * time.Second); ctx.Err() == nil; wait(2 * time.Second) {
		how := []string{"kill", "terminate", "freeze", "freeze", "cut", "mute", "deafen", "deafen"}[draw.IntN(8)]
		c.frontFaults++
		if !*restless && c.frontFaults%faultsBetweenRests == 0 {
			sleep(ctx, promptLimit)
			c.note(mended, "")
			sleep(ctx, promptLimit)
		}
		c.note(fault, "%s-front", how)
		switch how {
		case "kill":
			return
		case "terminate":
			_ = p.Signal(syscall.SIGTERM) // runFront judges how it ends
			wait(2 * time.Second)
			return
		case "freeze":
			_ = p.Signal(syscall.SIGSTOP)
			wait(300*time.Millisecond, 2*time.Second, 8*time.Second)
			_ = p.Signal(syscall.SIGCONT)
		default:
			c.change(func() { way[0].cut, way[1].cut = how != "deafen", how != "mute" })
			wait(300*time.Millisecond, 2*time.Second, 8*time.Second)
			if draw.IntN(2) == 0 { // what it has sent then arrives after its death
				_ = p.Kill()
				defer c.change(func() { *way = [2]link{} })
				return
			}
			c.change(func() { *way = [2]link{} })
		}
	}
}

// proxyClientPorts returns an address for each slot's client port. Bytes go there by way[0], and come back by way[1].
func (c *cluster) proxyClientPorts(ctx context.Context, way *[2]link) (addresses []string) {
	for slot := range slots {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(err)
		context.AfterFunc(ctx, func() { listener.Close() })
		addresses = append(addresses, listener.Addr().String())
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				far, err := net.Dial("tcp", clientAddress(slot))
				if err != nil {
					near.Close()
					continue
				}
				c.change(func() { c.conns[near], c.conns[far] = true, true })
				go c.carry(near, far, &way[0])
				go c.carry(far, near, &way[1])
			}
		}()
	}
	return addresses
}
