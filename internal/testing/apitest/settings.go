package apitest

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

func (l *Log) currentSettings() storage.Settings {
	if changed := l.settings.Load(); changed != nil {
		return *changed
	}
	founded := storage.DefaultSettings()
	founded.Version = 1
	return founded
}

// Settings implements api.Backend.
func (r *Replica) Settings(context.Context) (storage.Settings, error) {
	return r.Log.currentSettings(), nil
}

// SettingsUnknown implements api.Backend.
func (r *Replica) SettingsUnknown() bool { return false }

// Configure implements api.Backend.
func (r *Replica) Configure(_ context.Context, next storage.Settings) error {
	r.mu.Lock()
	mood := r.mood
	r.mu.Unlock()
	if mood == Sulking {
		return replica.ErrNotReady
	}
	r.Log.mu.Lock()
	defer r.Log.mu.Unlock()
	if next.Version == r.Log.currentSettings().Version+1 {
		r.Log.settings.Store(&next)
	}
	if mood == Forgetful {
		return replica.ErrUnknown
	}
	return r.Log.currentSettings().Outcome(next.Change())
}

// RetentionImpact implements api.Backend. No history expires because of the settings.
func (r *Replica) RetentionImpact(storage.Settings) storage.RetentionImpact {
	return storage.RetentionImpact{}
}
