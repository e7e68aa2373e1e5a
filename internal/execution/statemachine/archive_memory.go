package statemachine

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// ArchiveMemory is what the log knows of its archives besides the present progress. Branches of a log share its part of
// a bucket, and once history has expired, nothing else tells this branch's segments from another's. Only execution
// changes it, and it is zero before [legacy.Rules.RemembersArchives].
type ArchiveMemory struct {
	archives   [16]rememberedArchive // the latest first
	skipped    pairs                 // the first and last positions of ranges that expired in no archive, the latest first
	signatures pairs                 // the index and hash of the first note in each view, the latest first
	signedIn   vsr.View              // the view of the latest signature
	released   ledger.Position       // see [ArchiveNote.Released]; each checkpoint clears it
}

type rememberedArchive struct {
	mark      uint64          // see [ArchiveProgress.Mark]
	through   ledger.Position // any segment up to here is this branch's
	announced pairs           // the later segments that this branch may have written, the latest first, as fingerprints
	last      Anchor          // the last announced segment that is within through, and was not skipped
}

// An ArchiveNote is what an uploader tells the log before its batch is verified. Executing a note twice, or late, does no harm.
type ArchiveNote struct {
	// Released is the last position that may expire: the bucket has just been found to hold the history
	// that is due, through here. It counts only while the progress has this Serial.
	Released ledger.Position
	Serial   uint64

	// Own is the last position through which the archive with this Mark has been found to hold only this branch's segments.
	Own  ledger.Position
	Mark uint64

	announced pairs
}

// Announce is a write-ahead record of the segments whose descriptors are about to be written.
func (n *ArchiveNote) Announce(segments []checkpoint.Segment) {
	var list []pair
	for _, s := range segments {
		list = append(list, s.Fingerprint())
	}
	n.announced = pairsOf(list)
}

// An Anchor is the fingerprint of the last segment that a branch is known to have in an archive. Branches never
// meet again, so an archive that has this segment has the branch's history before it too. The zero Anchor names no segment.
type Anchor = checkpoint.Fingerprint

// AnchorOf returns the anchor of the segment that ends at a position.
func AnchorOf(last ledger.Position, ref blob.Ref) Anchor { return checkpoint.FingerprintOf(last, ref) }

func (m *ArchiveMemory) of(mark uint64) rememberedArchive {
	if i := slices.IndexFunc(m.archives[:], func(each rememberedArchive) bool { return each.mark == mark }); i >= 0 {
		return m.archives[i]
	}
	return rememberedArchive{mark: mark}
}

// remember adds to what is known of the archive that has a mark.
func (m *ArchiveMemory) remember(mark uint64, through ledger.Position, announced pairs) {
	if mark == 0 {
		return
	}
	known, fresh := m.of(mark), announced.list()
	known.through = max(known.through, through)
	older := slices.DeleteFunc(known.announced.list(), func(p pair) bool { return slices.Contains(fresh, p) })
	all := append(fresh, older...)
	for _, p := range all {
		if end := ledger.Position(p[0]); known.last.Last() < end && end <= known.through && m.SkippedWithin(end, end) == 0 {
			known.last = p
		}
	}
	known.announced = pairsOf(slices.DeleteFunc(all, func(p pair) bool { return p[0] <= uint64(known.through) }))
	others := slices.DeleteFunc(slices.Clone(m.archives[:]), func(each rememberedArchive) bool { return each.mark == mark })
	copy(m.archives[:], slices.Insert(others, 0, known))
}

func (r rememberedArchive) vouchesFor(segment pair) bool {
	return segment[0] <= uint64(r.through) || slices.Contains(r.announced.list(), segment)
}

// updateMemory runs after an entry that may have changed the progress, or have had a note.
func (a *Archive) updateMemory(before ArchiveProgress, e *groupEntry) {
	m, now, note := &a.Memory, a.Progress, cmp.Or(e.archived, new(ArchiveEntry)).Note
	if note != (ArchiveNote{}) {
		m.sign(e.Entry)
	}
	m.remember(before.Mark, before.Through, "")
	m.remember(note.Mark, note.Own, note.announced)
	var reached ledger.Position
	for _, each := range m.archives {
		reached = max(reached, each.through)
	}
	if reached != 0 && now.From > reached+1 {
		m.skipped = pairsOf(slices.Insert(m.skipped.list(), 0, pair{uint64(reached + 1), uint64(now.From - 1)}))
	}
	m.remember(now.Mark, now.Through, "")
	if note.Serial == now.Serial {
		m.released = max(m.released, note.Released)
	}
	m.released = min(m.released, now.Through)
	if now.Serial != before.Serial && now.Through >= a.SkipThrough {
		a.SkipThrough = 0 // the bucket works again, so history must be read back again before it expires
	}
}

// sign is given each entry that has a note. A copy of the cluster begins a view of its own, so its signatures differ from then on.
func (m *ArchiveMemory) sign(e *vsr.Entry) {
	if e.View != m.signedIn {
		signature := pair{uint64(e.Index), binary.LittleEndian.Uint64(e.Hash[:])}
		m.signatures, m.signedIn = pairsOf(slices.Insert(m.signatures.list(), 0, signature)), e.View
	}
}

