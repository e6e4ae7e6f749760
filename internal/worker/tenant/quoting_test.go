package tenant

import (
	"testing"

	"paddock/api"
	"paddock/internal/base/level"
	"paddock/internal/base/level/leveltest"
)

func TestStringsInDoubleQuotesCanBeAllowedOnlyAtTheirLevel(t *testing.T) {
	leveltest.AtOldest(t)
	asked := []byte(`{"quoted_strings": true}`)
	if _, err := ParseLimits(asked); api.CodeOf(err) != api.Conflict {
		t.Errorf("before the level: %v", err)
	}
	level.Saw(level.Fourth)
	if limits, err := ParseLimits(asked); err != nil || !limits.QuotedStrings {
		t.Errorf("at the level: %+v, %v", limits, err)
	}
}
