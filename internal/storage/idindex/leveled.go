package idindex

// leveled plans a compaction that keeps each partition in [Options.Levels] sorted levels of one run
// each, in place of one leveled run under tiered ones. The oldest level is left to full compactions.
// A middle level takes in the newer runs once they are a levelRatio-th of its size, and the newest
// level takes in each new run at once.
func (p *planner) leveled() *compactionPlan {
	const levelRatio = 6
	if p.levels < 2 || !p.need.fewerReads || p.mode != serving {
		return nil
	}
	for _, list := range p.runs.lists[:partitions] {
		stretches := p.stretches(list)
		if len(list) <= p.levels || len(stretches) != 1 || len(stretches[0]) <= p.levels {
			continue
		}
		runs := stretches[0][1:]
		for level := 2; level < p.levels && spanOf(runs[1:]).size()*levelRatio < runs[0].span.size(); level++ {
			runs = runs[1:]
		}
		if plan := p.plan(runs, runs[0].partition); plan != nil {
			return plan
		}
	}
	return nil
}
