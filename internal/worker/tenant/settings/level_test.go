package settings

import (
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/level"
	"paddock/internal/base/level/leveltest"
)

// The record of a deleted tenant that has been swept has eight bytes of a hash in place of its settings, and the janitor tries to read those.
func TestOnlyWholeSettingsProveALevel(t *testing.T) {
	leveltest.AtOldest(t)
	for start := range 1 << 16 {
		if _, _ = Read([]byte{byte(start >> 8), byte(start), 1, 2, 3, 4, 5, 6}); level.Has(level.Fourth) {
			t.Fatalf("a hash that begins with %04x has raised the cluster's level", start)
		}
	}
	quoting := Settings{Limits: api.Limits{QuotedStrings: true}}.Encode()
	if s, err := Read(quoting); err != nil || level.Has(level.Fourth) || !s.Limits.QuotedStrings || !slices.Equal(s.Encode(), quoting) {
		t.Errorf("settings that prove no level must be written back alike at any: %+v, %v", s, err)
	}
	if _, err := Read(Settings{Revoked: call.Revoked("").With("ann", 1)}.Encode()); err != nil || !level.Has(level.Fourth) {
		t.Errorf("settings of the fourth level didn't prove it (%v)", err)
	}
}

func TestDamagedSettingsProveNoLevel(t *testing.T) {
	leveltest.AtOldest(t)
	for _, s := range []Settings{{Epoch: 16}, {Epoch: 1, Limits: api.Limits{DatabaseBytes: 1 << 30}, Usage: api.Usage{Requests: 7}}} {
		sound := s.Encode()
		for i := range sound {
			_, _ = Read(sound[:i])
			for value := range 256 {
				damaged := slices.Clone(sound)
				damaged[i] = byte(value)
				if _, _ = Read(damaged); level.Has(level.Fourth) {
					t.Fatalf("%x has raised the cluster's level, after damage to byte %d", damaged, i)
				}
			}
		}
	}
}
