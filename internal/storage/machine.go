package storage

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A machine is the state that the log determines. Nothing in it
// depends on the disk's progress.
type machine struct {
	applied  vsr.Base
	hash     digest
	settings Settings
	accounts *ledger.Accounts
	lacking  *checkpoint.Manifest // if set, the accounts are in here and await repair

	sealed      []*sealed // retained, oldest first; views share it, so it is only appended to
	sealedBytes int64
	open        *segment.Builder

	lastCheckpoint vsr.Index // the last entry on which a checkpoint fell

	// These start afresh at a checkpoint, which therefore need not store them.
	checkpointAge time.Duration
	entryBytes    int64

	corruption *corruption
}

func newMachine(supply segment.Supply) machine {
	return machine{settings: DefaultSettings(), accounts: ledger.NewAccounts(), open: segment.NewBuilder(1, supply), corruption: new(corruption)}
}

// restore returns the machine as it was at a checkpoint, but for its accounts.
func (s *Store) restore(k *kept) (machine, error) {
	settings, err := DecodeSettings(k.manifest.Settings)
	if err != nil {
		return machine{}, err
	}
	m := machine{
		applied: k.Base, hash: digest(k.manifest.Hash), settings: settings, accounts: ledger.NewAccounts(), lacking: k.manifest,
		open: segment.NewBuilder(k.manifest.End(), s.slabs), lastCheckpoint: k.Base.Index, checkpointAge: k.Base.Age, corruption: new(corruption),
	}
	for _, listed := range k.manifest.Segments {
		m.list(listed)
	}
	return m, nil
}

// list adds a segment that is on the disk.
func (m *machine) list(listed checkpoint.Segment) *sealed {
	restored := &sealed{Span: listed.Span}
	restored.ref.Store(&listed.Ref)
	m.sealed, m.sealedBytes = append(m.sealed, restored), m.sealedBytes+listed.Size
	return restored
}

// restoreWhole returns the machine as it was at a checkpoint.
func (s *Store) restoreWhole(k *kept) (m machine, err error) {
	if m, err = s.restore(k); err == nil {
		m.lacking = nil
		m.accounts, err = k.loader.Finish(k.manifest, s.blobs)
	}
	return m, err
}

func (m *machine) view() *view {
	return &view{
		applied: m.applied, hash: uint64(m.hash), settings: m.settings, accounts: m.accounts.Directory(), lacking: m.lacking,
		lastCheckpoint: m.lastCheckpoint, entryBytes: m.entryBytes, sealed: m.sealed, sealedBytes: m.sealedBytes, open: m.open.Image(), corruption: m.corruption,
	}
}

// execute carries out and records a first-time operation.
func (m *machine) execute(op *ledger.Op, route ledger.Route, e *vsr.Entry) ledger.Receipt {
	position := m.open.Span().End()
	outcome := ledger.TooManyAccounts
	if op.Kind != ledger.OpenAccount || m.hasRoomFor(op.ID) {
		outcome = m.accounts.Execute(op, &route)
	}
	parties := route.Parties
	m.open.Append(op, parties, outcome, e.Time, e.Age)
	if parties.Known() {
		m.hash.add(uint64(m.accounts.Balance(parties.Debit)) ^ bits.RotateLeft64(uint64(m.accounts.Balance(parties.Credit)), 32))
	}
	return ledger.Receipt{Position: position, Time: e.Time, Outcome: outcome}
}

func (m *machine) hasRoomFor(account ledger.ID) bool {
	return int64(m.accounts.Directory().Len()) < m.settings.AccountLimit() || m.accounts.Get(account) != nil
}

// advance ends the execution of an entry.
func (m *machine) advance(e *vsr.Entry, abridged int) {
	m.applied.Advance(e)
	m.hash.add(binary.LittleEndian.Uint64(e.Hash[:]))
	// A small entry still takes a whole block of the log that a checkpoint frees, and
	// an abridged transfer is as much for a restart to do again as any other.
	m.entryBytes += max(int64(len(e.Encoded())+abridged*ledger.ShortFormSavingBytes), min(vfs.BlockSize, m.settings.CheckpointBytes/vfs.BlockSize))
	m.hashSchedule()
}

// hashSchedule adds to the running hash the numbers that decide when segments end, checkpoints
// fall and history expires. The comparison of checkpoints can't guard these numbers: a replica
// whose checkpoints fall on other entries, or on none, has nothing to compare.
func (m *machine) hashSchedule() {
	s := &m.settings
	if s.Version == 0 {
		return // these are the release's defaults, and did not come from the log
	}
	for _, word := range [...]int64{
		m.entryBytes, int64(m.checkpointAge), m.sealedBytes,
		s.SegmentBytes, s.CheckpointBytes, s.ChunkBytes, s.RetainBytes, int64(s.RetainAge), s.MaxAccounts, int64(s.Version),
	} {
		m.hash.add(uint64(word))
	}
}

// checkpointDue reports whether a checkpoint falls on the entry just executed.
// The last clause lets a quiet log forget, too.
func (m *machine) checkpointDue(kind vsr.Kind) bool {
	return kind == vsr.KindCheckpoint || kind == vsr.KindSettings ||
		m.entryBytes >= m.settings.CheckpointBytes ||
		m.settings.RetainAge > 0 && m.applied.Age-m.checkpointAge >= m.settings.RetainAge
}

// seal ends the open segment, and returns it with the builder that holds its
// last bytes.
func (m *machine) seal() (*sealed, *segment.Builder) {
	builder := m.open
	builder.Seal()
	ended := &sealed{Span: builder.Span()}
	ended.image.Store(new(builder.Image()))
	m.sealed, m.sealedBytes = append(m.sealed, ended), m.sealedBytes+ended.Size
	m.open = builder.Next()
	return ended, builder
}

// expire applies retention, and returns the number of segments that it removed.
func (m *machine) expire() (count int) {
	for _, oldest := range m.sealed {
		if m.settings.kept().holds(m.sealedBytes-oldest.Size, m.applied.Age-oldest.LastAge) {
			break
		}
		m.sealedBytes, count = m.sealedBytes-oldest.Size, count+1
	}
	if count > 0 {
		m.sealed = slices.Clone(m.sealed[count:])
	}
	return count
}

// freeze begins a checkpoint. The open segment must be empty.
func (m *machine) freeze() *frozen {
	m.lastCheckpoint, m.checkpointAge, m.entryBytes = m.applied.Index, m.applied.Age, 0
	return &frozen{sealed: m.sealed, corruption: m.corruption, Writer: checkpoint.Writer{
		Manifest: checkpoint.Manifest{Base: m.applied, Hash: uint64(m.hash), Settings: m.settings.Encode(), Oldest: m.view().oldest()},
		Accounts: m.accounts.Snapshot(), ChunkBytes: int(m.settings.ChunkBytes),
	}}
}

// A digest is the running state hash. It takes in every entry's hash, every
// receipt, the balances that every transfer leaves, and the schedule of checkpoints.
// Each step is one-to-one in both the digest and the word, so one wrong word shows
// for ever after. It guards against bugs and failing memory, not against an attacker.
type digest uint64

func (d *digest) add(word uint64) {
	*d = digest(bits.RotateLeft64((uint64(*d)^word)*0x9e3779b97f4a7c15, 29))
}

func (d *digest) addReceipt(r *ledger.Receipt) { d.add(uint64(r.Position)<<8 | uint64(r.Outcome)) }
