package store

import (
	"context"
	"errors"

	"paddock/internal/base/olddisk"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
)

// A call can carry its group's newest landmark, and the store that gets the call looks for that itself. Within one start
// a store's heads never go back, so this proves what two more calls would, one before it and one after.

var errLacksLandmark = errors.New("the store's group lacks the call's landmark")

// Holding returns storage in which every call about a head, every listing and a deletion of files
// fail with an [olddisk.Exposure] at a group that lacks its newest landmark. They then change nothing there.
func (c *Client) Holding(to *olddisk.Landmarks) storage.Storage { return &Client{c.connection, to} }

func (c *Client) landmarkFor(group int) olddisk.Landmark {
	if c.landmarks != nil {
		if newest, known := c.landmarks.Newest(group); known {
			return newest
		}
	}
	return olddisk.Landmark{}
}

// show looks for a landmark, if there is one. This store nearly always has it. It then needs no peer, and a seal on the landmark's slot holds up no other.
func (n *node) show(l olddisk.Landmark) error {
	if l.Name == "" || !l.Exposes(n.heads.table.Get(l.Name).Head) {
		return nil
	}
	state, err := n.heads.call(n.ctx, quorum.Request{Op: quorum.Read, Name: l.Name})
	if err == nil && l.Exposes(state.Head) {
		return errLacksLandmark
	}
	return err
}

// held makes a call at a group, with its newest landmark if the client is held to any.
func (c *Client) held(ctx context.Context, group []string, q *request) ([]byte, error) {
	q.landmark = c.landmarkFor(c.known.Load().Group(group[0]))
	reply, err := c.stores.race(ctx, group, q)
	if errors.Is(err, errLacksLandmark) {
		err = errors.Join(err, olddisk.Exposure{Landmark: q.landmark})
	}
	return reply, err
}
