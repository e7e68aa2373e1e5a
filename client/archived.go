package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// maxArchiveLookups bounds the look-ups in the archive that a client has under way, since each has a connection.
const maxArchiveLookups = 4

// A lookup is a [waiter] that asks about its expired ids again if the cluster has an archive. It does so on a connection
// of its own. On the client's usual connection, a slow bucket would look like a slow replica, and delay writes.
type lookup struct {
	recordsFunc
	client   *Client
	ctx      context.Context
	deadline time.Time // zero for the default
	after    afterRange
}

func (l *lookup) deliver(a *answer, from, to int) {
	records := a.records[from:to:to]
	var ids []byte
	var expired []**Record
	for i := 0; a.archived && i < len(records); i++ {
		if r := records[i]; r != nil && r.Expired() && (r.Position != 0 || r.Op.ID.isUUIDv7()) { // the archive indexes no other id
			ids, expired = append(ids, r.Op.ID[:]...), append(expired, &records[i])
		}
	}
	if ids == nil {
		l.recordsFunc.deliver(a, from, to)
		return
	}
	go func(position uint64) {
		if err := l.complete(ids, expired, position); err != nil {
			l.fail(err)
		} else {
			l.recordsFunc(records, position, recordsError(records))
		}
	}(a.position)
}

func (l *lookup) fail(err error) { l.recordsFunc.fail(lookupError{err}) }

// A lookupError matches [ErrRefused], as the error of any read does. It leaves out that error's words, which would seem to deny the payment.
type lookupError struct{ error }

func (e lookupError) Error() string {
	return "the look-up has failed, which says nothing about the id: " + strings.TrimPrefix(e.error.Error(), ErrRefused.Error()+": ")
}

func (e lookupError) Unwrap() error { return e.error }

// complete replaces some records, which were read at a position, by what the archive knows. The second look-up is
// at a later position, by which an id in doubt may have run. So only what was already true at the first position counts.
func (l *lookup) complete(ids []byte, records []**Record, position uint64) error {
	party := (*records[0]).Party
	asked := variant{verb: pb.Verb_VERB_ARCHIVE_LOOKUPS, space: space{party, party != 0}}
	return l.client.askArchive(l.ctx, l.deadline, callTraits{variant: asked, after: l.after}, ids, len(records), func(p *page) {
		for i, record := range records {
			if found := p.found[i]; found == nil || found.Position != 0 && found.Position <= position {
				*record = found
			}
		}
	})
}

// errAskArchive ends the first part of a read of a hold, if the archive may know more.
var errAskArchive = errors.New("the hold may be archived")

// archivedHold reads a hold again, with the archive.
func (c *Client) archivedHold(ctx context.Context, in space, id ID) (hold *HoldStatus, position uint64, err error) {
	deadline, _ := ctx.Deadline()
	err = c.askArchive(ctx, deadline, callTraits{variant: variant{verb: pb.Verb_VERB_ARCHIVE_HOLD, space: in}}, id[:], 2, func(p *page) {
		position = p.position
		if found := (HoldStatus{p.found[0], p.found[1]}); found != (HoldStatus{}) {
			hold = &found
		}
	})
	return hold, position, err
}

// askArchive makes a request whose answer is some number of records. A deadline of zero is the default.
func (c *Client) askArchive(ctx context.Context, deadline time.Time, asked callTraits, ids []byte, records int, visit func(*page)) error {
	if deadline.IsZero() {
		deadline = time.Now().Add(c.options.Timeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := c.archiveLookups.Acquire(ctx, 1)
	if err == nil {
		defer c.archiveLookups.Release(1)
		err = pager{
			variant: asked.variant, after: asked.after, first: ids, deadline: deadline,
			advance: func(*page) ([]byte, error) { return nil, nil },
			visit: func(p *page) error {
				if len(p.found) != records {
					return errors.New("a replica has not answered for every id")
				}
				visit(p)
				return nil
			},
		}.run(ctx, c)
	}
	if err != nil && !errors.Is(err, ErrRefused) {
		return callError(false, fmt.Errorf("the archive could not be read: %w", err))
	}
	return err
}
