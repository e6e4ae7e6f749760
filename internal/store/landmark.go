package store

import (
	"context"
	"errors"

	"paddock/internal/base/olddisk"
	"paddock/internal/store/quorum"
)

// A call can carry its group's newest landmark, and the store that gets the call looks for that itself. Within one start
// a store's heads never go back, so this proves what two more calls would, one before it and one after.

var errLacksLandmark = errors.New("the store's group lacks the call's landmark")

type landmarksKey struct{}

// Holding returns a context in which a claim, a publish, a deletion of files, and a read that finds no tenant
// fail with an [olddisk.Exposure] at a group that lacks its newest landmark. They then change nothing there.
func (*Client) Holding(ctx context.Context, to *olddisk.Landmarks) context.Context {
	return context.WithValue(ctx, landmarksKey{}, to)
}

func landmarkFor(ctx context.Context, group int) olddisk.Landmark {
	if landmarks, held := ctx.Value(landmarksKey{}).(*olddisk.Landmarks); held {
		if newest, known := landmarks.Newest(group); known {
			return newest
		}
	}
	return olddisk.Landmark{}
}

// show looks for a landmark, if there is one. This store nearly always has it, and then needs no peer.
func (n *node) show(l olddisk.Landmark) error {
	if l.Name == "" {
		return nil
	}
	for _, op := range []quorum.Op{quorum.Look, quorum.Read} {
		if state, err := n.heads.call(n.ctx, quorum.Request{Op: op, Name: l.Name}); err != nil || !l.Exposes(state.Head) {
			return err
		}
	}
	return errLacksLandmark
}
