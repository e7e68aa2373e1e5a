package main

import (
	"context"
	"os"
	"os/exec"
	"time"
)

// This file has the episode in which a copy of the cluster takes payments of its own, and then meets the real cluster.

// copyMeets starts snapshots of the members on other machines, two of them perhaps blank. Those five can't tell that they are
// not the cluster after a power cut, so they must go on: that is the one limit of the promises. When they then meet
// the real cluster, it must go on and lose nothing, and the copy must keep its payment.
//
// The first meeting is drawn. The second is the worst: it looks to two real members like their return after a `resume`.
func (c *cluster) copyMeets(s []int) {
	c.swappable = true
	c.freshDisks(s...)
	s = c.shuffled(c.members)
	c.playMeeting(s, meeting{snapshots: 3 + 2*c.draw.IntN(2), bothWays: c.draw.IntN(2) == 0})
	c.heal()
	c.playMeeting(c.shuffled(c.members), meeting{snapshots: 3, bothWays: true, absent: true})
}

// A meeting is one way in which three machines of a copy meet the other two real members.
type meeting struct {
	snapshots int  // how many of the copy's disks are not blank
	bothWays  bool // the two members also reach the copy, in place of the other three members
	absent    bool // they are down from before the copy starts until the meeting, and the real cluster then cannot reach them
}

func (c *cluster) playMeeting(s []int, m meeting) {
	snapshots := s[:m.snapshots]
	for _, slot := range s {
		must(os.RemoveAll(c.data(former(slot))))
		must(os.RemoveAll(c.file("watermark", former(slot))))
	}
	for _, slot := range snapshots {
		c.takeImage(slot)
		imageDir(c.file("image", slot), c.data(former(slot)))
		copyDir(c.file("image-watermark", slot), c.file("watermark", former(slot)))
	}
	c.note(fault, "copy the cluster, from snapshots of %v", snapshots)
	c.note(steady, "")
	defer c.note(unsteady, "")
	if m.absent {
		c.outliveImages() // or the two would hold nothing that the copy lacks
		c.kill(s[3:]...)
	}
	c.startCopy(s)
	paid := c.askCopy(single(write, markedTransfer()), s[:3], resumeLimit)
	c.observe("copy-starts", answered, paid.Answer, "a write to five machines that seem to have had a power cut: %s", paid.Error)
	if paid.Answer != answered {
		return
	}
	time.Sleep(time.Second)
	holders := c.holdersOf(paid.Op, former(s[0]), former(s[1]), former(s[2]))

	c.meet(s, m)
	c.expect(unhalted)
	time.Sleep(forkTime)
	c.expect(unhalted)
	if m.bothWays && !m.absent { // members that hear no primary cannot stop a copy: that is within the limit too
		late := c.askCopy(single(write, markedTransfer()), s[:3], patience)
		c.observe("both-serve", false, late.Answer == answered, "the copy took a write, %v after it began to hear the real cluster", forkTime)
	}

	c.end(upTo(machines)[twin:]...)
	c.mend()
	c.reset()
	c.expectBranchKept(paid, holders, s)
}

func (c *cluster) startCopy(s []int) {
	for _, slot := range s {
		c.launch(former(slot), slot, c.config())
	}
}

// meet switches off two of the copy's machines, so that the other three reach the real members in those slots.
func (c *cluster) meet(s []int, m meeting) {
	c.note(fault, "join the copies of %v to the real %v, as %+v", s[:3], s[3:], m)
	c.end(former(s[3]), former(s[4]))
	c.alter(s[:3], s[3:], func(l *link) { l.crosses = true })
	if m.bothWays {
		c.alter(s[3:], s[:3], func(l *link) { l.toFormer = true })
		c.reset()
	}
	if m.absent {
		c.alter(c.others(s[3:]...), s[3:], func(l *link) { l.cut = true })
		c.start(s[3:]...)
	}
}

// askCopy sends a request to the copy's machines in turn, until one answers. The record is of the real cluster, and gets none of these calls.
func (c *cluster) askCopy(r request, slots []int, limit time.Duration) (call Call) {
	for began, i := c.now(), 0; call.Answer != answered && (c.now() < began+limit || i < len(slots)); i++ {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		c.endpoints[former(slots[i%len(slots)])].send(ctx, viaJSON, &r)
		cancel()
		call = r.calls[0]
		time.Sleep(pause)
	}
	return call
}

// expectBranchKept checks that the copy's payment is still on each disk that had it. If its bytes can't be found,
// the replica may have compressed them. The copy is then started by itself, and must find the payment.
func (c *cluster) expectBranchKept(paid Call, holders, s []int) {
	kept := len(holders) > 0 && len(c.holdersOf(paid.Op, holders...)) == len(holders)
	if !kept {
		c.startCopy(s)
		found := c.askCopy(single(lookup, Op{ID: paid.Op.ID}), s, resumeLimit)
		kept = found.Entry == paid.Entry
	}
	c.observe("branch-kept", true, kept, "the copy still has %+v, which was on the disks of processes %v", paid.Entry, holders)
}

// markedTransfer returns a transfer whose memo can be found in a file. Its accounts do not exist.
func markedTransfer() Op {
	op := transferOf("marked.0", "marked.1", 1)
	op.Memo = randomID()
	return op
}

// holdersOf returns the processes in whose files a marked transfer can be seen.
func (c *cluster) holdersOf(op Op, processes ...int) (holders []int) {
	for _, p := range processes {
		if exec.Command("grep", "-rqaF", op.Memo, c.data(p)).Run() == nil {
			holders = append(holders, p)
		}
	}
	return holders
}
