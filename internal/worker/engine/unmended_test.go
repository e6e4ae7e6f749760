package engine_test

import (
	"errors"
	"testing"

	"paddock/internal/base/level"
	"paddock/internal/worker/engine"
)

func TestContentIsNotServedUnmendedIfAMendWouldReadItOtherwise(t *testing.T) {
	startAtSecond(t)
	tn := newTenant(t, newEngine(t), addedTariff)
	level.Saw(level.Third)
	if err := tn.ServeUnmended(t.Context()); !errors.Is(err, engine.ErrStaleIndexes) {
		t.Errorf("got %v", err)
	}
}
