package settings

import (
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
)

var samples = []Settings{
	{Epoch: 16},
	{Epoch: 1, Limits: api.Limits{DatabaseBytes: 1 << 30}, Usage: api.Usage{Requests: 7}},
	{Limits: api.Limits{QuotedStrings: true}},
	{Revoked: call.Revoked("").With("ann", 1)},
}

func TestSettingsAreWrittenBackAlike(t *testing.T) {
	for _, want := range samples {
		stored := want.Encode()
		if got, err := Read(stored); err != nil || got.Limits != want.Limits || got.Revoked != want.Revoked || !slices.Equal(got.Encode(), stored) {
			t.Errorf("%+v are read as %+v: %v", want, got, err)
		}
	}
}

// The record of a deleted tenant that has been swept has eight bytes of a hash in place of its settings, and the janitor tries to read those.
func TestAnyBytesAreRefusedOrCanBeWrittenBack(t *testing.T) {
	try := func(b []byte) {
		if s, err := Read(b); err == nil {
			if _, err := Read(s.Encode()); err != nil {
				t.Fatalf("%x are read as %+v, and then: %v", b, s, err)
			}
		}
	}
	for start := range 1 << 16 {
		try([]byte{byte(start >> 8), byte(start), 1, 2, 3, 4, 5, 6})
	}
	for _, s := range samples {
		sound := s.Encode()
		for i := range sound {
			try(sound[:i])
			for value := range 256 {
				damaged := slices.Clone(sound)
				damaged[i] = byte(value)
				try(damaged)
			}
		}
	}
}
