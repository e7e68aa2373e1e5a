//go:build linux

package main

import (
	"crypto/sha256"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	entryGap   = 300 * time.Microsecond // the least time between entries
	forwardGap = entryGap / 3
	idleWait   = 10 * time.Millisecond

	accounts = 10_000_000
	// An operation has the time at which it was due (8 bytes), which is also its receipt, and two accounts (4 each). The rest is padding.
	opBytes, receiptBytes = 96, 8
	// A batch's header has its gateway's slot (1 byte), its connection there (1), and its length (4).
	batchHeaderBytes = 6
	keptEntries      = 4096
)

// flushOrder puts first the peers that complete the nearest quorum.
var flushOrder = [replicas]int{2, 3, 0, 1, 4}

// A replica follows ledgerlog's normal operation. Every replica is a gateway for its own clients. It learns of commits from
// its peers' stored frames, and answers once a second replica has executed the entry too.
type replica struct {
	*options
	slot   int
	poller *poller
	peers  [replicas]*conn // nil for itself, and for a slot that is absent
	disk   *diskLog

	queue     []byte // batches that are in no entry, and were not forwarded
	queueSent time.Time
	entries   [keptEntries][]byte
	unwritten []byte
	balances  [][2]int64
	receipts  []byte

	// These are indexes of entries.
	head, writing, applied, answered int64
	durable, executed                [replicas]int64
}

// serve runs a replica until it fails or is killed.
func serve(o *options, slot int, addresses []string) (err error) {
	r := &replica{options: o, slot: slot, balances: make([][2]int64, accounts)}
	clear(r.balances) // so that no operation waits for a page
	if r.poller, err = newPoller(); err != nil {
		return err
	}
	if r.disk, err = newDiskLog(o.dir, r.poller); err != nil {
		return err
	}
	if err := r.connect(addresses); err != nil {
		return err
	}
	runtime.LockOSThread()
	err = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	for handle, wait := r.handle, idleWait; err == nil; {
		err = r.poller.poll(wait, handle)
		wakeAt := r.sendQueue(time.Now())
		err = errors.Join(err, r.store())
		r.execute()
		r.answer()
		wait = time.Until(wakeAt)
	}
	return err
}

// connect dials the lower slots, and accepts the higher slots and the clients.
func (r *replica) connect(addresses []string) error {
	config, err := serverConfig()
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	clients := len(slices.DeleteFunc(r.gateways(), func(slot int) bool { return slot != r.slot }))
	for i := range replicas - 1 + clients {
		var c *conn
		role := i
		if i < r.slot {
			c, err = dial(addresses[i], r.slot)
		} else {
			c, role, err = accept(listener, config)
		}
		if err != nil {
			return err
		}
		if role < replicas && !r.absent(role) {
			r.peers[role] = c
		}
		if err := r.poller.add(c); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) handle(c *conn, f frame) {
	switch f.kind {
	case request:
		r.queue = append(le.AppendUint32(append(r.queue, byte(r.slot), byte(c.id)), uint32(len(f.body))), f.body...)
	case forward:
		r.queue = append(r.queue, f.body...)
	case entry:
		r.appendEntry(f.body)
	case stored:
		r.durable[f.from] = f.index
	case hashed:
		r.executed[f.from] = f.index
	case reply: // only clients get those
	}
}

func (r *replica) appendEntry(body []byte) {
	r.head++
	kept := &r.entries[r.head%keptEntries]
	*kept = append((*kept)[:0], body...)
	digest := sha256.Sum256(body)
	r.unwritten = append(append(r.unwritten, digest[:]...), body...)
}

// send gives a frame to the peers that want it.
func (r *replica) send(f frame, wants func(slot int) bool) {
	f.from = r.slot
	for _, to := range flushOrder {
		if c := r.peers[to]; c != nil && wants(to) {
			c.put(f)
			c.flush()
		}
	}
}

// sendQueue makes an entry of the queue, or forwards the queue, unless that is too soon. It returns when to try again.
func (r *replica) sendQueue(now time.Time) time.Time {
	gap := forwardGap
	if r.slot == primarySlot {
		gap = entryGap
	}
	switch due := r.queueSent.Add(gap); {
	case len(r.queue) == 0:
		return now.Add(idleWait)
	case now.Before(due):
		return due
	case r.slot == primarySlot:
		r.appendEntry(r.queue)
		r.send(frame{kind: entry, body: r.queue}, func(int) bool { return true })
	default:
		r.send(frame{kind: forward, body: r.queue}, func(to int) bool { return to == primarySlot })
	}
	r.queue, r.queueSent = r.queue[:0], now
	return now.Add(idleWait)
}

// store announces a write that has ended, and begins the next. The far replica is in no nearest quorum but its own.
func (r *replica) store() error {
	if r.disk.busy.Load() {
		return nil
	}
	if r.writing > r.durable[r.slot] {
		r.durable[r.slot] = r.writing
		r.send(frame{kind: stored, index: r.writing}, func(to int) bool {
			return r.slot != farSlot && (to != farSlot || sites[r.slot] == sites[primarySlot])
		})
	}
	if r.head == r.writing {
		return nil
	}
	err := r.disk.begin(r.unwritten)
	r.writing, r.unwritten = r.head, r.unwritten[:0]
	return err
}

// eachBatch passes visit the batches of an entry.
func (r *replica) eachBatch(index int64, visit func(gateway, client int, ops []byte)) {
	for rest := r.entries[index%keptEntries]; len(rest) > 0; {
		end := batchHeaderBytes + le.Uint32(rest[2:])
		visit(int(rest[0]), int(rest[1]), rest[batchHeaderBytes:end])
		rest = rest[end:]
	}
}

// execute applies the committed entries, and sends their hash to the replicas that rely on this one for a second opinion.
func (r *replica) execute() {
	sorted := r.durable
	slices.Sort(sorted[:])
	commit := min(sorted[replicas-quorum], r.head)
	if commit <= r.applied {
		return
	}
	var digest [sha256.Size]byte
	for r.applied < commit {
		r.applied++
		r.eachBatch(r.applied, func(_, _ int, ops []byte) {
			for ; len(ops) > 0; ops = ops[opBytes:] {
				r.balances[le.Uint32(ops[8:])%accounts][0]--
				r.balances[le.Uint32(ops[12:])%accounts][0]++
			}
		})
		digest = sha256.Sum256(r.entries[r.applied%keptEntries])
	}
	r.send(frame{kind: hashed, index: r.applied, body: digest[:8]}, func(to int) bool {
		if to == farSlot {
			return sites[r.slot] != sites[primarySlot]
		}
		return to == neighbour(r.slot) || r.absent(neighbour(to)) && r.slot == primarySlot
	})
}

func (r *replica) answer() {
	for confirmed := min(r.applied, slices.Max(r.executed[:])); r.answered < confirmed; {
		r.answered++
		r.eachBatch(r.answered, func(gateway, client int, ops []byte) {
			if gateway != r.slot {
				return
			}
			for r.receipts = r.receipts[:0]; len(ops) > 0; ops = ops[opBytes:] {
				r.receipts = append(r.receipts, ops[:receiptBytes]...)
			}
			r.poller.conns[client].put(frame{kind: reply, body: r.receipts})
		})
	}
	for _, c := range r.poller.conns {
		c.flush()
	}
}
