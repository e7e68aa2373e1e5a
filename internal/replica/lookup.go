package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A search is the state of a read's look-up of its operations.
type search struct {
	searching  bool                // the search or the check of its absences has yet to end
	mayUseDisk bool                // the disk's queue has admitted a part, and so admits the others
	covers     vsr.Index           // an entry that was executed before the search began; zero if there has been no search
	expiry     statemachine.Expiry // at that time
	idsLeft    int                 // that have yet to be searched for
	skewed     bool                // the parts were read at different positions, and the answer names the earliest
}

// plain reports whether a read asks only for records. A retained record never changes, so such a read's
// ids may be searched for early, in parts, or together with those of other reads.
func (q *read) plain() bool {
	return len(q.Operations) > 0 && len(q.Accounts) == 0 && !q.Holds && q.retries == nil
}

// beginSearch queues a read that has operations.
func (s *reader) beginSearch(q *read) {
	count := len(q.Operations)
	q.search = search{searching: true, covers: s.applied(), expiry: s.machine.Expiry(), idsLeft: count}
	q.state = s.stateID()
	if q.plain() {
		q.answer = Answer{Operations: make([]*ledger.Record, count), OperationsAt: math.MaxUint64, digests: make([]uint64, count)}
	}
	if q.plain() {
		s.memory.push(q.whole(), s.now)
	} else {
		s.queueForDisk(q.whole())
	}
}

// queueForDisk queues a part for the disk's lane, or refuses its read. So a busy disk delays and fails no read that memory can answer.
func (s *reader) queueForDisk(part lookupPart) {
	part.mayUseDisk = part.mayUseDisk || s.disk.admits(part.Tenant, s.now)
	if !part.mayUseDisk {
		s.finish(part.read, ErrOverloaded)
	} else if !part.finished {
		s.disk.push(part, s.now)
	}
}

// startSearches begins the jobs that the queues and the scheduler allow.
func (s *reader) startSearches() {
	maxHeavy := heavyJobs
	if s.background.Overloaded() {
		maxHeavy = 1 // as for balances
	}
	for job := s.memory.next(s.now, maxHeavy); job != nil; job = s.memory.next(s.now, maxHeavy) {
		s.env.Go(work.Lookup, s.searchJob(&s.memory, job))
	}
	for len(s.disk.ids) > 0 && s.background.Allows(background.Lookup) {
		job := s.disk.next(s.now, heavyJobs)
		if job == nil {
			return
		}
		s.background.Go(background.Lookup, work.DiskLookup, s.searchJob(&s.disk, job))
	}
}

// A partResult is a part of a read, and what a job has found for it.
type partResult struct {
	lookupPart
	found Answer
	err   error
}

func (s *reader) searchJob(queue *lookupQueue, job *lookupJob) work.Job {
	var plain, others []partResult
	for _, part := range job.parts {
		s.endIfLate(part.read)
		switch {
		case part.finished:
		case part.plain():
			plain = append(plain, partResult{lookupPart: part})
		default:
			others = append(others, partResult{lookupPart: part})
		}
	}
	return func() func() {
		began := s.env.Now()
		var onDisk []lookupPart
		if queue == &s.memory {
			plain, onDisk = s.divideByDisk(plain, job.ids)
		}
		slices.SortStableFunc(plain, func(x, y partResult) int { return cmp.Compare(x.Space, y.Space) })
		for from, to := 0, 1; to <= len(plain); to++ {
			if to == len(plain) || plain[to].Space != plain[from].Space {
				s.searchTogether(plain[from:to], job.depth)
				from = to
			}
		}
		for i := range others {
			others[i].found, others[i].err = s.readWhole(&others[i].Query)
		}
		through, took := s.machine.State().Applied.Point, s.env.Now()-began
		return func() {
			s.readClock()
			queue.done(job, s.now, took)
			for _, part := range onDisk {
				s.queueForDisk(part)
			}
			for _, result := range append(plain, others...) {
				s.onSearched(&result, through)
			}
		}
	}
}

// divideByDisk separates the parts that memory can answer from those that need the disk. It runs in a job.
func (s *reader) divideByDisk(parts []partResult, maxIDs int) (inMemory []partResult, onDisk []lookupPart) {
	ids := make([]ledger.ScopedID, 0, maxIDs)
	for _, part := range parts {
		for _, id := range part.Operations[part.from:part.to] {
			ids = append(ids, ledger.ScopedID{ID: id, Party: part.Space})
		}
	}
	indexes, end := s.machine.OnDisk(ids), 0
	inMemory = parts[:0]
	for _, part := range parts {
		end += part.to - part.from
		part.ids, _ = slices.BinarySearch(indexes, end)
		indexes = indexes[part.ids:]
		if part.ids == 0 {
			inMemory = append(inMemory, part)
		} else {
			onDisk = append(onDisk, part.lookupPart)
		}
	}
	return inMemory, onDisk
}

