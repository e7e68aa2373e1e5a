package client

import (
	"context"
	"encoding/binary"
	"fmt"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Tail hands committed records to visit, in order and without gaps, from a
// position on, or from the oldest that is retained if that is 0. It follows the
// log from replica to replica, and waits out any outage.
//
// It returns only with an error: that of ctx, that of visit, an [*ExpiredError]
// if retention has passed the next position, or one that no retry can mend.
//
// Each Tail has a connection of its own, so that it delays no other call. visit
// may keep the records, and may take as long as it likes.
func (c *Client) Tail(ctx context.Context, from uint64, visit func([]Record) error) error {
	options := c.options
	options.LogID = c.LogID()
	reader, err := New(options)
	if err != nil {
		return err
	}
	defer reader.Close()
	defer context.AfterFunc(c.life, func() { reader.Close() })()

	pages := make(chan result[Record], 1)
	fetch := func() {
		done := pageFunc(func(records []Record, err error) { pages <- result[Record]{items: records, err: err} })
		reader.enqueue(pb.Verb_VERB_READ_LOG, never, 1, binary.MaxVarintLen64, done,
			func(b []byte) []byte { return binary.AppendUvarint(b, from) })
	}
	for fetch(); ; {
		var page result[Record]
		select {
		case page = <-pages:
		case <-ctx.Done():
			return ctx.Err()
		}
		if page.err != nil {
			return page.err
		}
		for _, record := range page.items {
			if from != 0 && record.Position != from {
				return fmt.Errorf("a replica sent position %d in place of %d", record.Position, from)
			}
			from = record.Position + 1
		}
		fetch() // the next page travels while this one is visited
		if len(page.items) == 0 {
			continue
		}
		if err := visit(page.items); err != nil {
			return err
		}
	}
}
