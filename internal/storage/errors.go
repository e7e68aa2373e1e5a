package storage

import (
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

var (
	// ErrDamaged says that the answer lies in data that is corrupt or missing.
	// [Store.Damaged] lists that data, and the call will work after a repair.
	ErrDamaged = errors.New("stored data is damaged and awaits repair from a peer: ask another replica, or try again")
	// ErrBusy says that the id index is being rebuilt, so it can't prove that an id is absent.
	ErrBusy = errors.New("the id index is being rebuilt: ask another replica, or try again")
)

// An ExpiredError says that retention has removed the position that was asked for.
type ExpiredError struct {
	Oldest Position // the first position that is still retained
}

func (e *ExpiredError) Error() string {
	return fmt.Sprintf("that position has expired: the oldest retained position is %d", e.Oldest)
}

// IsDamage reports whether an error is about a blob or a segment that a peer can replace.
func IsDamage(err error) bool {
	return errors.Is(err, blob.ErrDamaged) || errors.Is(err, blob.ErrMissing) || errors.Is(err, segment.ErrDamaged)
}

// AsDamage wraps an error in [ErrDamaged] if [IsDamage] holds for it. Other errors are unchanged.
func AsDamage(err error) error {
	if IsDamage(err) {
		return fmt.Errorf("%w (%w)", ErrDamaged, err)
	}
	return err
}

// IsFatal reports whether an error will outlast any repair or wait.
func IsFatal(err error) bool {
	return err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrBusy)
}

// ErrReplaced reports that the cluster has gone on without history that this disk holds as committed, which
// only a cold start that lost writes can cause. The disk may have the only copy of those writes, so the store
// has changed nothing.
var ErrReplaced = vsr.ErrReplaced
