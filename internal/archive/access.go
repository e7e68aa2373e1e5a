package archive

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

const accessDir = "access"

// An access descriptor has the roster and settings of a checkpoint. A snapshot is written after its segments, and after the
// whole of any backlog. No record may be restored without the revocations that preceded it, so this descriptor is written first.
type access struct {
	Base     []byte `json:"base"`
	Settings []byte `json:"settings"`
}

// PublishAccess writes the roster and settings of a checkpoint.
func (a Archive) PublishAccess(ctx context.Context, m *checkpoint.Manifest) error {
	return publish(ctx, a, a.momentName(accessDir, Moment{m.End() - 1, m.Base.Index}), access{m.Base.Append(nil), m.Settings})
}

// Accesses lists the checkpoints that [Archive.PublishAccess] has written: those that a snapshot has superseded, and the later ones.
func (v Inventory) Accesses(ctx context.Context) (superseded, later []Moment, _ error) {
	all, err := v.listMoments(ctx, accessDir, 0)
	if n := len(v.Snapshots); n > 0 {
		superseded = before(all, Moment{v.Snapshots[n-1].Position, v.Snapshots[n-1].Entry + 1})
	}
	return superseded, all[len(superseded):], err
}

// AccessAt returns a manifest that has only its Base and Settings.
func (a Archive) AccessAt(ctx context.Context, at Moment) (*checkpoint.Manifest, error) {
	name := a.momentName(accessDir, at)
	stored, err := readDescriptor[access](ctx, a, name)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(stored.Base)
	m := &checkpoint.Manifest{Base: vsr.ReadBase(r), Settings: stored.Settings}
	return m, naming(name, r.Finish())
}

// checkNewestAccess reads the only access descriptor that a restore needs.
func (v Inventory) checkNewestAccess(ctx context.Context) error {
	_, later, err := v.Accesses(ctx)
	if len(later) > 0 {
		_, err = v.AccessAt(ctx, later[len(later)-1])
	}
	return err
}
