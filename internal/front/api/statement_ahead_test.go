package api

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
)

func TestAPageThatIsReadAheadGoesOnceToTheReaderOfItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ahead readAhead
		page, reader, q := new(history.Statement), new(tenant), &statementQuery{lines: 1000}
		key := q.key(reader, []byte("token"))
		read := func() (*history.Statement, error) { return page, nil }
		expect := func(when string, key pageKey, want *history.Statement) {
			t.Helper()
			if got, err := ahead.take(t.Context(), key); got != want || err != nil {
				t.Errorf("%s: got %p and %v, want %p", when, got, err, want)
			}
		}
		ahead.start(key, read)
		expect("another reader", q.key(new(tenant), []byte("token")), nil)
		expect("another token", q.key(reader, []byte("other")), nil)
		for _, other := range []statementQuery{{lines: 999}, {lines: 1000, newestFirst: true}, {lines: 1000, account: [16]byte{1}}} {
			expect("another query", other.key(reader, []byte("token")), nil)
		}
		expect("the reader", key, page)
		expect("a retry", key, nil)

		ofParty := q.key(&tenant{party: 7}, []byte("token"))
		ahead.start(ofParty, read)
		expect("a party", ofParty, nil)

		ahead.start(key, func() (*history.Statement, error) { return nil, errors.New("no turn") })
		synctest.Wait()
		expect("after a failure", key, nil)

		for i := range byte(2 * maxPagesAhead) {
			ahead.start(q.key(reader, []byte{i}), read)
		}
		ofAnother := q.key(new(tenant), []byte("token"))
		ahead.start(ofAnother, read)
		expect("beside a greedy reader", ofAnother, page)
		expect("the last that has room", q.key(reader, []byte{maxPagesAhead/2 - 1}), page)
		expect("one too many", q.key(reader, []byte{maxPagesAhead / 2}), nil)
		for range 2 * maxPagesAhead {
			ahead.start(q.key(new(tenant), nil), read)
		}
		ahead.mu.Lock()
		held := len(ahead.pages)
		ahead.mu.Unlock()
		if held != maxPagesAhead {
			t.Errorf("many readers hold %d pages", held)
		}
		time.Sleep(2 * pageAheadLifetime)
		expect("too late", q.key(reader, []byte{0}), nil)
	})
}