// Signatures identify this branch of the log to its archives, the latest first.
func (a *Archive) Signatures() [][2]uint64 { return a.Memory.signatures.list() }

// MayHaveSigned reports whether a signature is one of this branch's, or is older than all that the branch remembers.
func (a *Archive) MayHaveSigned(signature [2]uint64) bool {
	own := a.Signatures()
	return slices.Contains(own, signature) || len(own) == MaxAnnounced && signature[0] < own[len(own)-1][0]
}

// RestoredFrom records, for a new log's founding entry, that history through a position has come from the archive that has a mark.
func (a *Archive) RestoredFrom(mark uint64, through ledger.Position, last Anchor) {
	a.Memory.remember(mark, through, pairsOf([]pair{last}))
}

// Released returns the last position that may expire at the next checkpoint without an operator's leave.
func (a *Archive) Released() ledger.Position { return a.Memory.released }

// VerifiedIn returns the last position that this branch of the log has verified in the archive that has a mark.
func (a Archive) VerifiedIn(mark uint64) ledger.Position {
	through := a.Memory.of(mark).through
	if mark == a.Progress.Mark {
		through = max(through, a.Progress.Through)
	}
	return through
}

// VouchesFor reports whether this branch has verified or announced a segment in the archive that has a mark.
func (a *Archive) VouchesFor(mark uint64, last ledger.Position, ref blob.Ref) bool {
	return a.Memory.of(mark).vouchesFor(AnchorOf(last, ref))
}

// AnchorIn returns this branch's anchor in the archive that has a mark.
func (a *Archive) AnchorIn(mark uint64) Anchor { return a.Memory.of(mark).last }

// Knows reports whether the log remembers all that a note says of segments.
func (a *Archive) Knows(n ArchiveNote) bool {
	known := a.Memory.of(n.Mark)
	return n.Own <= known.through && !slices.ContainsFunc(n.announced.list(), func(p pair) bool { return !known.vouchesFor(p) })
}

// SkippedWithin returns the end of a range that expired in no archive and overlaps some positions, or zero.
// Whatever a bucket has in such a range, this branch has not verified.
func (m *ArchiveMemory) SkippedWithin(first, last ledger.Position) ledger.Position {
	for _, p := range m.skipped.list() {
		if p[0] <= uint64(last) && uint64(first) <= p[1] {
			return ledger.Position(p[1])
		}
	}
	return 0
}

func (m *ArchiveMemory) append(b []byte) []byte {
	for _, each := range m.archives {
		b = wire.AppendBytes(wire.AppendUvarints(b, each.mark, uint64(each.through)), []byte(each.announced))
		b = wire.AppendUvarints(b, each.last[:]...)
	}
	b = wire.AppendUvarints(wire.AppendBytes(b, []byte(m.signatures)), uint64(m.signedIn))
	return wire.AppendUvarints(wire.AppendBytes(b, []byte(m.skipped)), uint64(m.released))
}

func readArchiveMemory(r *wire.Reader) (m ArchiveMemory) {
	for i := range m.archives {
		m.archives[i] = rememberedArchive{r.Uvarint(), ledger.Position(r.Uvarint()), readPairs(r), pair{r.Uvarint(), r.Uvarint()}}
	}
	m.signatures, m.signedIn = readPairs(r), vsr.View(r.Uvarint())
	m.skipped, m.released = readPairs(r), ledger.Position(r.Uvarint())
	return m
}

// Encode returns the body of an entry that has only the note. No progress follows another with the serial zero.
func (n ArchiveNote) Encode() []byte { return n.Append(ArchiveProgress{}.Encode()) }

// Append encodes n.
func (n ArchiveNote) Append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendUvarints(b, uint64(n.Released), n.Serial, uint64(n.Own), n.Mark), []byte(n.announced))
}

// ReadArchiveNote decodes what [ArchiveNote.Append] wrote.
func ReadArchiveNote(r *wire.Reader) ArchiveNote {
	return ArchiveNote{ledger.Position(r.Uvarint()), r.Uvarint(), ledger.Position(r.Uvarint()), r.Uvarint(), readPairs(r)}
}

type pair = [2]uint64

// pairs is a bounded list. It is kept encoded, so that [Settings] stay comparable.
type pairs string

const (
	pairBytes = 16
	// MaxAnnounced is how many segments of one archive may be announced and not verified. Older announcements are forgotten.
	MaxAnnounced = 256
)

// pairsOf keeps the start of a list that is too long.
func pairsOf(list []pair) pairs {
	var b []byte
	for _, p := range list[:min(len(list), MaxAnnounced)] {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, p[0]), p[1])
	}
	return pairs(b)
}

func (p pairs) list() (list []pair) {
	for b := range slices.Chunk([]byte(p), pairBytes) {
		list = append(list, pair{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])})
	}
	return list
}

func readPairs(r *wire.Reader) pairs {
	b := r.Bytes()
	r.Require(len(b)%pairBytes == 0 && len(b) <= MaxAnnounced*pairBytes)
	return pairs(b)
}
