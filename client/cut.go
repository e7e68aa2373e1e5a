package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/client/internal/balancer"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// The causes for which a cut can't be read or verified.
var (
	// ErrNoCut means that no cut has been made with the id.
	ErrNoCut = errors.New("no cut has that id")
	// ErrCutExpired means that the cut is neither among the latest four nor among the admins' latest four, and replicas keep no others.
	// An id that has left no receipt gets this error even if it never made a cut, and the message then says so.
	ErrCutExpired = errors.New("replicas keep only the latest four cuts")
	// ErrWrongDigest means that the records and accounts that were read do not give the cut's digest.
	ErrWrongDigest = errors.New("the digest does not match")
)

// A Digest is the SHA-256 of the previous cut's digest, the records since that cut, and a cut's open
// holds and accounts. docs/payments.md has the encoding.
type Digest [32]byte

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Digest) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(d) {
		return fmt.Errorf("%.80q is not a digest: give 64 hexadecimal digits", text)
	}
	*d = Digest(decoded)
	return nil
}

// A CutHeader describes a cut, and links it to the cut before.
type CutHeader struct {
	Position uint64
	Digest   Digest
	// These are zero for a log's first cut.
	PreviousPosition uint64
	PreviousDigest   Digest
}

// A CutPage is a part of a cut. The pages have first the open holds, by deadline and then by position, and
// after those the accounts, in the order of their opening.
type CutPage struct {
	CutHeader
	OpenHolds []Record
	Accounts  []Account
}

// Cut fixes every account and open hold as they are at the receipt's position, for [Client.ReadCut].
// The receipt and the errors are those of [Client.Transfer].
func (c *Client) Cut(ctx context.Context, id ID) (Receipt, error) {
	return c.submitOne(ctx, Op{Kind: KindCut, ID: id})
}

// ReadCut passes each page of a cut to visit, which may keep the page. There is at least one. When its replica
// fails, ReadCut resumes at another. It waits [Options.Timeout] for each page, on a connection of its own.
// The error is that of ctx or of visit, or may match [ErrNoCut] or [ErrCutExpired].
func (c *Client) ReadCut(ctx context.Context, id ID, visit func(CutPage) error) error {
	return c.readCut(ctx, id, func(p *page) error { return visit(CutPage{p.cutHeader(), p.records, p.accounts}) })
}

// BalanceAt reads one account of a cut, as for a statement. It returns nil, and no error, if the account had not been
// opened by then. The position is the cut's, and the errors are those of [Client.ReadCut].
func (c *Client) BalanceAt(ctx context.Context, cut, id ID) (account *Account, position uint64, err error) {
	if id == (ID{}) {
		return nil, 0, invalid(errors.New("the account's id is all zeros"))
	}
	p, err := c.fetchOnePage(ctx, variant{verb: pb.Verb_VERB_READ_CUT, account: id}, cut[:])
	if err != nil {
		return nil, 0, orCutExpired(err)
	}
	if len(p.accounts) > 0 {
		account = &p.accounts[0]
	}
	return account, p.cut.GetPosition(), nil
}

func (c *Client) readCut(ctx context.Context, id ID, visit func(*page) error) error {
	var visitErr error
	err := pager{
		variant: variant{verb: pb.Verb_VERB_READ_CUT}, first: id[:],
		advance: func(p *page) ([]byte, error) {
			if len(p.cut.GetNextPage()) == 0 {
				return nil, nil
			}
			return append(id[:], p.cut.GetNextPage()...), nil
		},
		visit: func(p *page) error {
			visitErr = visit(p)
			return visitErr
		},
	}.run(ctx, c)
	if visitErr != nil {
		return err
	}
	return orCutExpired(err)
}

func orCutExpired(err error) error {
	if expired, ok := errors.AsType[*ExpiredError](err); ok {
		return callError(false, &balancer.RemoteError{Message: expired.message, Cause: ErrCutExpired})
	}
	return err
}

func (p *page) cutHeader() CutHeader {
	header := CutHeader{Position: p.cut.GetPosition(), PreviousPosition: p.cut.GetPreviousPosition()}
	copy(header.Digest[:], p.cut.GetDigest())
	copy(header.PreviousDigest[:], p.cut.GetPreviousDigest())
	return header
}

// VerifyCut is [Client.ReadCut], but also reads the log since the previous cut, and computes the digest again.
// It fails with [ErrWrongDigest] if that differs from the cluster's, and with an [*ExpiredError] if some of
// those records have expired. visit may be nil.
//
// An auditor then compares the header's digest with the one that was handed over when the cut was made.
func (c *Client) VerifyCut(ctx context.Context, id ID, visit func(CutPage) error) (header CutHeader, err error) {
	var digest *ledger.Digest
	err = c.readCut(ctx, id, func(p *page) error {
		if p.redacted {
			return callError(false, fmt.Errorf("%w: a party sees only its own part of a cut, and so cannot compute the digest", ErrDenied))
		}
		if digest == nil {
			header = p.cutHeader()
			digest = ledger.NewDigest(header.PreviousDigest)
			if err := c.digestRecords(ctx, digest, header); err != nil {
				return fmt.Errorf("read the records since the cut at position %d: %w", header.PreviousPosition, err)
			}
			digest.AddCut(ledger.Position(header.Position), ledger.ID(id))
		}
		p.digestContents(digest)
		if visit == nil {
			return nil
		}
		return visit(CutPage{header, p.records, p.accounts})
	})
	if err != nil {
		return CutHeader{}, err
	}
	if computed := Digest(digest.Sum()); computed != header.Digest {
		return CutHeader{}, fmt.Errorf("%w: the cluster says %v, and its records and accounts give %v", ErrWrongDigest, header.Digest, computed)
	}
	return header, nil
}

// digestRecords adds the records between a cut and the one before. A log's first cut covers no records.
func (c *Client) digestRecords(ctx context.Context, digest *ledger.Digest, cut CutHeader) error {
	if cut.PreviousPosition == 0 {
		return nil
	}
	return c.readLog(ctx, LogQuery{From: cut.PreviousPosition + 1, Through: cut.Position - 1}, func(p *page) error {
		list, record := streamcodec.Unpack(p.packed), ledger.Record{}
		for range p.records {
			list.Record(&record)
			digest.AddRecord(&record)
		}
		return nil
	})
}

func (p *page) digestContents(digest *ledger.Digest) {
	list, hold, account := streamcodec.Unpack(p.packed), ledger.Record{}, ledger.Account{}
	for range p.records {
		list.Record(&hold)
		digest.AddHold(&hold)
	}
	for range p.accounts {
		list.Account(&account)
		digest.AddAccount(&account)
	}
}
