package statemachine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The replica that shortens is up to date. Another meets the same entries many at a
// time, and prefetches them before it has opened their accounts.
func TestShortTransfersMeanTheSameToAReplicaThatLags(t *testing.T) {
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 0))
		load := workload{rng: rng, accounts: 40}
		want := model{latest: map[ledger.ID]ledger.Position{}, accounts: map[ledger.ID]ledger.Account{}}
		gateway, lagging := open(t, memfs.New(), Options{}), open(t, memfs.New(), Options{})
		var log chain
		founding := log.next(vsr.KindFounding, DefaultSettings().Encode())
		applyAll(t, gateway, founding)
		applyAll(t, lagging, founding)
		for range 20 {
			var entries []*vsr.Entry
			var receipts [][]ledger.Receipt
			for range 1 + rng.IntN(12) {
				ops, body := make([]ledger.Op, 1+rng.IntN(6)), []byte(nil)
				for i := range ops {
					ops[i] = load.next()
					body = ops[i].Append(body)
				}
				e := log.next(vsr.KindOperations, gateway.Shorten(body))
				got := applyAll(t, gateway, e)
				for i, op := range ops {
					if receipt := want.submit(op, e.Time, 1); got[i] != receipt {
						t.Fatalf("seed %d: %+v got %+v, want %+v", seed, op, got[i], receipt)
					}
				}
				entries, receipts = append(entries, e), append(receipts, got)
			}
			if rng.IntN(2) == 0 && lagging.QueuePrefetch(entries) {
				check(t, lagging.Prefetch())
			}
			_, got, err := lagging.Apply(entries, true)
			check(t, err)
			if !slices.EqualFunc(got, receipts, slices.Equal) {
				t.Fatalf("seed %d: the lagging replica answered %v, and the other %v", seed, got, receipts)
			}
		}
	}
}

// The first attempt named an account that did not exist, and the retry can be shortened.
func TestAPrefetchDoesNotJudgeARetryWhoseAccountItLacks(t *testing.T) {
	var log chain
	gateway, lagging := open(t, memfs.New(), Options{}), open(t, memfs.New(), Options{})
	early := transfer(9, 0, 1)
	entries := []*vsr.Entry{log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(0), early), log.operations(opening(1))}
	applyAll(t, gateway, entries...)
	applyAll(t, lagging, entries[:2]...)
	entries = append(entries[2:], log.next(vsr.KindOperations, gateway.Shorten(early.Append(nil))))
	lagging.QueuePrefetch(entries)
	check(t, lagging.Prefetch())
	if got := applyAll(t, lagging, entries...)[0]; !got.Duplicate || got.Outcome != ledger.UnknownCreditAccount {
		t.Errorf("the retry got %+v", got)
	}
}

func TestAnOrdinalThatNamesNobodyMovesNoMoney(t *testing.T) {
	var log, other chain
	s, broken := open(t, memfs.New(), Options{}), open(t, memfs.New(), Options{})
	applyAll(t, broken, other.next(vsr.KindFounding, DefaultSettings().Encode()), other.operations(opening(0), opening(1)))
	op, second := transfer(9, 0, 1), opening(1)
	applyAll(t, s, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(0)),
		log.next(vsr.KindOperations, append(second.Append(nil), broken.Shorten(op.Append(nil))...)))
	if record := must(s.Records(3, 0))[0]; record.Op.ID != op.ID || record.Outcome == ledger.Applied {
		t.Errorf("history has %+v", record)
	}
}
