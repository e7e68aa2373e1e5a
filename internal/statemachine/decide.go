package statemachine

import "github.com/ledgerlog/ledgerlog/internal/ledger"

// Deciding and appending are the third and fourth stages of execution: see apply.go. Both run for one entry at a time.

// decide gives each of an entry's operations its receipt, and changes the accounts as the new ones say. It appends
// the indexes of the new operations to fresh. Their positions follow the end of history.
func (s *replicatedState) decide(fresh []int32, g *group, l *lookups, e *groupEntry) []int32 {
	rules, maxAccounts, d := s.rules(), accountLimit(s.settings.MaxAccounts), &s.decision
	next := s.history.Open().Span().End()
	for i := e.from; i < e.to; i++ {
		if i%ledger.Stride == 0 {
			s.accounts.Warm(g.ops[i:min(i+ledger.Stride, len(g.ops))], l.resolved[i:])
		}
		receipt, first := &l.receipts[i], int(l.firstCopy[i])
		switch {
		case receipt.Outcome != 0: // the id was found in history, or its second is closed
		case first != i: // the id came earlier in this group
			*receipt = receiptForUsedID(l.receipts[first], g.expanded(i).Equal(g.expanded(first)))
		default:
			if !l.resolved[i].Known() {
				g.expanded(i)
			}
			s.accounts.Decide(d, &g.ops[i], &l.resolved[i], maxAccounts)
			if rules.Decline != nil && d.Outcome == ledger.Applied {
				d.Outcome = rules.Decline(&g.ops[i])
			}
			s.accounts.Apply(d)
			if digest, ok := s.accounts.BalanceDigest(d); ok {
				s.hash.add(digest)
			}
			*receipt = ledger.Receipt{Position: next, Time: e.Time, Outcome: d.Outcome}
			fresh = append(fresh, int32(i))
			next++
		}
		if l.sealed && rules.HashesRecords {
			receipt.Seal() // before the running hash, so that no moment is uncovered
		}
		s.hash.addReceipt(receipt, rules)
	}
	return fresh
}

// appendRecords adds the records of an entry's new operations to history. It reads no account.
func (s *replicatedState) appendRecords(fresh []int32, g *group, l *lookups, e *groupEntry) {
	open, hashesRecords := s.history.Open(), s.rules().HashesRecords
	for _, i := range fresh {
		record := s.records.append(open, &g.ops[i], l.resolved[i].Parties, l.receipts[i].Outcome, e.Time, e.Age)
		if hashesRecords {
			s.hash.add(record)
		}
		s.unindexed = append(s.unindexed, g.ids[i])
	}
}

// indexNewest adds the ids of the newest records to the id index.
func (s *replicatedState) indexNewest() {
	s.history.IndexNewest(s.unindexed)
	s.unindexed = s.unindexed[:0]
}