// searchTogether makes one search for the parts of plain reads in one space, so that their reads of the disk overlap.
// If that fails, each part is searched for by itself, so that a damaged block fails only the reads that need it.
func (s *reader) searchTogether(parts []partResult, depth int) {
	if len(parts) == 0 {
		return
	}
	var ids []ledger.ID
	for _, part := range parts {
		ids = append(ids, part.Operations[part.from:part.to]...)
	}
	forgottenBefore := s.machine.LastUntraced()
	all, err := s.readWhole(&Query{Operations: ids, Space: parts[0].Space, Since: math.MaxUint64, depth: depth}) // each part has its own Since
	for i := range parts {
		part := &parts[i]
		switch count := part.to - part.from; {
		case err == nil:
			part.found = Answer{Operations: all.Operations[:count], OperationsAt: all.OperationsAt, digests: all.digests[:count]}
			all.Operations, all.digests = all.Operations[count:], all.digests[count:]
			s.markForgotten(&part.found, part.Space, part.Operations[part.from:part.to], part.Since)
			if s.forgotMeanwhile(forgottenBefore, part.Since) {
				s.searchTogether(parts[i:i+1], depth)
			}
		case len(parts) > 1:
			s.searchTogether(parts[i:i+1], depth)
		default:
			part.err = err
		}
	}
}

// markForgotten replaces each absence that may be that of a forgotten id.
func (s *reader) markForgotten(a *Answer, space ledger.Party, ids []ledger.ID, since ledger.Position) {
	forgotten := s.machine.Forgotten()
	for i, id := range ids {
		if a.Operations[i] == nil && forgotten.DoubtsAbsence(ledger.ScopedID{ID: id, Party: space}, since) {
			a.replaceRecord(i, &ledger.Record{Outcome: ledger.IDInDoubt, Op: ledger.Op{ID: id, Party: space}})
		}
	}
}

// forgotMeanwhile reports whether the first id at or after since was forgotten during a search. The search is
// then repeated, or its answer would put an id in doubt as of a position at which none was.
func (s *reader) forgotMeanwhile(forgottenBefore, since ledger.Position) bool {
	since = max(since, 1)
	return forgottenBefore < since && since <= s.machine.LastUntraced()
}

// readWhole answers a query that has operations. It runs in a job.
func (s *reader) readWhole(q *Query) (a Answer, err error) {
	forgottenBefore := s.machine.LastUntraced()
	if len(q.Accounts) > 0 {
		a.Accounts, a.AccountsAt, a.accountsOpened, err = s.machine.AccountsAndCount(q.Accounts)
	}
	switch {
	case err != nil:
	case q.imported:
		a.receipts, err = s.machine.ImportedReceipts(q.retries)
	case q.retries != nil:
		a.receipts, err = s.machine.LookupReceipts(q.retries)
	case q.Holds:
		a.Operations, a.Endings, a.OperationsAt, err = s.machine.Holds(q.Space.Scoped(q.Operations...))
	default:
		a.Operations, a.OperationsAt, err = s.machine.LookupAtDepth(q.Space.Scoped(q.Operations...), q.depth)
	}
	a.Seal()
	if err == nil {
		err = s.checkDeclines(q.Space, q.Operations, a.Operations)
	}
	if err == nil && q.retries == nil {
		s.markForgotten(&a, q.Space, q.Operations, q.Since)
	}
	if s.forgotMeanwhile(forgottenBefore, q.Since) {
		return s.readWhole(q)
	}
	return a, err
}

// checkDeclines reads the declined records again. No checksum has covered a record between its block and
// its digest, and a wrong "declined" would invite a second payment.
func (s *reader) checkDeclines(space ledger.Party, ids []ledger.ID, records []*ledger.Record) error {
	var declined []ledger.ID
	var outcomes []ledger.Outcome
	for i, record := range records {
		if record != nil && record.Outcome != ledger.Applied {
			declined, outcomes = append(declined, ids[i]), append(outcomes, record.Outcome)
		}
	}
	if len(declined) == 0 {
		return nil
	}
	again, _, err := s.machine.LookupScoped(space.Scoped(declined...))
	for i, record := range again {
		if record != nil && record.Outcome != outcomes[i] {
			return storage.ErrBusy
		}
	}
	return err
}

// onSearched adds a part's result to its read. After the last part, it has the read's absences checked.
func (s *reader) onSearched(part *partResult, through vsr.Point) {
	q := part.read
	if err := cmp.Or(part.err, s.checkState(q)); err != nil || q.finished {
		s.finish(q, err)
		return
	}
	if through.Index > q.through.Index {
		q.through = through
	}
	if q.plain() {
		copy(q.answer.Operations[part.from:], part.found.Operations)
		copy(q.answer.digests[part.from:], part.found.digests)
		q.skewed = q.skewed || q.idsLeft < len(q.Operations) && part.found.OperationsAt != q.answer.OperationsAt
		q.answer.OperationsAt = min(q.answer.OperationsAt, part.found.OperationsAt)
	} else {
		q.answer = part.found
	}
	q.idsLeft -= part.to - part.from
	if q.idsLeft == 0 {
		s.confirmAbsences(q)
	}
}

// extend brings the answers of early or skewed searches up to date. It runs in a job, and reports false if the searches must be repeated.
func (s *reader) extend(reads []*read) bool {
	var absent []ledger.ScopedID
	after := ledger.Position(math.MaxUint64)
	for _, q := range reads {
		if q.expiry != reads[0].expiry || slices.ContainsFunc(q.answer.Operations, q.expiry.MayChange) {
			return false
		}
		absent = q.appendMissing(absent)
		after = min(after, q.answer.OperationsAt)
	}
	found, last, ok := s.machine.Extend(absent, after, reads[0].expiry)
	for _, q := range reads {
		q.answer.OperationsAt = last
		for i, id := range q.Operations {
			if record := found[ledger.ScopedID{ID: id, Party: q.Space}]; record != nil {
				q.answer.replaceRecord(i, record)
				ok = ok && s.checkDeclines(q.Space, q.Operations[i:i+1], q.answer.Operations[i:i+1]) == nil
			}
		}
	}
	return ok
}
