package statemachine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestALateChangeOfSettingsChangesNothing(t *testing.T) {
	fs, log := memfs.New(), &chain{}
	s := open(t, fs, tiny)
	applyAll(t, s, log.next(vsr.KindFounding, small.Encode()))
	founded := s.State().Settings
	first, rival := founded.Successor(1), founded.Successor(2)
	first.MaxAccounts, rival.MaxAccounts = 10, 20
	applyAll(t, s, log.next(vsr.KindSettings, first.Encode()))

	for later := 1; later <= rememberedChanges; later++ {
		latest := s.State().Settings.Successor(3)
		latest.MaxAccounts = int64(100 + later)
		for _, settings := range []Settings{latest, first, rival} {
			applyAll(t, s, log.next(vsr.KindSettings, settings.Encode()))
		}
		check(t, s.Close())
		s = open(t, fs, tiny)
		got := s.State().Settings
		if got != latest {
			t.Fatalf("got %+v, want %+v", got, latest)
		}
		wantFirst, wantRival := error(nil), ErrSettingsConflict
		if later == rememberedChanges {
			wantFirst, wantRival = ErrChangeForgotten, ErrChangeForgotten
		}
		if !errors.Is(got.Outcome(first.Change()), wantFirst) || !errors.Is(got.Outcome(rival.Change()), wantRival) {
			t.Errorf("%d changes later, the winner is told %v and the loser %v", later, got.Outcome(first.Change()), got.Outcome(rival.Change()))
		}
	}
}

func TestARevocationOutlivesRetentionAndArrivesWithTheManifest(t *testing.T) {
	settings := small
	settings.RetainBytes = 1024
	settings.Revoked = must(NewRevocations(map[string]time.Time{"shop": time.Unix(5, 0)}))
	settings.Fronts = must(settings.Fronts.With(delegation.Grant{Front: "front-1", Writers: []string{"shop"}}))
	donor, s := open(t, memfs.New(), tiny), open(t, memfs.New(), tiny)
	applyAll(t, donor, payments(&chain{}, settings, 60)...)
	if donor.State().Oldest == 1 {
		t.Fatal("no history expired")
	}
	c := donor.State().Checkpoint
	must(s.store.Blobs().Put(must(donor.store.Blobs().ReadAll(c.Manifest)), int(c.Manifest.ChunkBytes)))
	must(s.BeginInstall(c))
	if known := s.Revocations(); known.SettingsVersion != 1 || known.List.Cutoffs()["shop"].Unix() != 5 || known.Fronts != settings.Fronts {
		t.Errorf("a store that has begun to copy knows %v, of version %d", known.List.Cutoffs(), known.SettingsVersion)
	}
}

func TestTheListOfRevocationsIsBounded(t *testing.T) {
	const fitting = MaxRevocationBytes / 22 // for names of 16 bytes
	cutoffs := map[string]time.Time{}
	for i := range fitting {
		cutoffs[fmt.Sprintf("client-%09d", i)] = time.Unix(2e9, 0)
	}
	full := small
	full.Revoked = must(NewRevocations(cutoffs))
	if must(DecodeSettings(full.Encode())) != full {
		t.Error("a full list does not decode to itself")
	}
	cutoffs["one-name-too-many"] = time.Unix(2e9, 0)
	if _, err := NewRevocations(cutoffs); !strings.Contains(fmt.Sprint(err), "is full, at 2978 names: use `ledgerlog certs unrevoke`") {
		t.Errorf("a list beyond its bound gives the error %v", err)
	}
}

func TestRetentionImpactForetellsWhatIsDeleted(t *testing.T) {
	for _, c := range []struct {
		name          string
		before, after storage.Retention
		idle          time.Duration
		shortens      bool
	}{
		{name: "first limits that history is within", after: storage.Retention{Bytes: 1 << 40, Age: time.Hour}},
		{name: "raised limits", before: storage.Retention{Bytes: 1024, Age: time.Hour}, after: storage.Retention{Bytes: 2048, Age: 2 * time.Hour}},
		{name: "lifted limits", before: storage.Retention{Bytes: 1024, Age: time.Hour}},
		{name: "a first size that history exceeds", after: storage.Retention{Bytes: 1024}, shortens: true},
		{name: "a first age that history exceeds", after: storage.Retention{Age: time.Hour}, idle: 2 * time.Hour, shortens: true},
		{name: "a lower size", before: storage.Retention{Bytes: 1 << 40}, after: storage.Retention{Bytes: 1 << 30}, shortens: true},
		{name: "a lower age", before: storage.Retention{Age: time.Hour}, after: storage.Retention{Age: time.Minute}, shortens: true},
	} {
		settings := small
		settings.RetainBytes, settings.RetainAge = c.before.Bytes, c.before.Age
		s, log := open(t, memfs.New(), tiny), &chain{}
		applyAll(t, s, append(payments(log, settings, 60), log.next(vsr.KindCheckpoint, nil))...)
		before := s.State()
		next := before.Settings.Successor(1)
		next.RetainBytes, next.RetainAge = c.after.Bytes, c.after.Age
		impact := s.RetentionImpact(next, before.Applied.Age+c.idle)

		applyAll(t, s, log.next(vsr.KindSettings, next.Encode()))
		operations, bytes := int64(s.State().Oldest-before.Oldest), before.RetainedBytes-s.State().RetainedBytes
		if c.idle > 0 { // the entry above does not age the log as much
			operations, bytes = int64(before.Position), before.RetainedBytes
		}
		if impact.Shortens != c.shortens || impact.DeletedOperations != operations || impact.DeletedBytes != bytes {
			t.Errorf("%s: got %+v, and %d operations in %d bytes were deleted", c.name, impact, operations, bytes)
		}
	}
}

// The clocks were ahead and have been corrected, so the log's time stands still while its age grows.
func TestAFirstLimitOnAgeShortensTheWindowWhateverTheTimeOfDay(t *testing.T) {
	s, log := open(t, memfs.New(), Options{}), &chain{}
	applyAll(t, s, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(0), opening(1)))
	for hour := range uint64(10) {
		applyAll(t, s, log.operations(transfer(2+hour, 0, 1)), log.next(vsr.KindCheckpoint, nil))
		log.head.Age += time.Hour
	}
	applyAll(t, s, log.next(vsr.KindNoop, nil))
	next := s.State().Settings.Successor(1)
	next.RetainAge = 90 * time.Minute
	if impact := s.RetentionImpact(next, log.head.Age); !impact.Shortens || impact.DeletedOperations == 0 {
		t.Errorf("got %+v", impact)
	}
}
