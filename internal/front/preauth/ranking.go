package preauth

import "container/heap"

// A ranking is an indexed priority queue of sources. Its exported methods implement [heap.Interface].
type ranking struct {
	before  func(a, b *source) bool
	sources []*source
	index   map[*source]int // in sources
}

func newRanking(before func(a, b *source) bool) ranking {
	return ranking{before: before, index: map[*source]int{}}
}

func (r *ranking) first() *source { return r.sources[0] }

// update must be called after each change to a source. It adds, moves or removes the source.
func (r *ranking) update(s *source, belongs bool) {
	switch i, present := r.index[s]; {
	case present && belongs:
		heap.Fix(r, i)
	case present:
		heap.Remove(r, i)
	case belongs:
		heap.Push(r, s)
	}
}

func (r *ranking) Len() int           { return len(r.sources) }
func (r *ranking) Less(i, j int) bool { return r.before(r.sources[i], r.sources[j]) }

func (r *ranking) Swap(i, j int) {
	r.sources[i], r.sources[j] = r.sources[j], r.sources[i]
	r.index[r.sources[i]], r.index[r.sources[j]] = i, j
}

func (r *ranking) Push(s any) {
	r.index[s.(*source)] = len(r.sources)
	r.sources = append(r.sources, s.(*source))
}

func (r *ranking) Pop() any {
	last := len(r.sources) - 1
	s := r.sources[last]
	r.sources[last], r.sources = nil, r.sources[:last]
	delete(r.index, s)
	return s
}
