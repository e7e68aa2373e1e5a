package node

import (
	"errors"
	"log/slog"
	"reflect"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestACorruptSettingsVersionDoesNotPinOldRevocations(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store, err := statemachine.Open(memfs.New(), statemachine.Options{AwaitConfirmation: true})
	check(err)
	defer store.Close()
	r := revoker{credentials: &pki.Credentials{}, logger: slog.New(slog.DiscardHandler)}
	execute := func(entries ...*vsr.Entry) {
		t.Helper()
		for _, e := range entries {
			_, _, err := store.Apply([]*vsr.Entry{e}, false)
			check(err)
			for store.State().FlushDue {
				check(store.Flush())
			}
			r.follow(store)
		}
	}
	var log []*vsr.Entry
	var head vsr.Point
	appendEntry := func(e vsr.Entry, body []byte) *vsr.Entry {
		e.Index, e.Parent = head.Index+1, head.Hash
		sealed := e.Seal(body)
		log, head = append(log, sealed), sealed.Point
		return sealed
	}
	settings := statemachine.DefaultSettings()
	revoke := func(name string) *vsr.Entry {
		settings = settings.Successor(1)
		settings.Revoked, err = statemachine.NewRevocations(map[string]time.Time{name: time.Unix(5, 0)})
		check(err)
		return appendEntry(vsr.Entry{Kind: vsr.KindSettings}, settings.Encode())
	}

	execute(appendEntry(vsr.Entry{Kind: vsr.KindFounding, Roster: &vsr.Roster{Log: vsr.LogID{1}}}, settings.Encode()))
	settings = store.State().Settings
	execute(revoke("first"))
	// The bit flips just after the machine has checked its settings, so the machine publishes the corrupt version.
	machine := reflect.ValueOf(store).Elem()
	published := machine.FieldByName("snapshot")
	published = reflect.NewAt(published.Type(), published.Addr().UnsafePointer()).MethodByName("Load").Call(nil)[0].Elem()
	for _, state := range []reflect.Value{machine.FieldByName("state"), published} {
		*(*uint64)(state.FieldByName("settings").FieldByName("Version").Addr().UnsafePointer()) ^= 1 << 40
	}
	r.follow(store)
	if _, _, err := store.Apply([]*vsr.Entry{appendEntry(vsr.Entry{Kind: vsr.KindOperations}, nil)}, false); !errors.Is(err, storage.ErrDamaged) {
		t.Fatalf("the next entry got %v", err)
	}

	check(store.RollBack())
	execute(log[0])
	if r.enforced != settings.Revoked {
		t.Errorf("during the repair, the list is %v", r.enforced.Cutoffs())
	}
	execute(log[1:]...)
	execute(revoke("second"))
	if r.enforced != settings.Revoked {
		t.Errorf("after the repair and a new revocation, the list is %v", r.enforced.Cutoffs())
	}
}
