package statemachine

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// stateAt returns the state at a checkpoint, without loading the accounts. If the checkpoint is
// nil, it returns the state of the empty log.
func (m *Machine) stateAt(c *storage.OpenCheckpoint) (replicatedState, error) {
	if c == nil {
		return replicatedState{release: m.release, settings: DefaultSettings(), accounts: ledger.NewAccounts(), history: m.store.NewAppender(nil)}, nil
	}
	if err := m.release.Stored().Check(c.Base.Roster.Version); err != nil {
		return replicatedState{}, err
	}
	settings, err := DecodeSettings(c.Contents.Settings)
	if err != nil {
		return replicatedState{}, err
	}
	spent, err := decodeSpentIDs(c.Contents.SpentIDs)
	if err != nil {
		return replicatedState{}, err
	}
	timeline, err := TimelineOf(c.Contents)
	if err != nil {
		return replicatedState{}, err
	}
	return replicatedState{
		timeline:       timeline,
		spent:          spent,
		thinning:       spent.resumeThinning(),
		release:        m.release,
		applied:        c.Base,
		hash:           runningHash(c.Contents.Hash),
		settings:       settings,
		accounts:       ledger.NewAccounts(),
		unloaded:       c.Contents,
		history:        m.store.NewAppender(c.Contents),
		lastCheckpoint: c.Base.Index,
		checkpointAge:  c.Base.Age,
	}, nil
}

// load returns the state at a checkpoint, with its accounts.
func (m *Machine) load(c *storage.OpenCheckpoint) (replicatedState, error) {
	state, err := m.stateAt(c)
	if err != nil {
		return state, err
	}
	state.unloaded = nil
	if state.accounts, state.cuts, err = loadAccounts(c.Loader, c.Contents, m.options); err != nil {
		return state, err
	}
	state.onAccountsRestored(c.Contents)
	return state, nil
}

// resume sets the state from the best checkpoint on the disk.
func (m *Machine) resume() error {
	accountsDamaged, err := m.store.Resume(func(c *storage.OpenCheckpoint) (err error) {
		m.state, err = m.load(c)
		return err
	})
	if newest := m.store.Newest(); err == nil && (newest == nil || accountsDamaged) {
		m.state, err = m.stateAt(newest)
	}
	return err
}

// replaceState switches to another state while readers may be running.
func (m *Machine) replaceState(state replicatedState) {
	m.executing.Lock()
	defer m.executing.Unlock()
	m.state = state
	m.publish()
}

// ensureAccounts loads the accounts if the state lacks them. It returns [storage.ErrDamaged] while
// they await repair.
func (m *Machine) ensureAccounts() error {
	manifest := m.state.unloaded
	if manifest == nil {
		return nil
	}
	blobs := m.store.Blobs()
	if !holdsAll(blobs, manifest.Loaded()) {
		return storage.ErrDamaged
	}
	accounts, cuts, err := readAccounts(blobs, manifest, m.options)
	if err != nil {
		return storage.AsDamage(err)
	}
	m.executing.Lock()
	defer m.executing.Unlock()
	m.state.accounts, m.state.cuts, m.state.unloaded = accounts, cuts, nil
	m.state.onAccountsRestored(manifest)
	m.publish()
	return nil
}

func holdsAll(blobs *blob.Store, refs []blob.Ref) bool {
	return !slices.ContainsFunc(refs, func(ref blob.Ref) bool { return !blobs.Has(ref) })
}

// RollBack returns to the newest confirmed checkpoint, or to the empty log if there is none. It
// discards all that was derived from later entries, in memory and on disk. The caller then
// applies those entries again. RollBack belongs on Apply's lane, and must not run beside Compact.
//
// If the checkpoint's accounts are corrupt, Apply returns [storage.ErrDamaged] until they are repaired.
func (m *Machine) RollBack() error {
	err := m.store.RollBack(func(c *storage.OpenCheckpoint) error {
		restored, err := m.stateAt(c)
		if err != nil {
			return err
		}
		m.replaceState(restored)
		return nil
	})
	if err != nil {
		return err
	}
	defer m.prefetch.dropBefore(^vsr.Index(0))
	return m.loadUnlessDamaged()
}

// loadUnlessDamaged is ensureAccounts, but leaves corrupt accounts for Apply to report.
func (m *Machine) loadUnlessDamaged() error {
	if err := m.ensureAccounts(); !errors.Is(err, storage.ErrDamaged) {
		return err
	}
	return nil
}

// BeginInstall makes a peer's checkpoint the target of an install, and lists the blobs to copy.
// The checkpoint's manifest must already be on disk. See [storage.Store.BeginInstall].
func (m *Machine) BeginInstall(c storage.Checkpoint) (storage.Plan, error) {
	shrinking := false
	plan, err := m.store.BeginInstall(c, func(manifest *checkpoint.Manifest) error {
		settings, err := DecodeSettings(manifest.Settings)
		if err == nil {
			m.copiedRevocations.Store(&KnownRevocations{settings.Revoked, settings.Fronts, settings.Version, c.Base.Index})
			m.copiedArchive.Store(&knownArchive{settings.Archive.URL, c.Base.Roster.Log, c.Base.Index})
			shrinking = hasThinningBacklog(manifest, settings, m.release)
		}
		return err
	})
	plan.Shrinking = shrinking
	return plan, err
}

// Install replaces the state with a checkpoint whose blobs are all on disk, durably and atomically.
// If execution has already reached the checkpoint, Install only ends the install. After
// [storage.ErrDamaged] nothing has changed, except that the blob at fault is no longer held.
//
// A machine that has a state drops its accounts before it loads the new ones. If those are corrupt, it is as after [Machine.RollBack].
func (m *Machine) Install(c storage.Checkpoint) error {
	if c.Base.Index <= m.state.applied.Index {
		m.store.AbortInstall()
		return nil
	}
	restore := m.stateAt
	if m.store.MayLoadAhead() {
		restore = m.load
	}
	var restored replicatedState
	load := func(copied *storage.OpenCheckpoint) (err error) {
		if restored, err = restore(copied); err != nil {
			return err
		}
		return m.checkContinuedBy(&snapshot{history: restored.history.Snapshot()})
	}
	err := m.store.Install(c, load, func() {
		m.replaceState(restored)
		m.prefetch.dropBefore(^vsr.Index(0)) // every search so far was of the old history
	})
	if err != nil {
		return err
	}
	return m.loadUnlessDamaged()
}
