package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	pipelineMinBytes = 16 << 10
	pipelineMaxBytes = 8 << 20
	// pipelineToil is how many election timeouts a full pipeline takes to execute.
	pipelineToil = 2
)

// The pipeline is what the primary has proposed and not yet executed.
//
// [admission] is each replica's estimate of what is worth sending, and a batch that it
// lets in by mistake can still be refused. One that has been proposed can't: it must be
// executed before anything later, wanted or not. So the pipeline holds only as much as
// was executed in the last moments of [toil]. That starts small, doubles with each round
// trip as TCP's window does, and shrinks when execution slows, but not when clients do.
type pipeline struct {
	entries []proposedEntry // in log order
	bytes   int
	earned  int
}

type proposedEntry struct {
	point     vsr.Point
	bytes     int
	proposals []proposal
}

// newPipeline has room for an entry on trust, which lapses like the rest.
func newPipeline() pipeline { return pipeline{earned: entryBytes} }

// narrow gives up all but that much.
func (p *pipeline) narrow() { p.earned = min(p.earned, entryBytes) }

// room returns how many more bytes may be proposed.
func (p *pipeline) room() int { return min(pipelineMinBytes+p.earned, pipelineMaxBytes) - p.bytes }

func (p *pipeline) push(e proposedEntry) { p.entries, p.bytes = append(p.entries, e), p.bytes+e.bytes }

// pop removes the first entry, if execution has reached it.
func (p *pipeline) pop(executed vsr.Index) (e proposedEntry, ok bool) {
	if len(p.entries) == 0 || p.entries[0].point.Index > executed {
		return e, false
	}
	e, p.entries[0], p.entries = p.entries[0], proposedEntry{}, p.entries[1:]
	p.bytes -= e.bytes
	return e, true
}

// truncate forgets what was proposed in an earlier view, beyond today's log. It has been
// replaced, so it will never be executed, and must not keep the pipeline full.
func (p *pipeline) truncate(head vsr.Index) {
	for n := len(p.entries); n > 0 && p.entries[n-1].point.Index > head; n-- {
		p.entries, p.bytes = p.entries[:n-1], p.bytes-p.entries[n-1].bytes
	}
}

// earn counts an entry that was executed, whoever proposed it: a new primary knows its pace.
func (p *pipeline) earn(e *vsr.Entry) { p.earned = min(p.earned+len(e.Body), pipelineMaxBytes) }

// age lets some of what was earned lapse, for toil that has been spent.
func (p *pipeline) age(spent, election time.Duration) {
	p.earned -= int(float64(p.earned) * spent.Seconds() / (pipelineToil * election).Seconds())
}
