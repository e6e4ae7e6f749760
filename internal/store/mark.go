package store

import (
	"context"
	"errors"

	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/store/quorum"
)

// A call can carry its group's newest mark, and the store that gets the call looks for that itself. Within one start
// a store's heads never go back, so this proves what two more calls would, one before it and one after.

var errLacksMark = errors.New("the store's group lacks the call's mark")

// Holding returns storage in which every call about a head, every listing and a deletion of files
// fail with a [watermark.Missing] at a group that lacks its newest mark. They then change nothing there.
func (c *Client) Holding(to *watermark.Set) storage.Storage { return &Client{c.connection, to} }

func (c *Client) markFor(group int) watermark.Mark {
	if c.marks != nil {
		if newest, known := c.marks.Newest(group); known {
			return newest
		}
	}
	return watermark.Mark{}
}

// show looks for a mark, if there is one. This store nearly always has it. It then needs no peer, and a seal on the mark's slot holds up no other.
func (n *node) show(l watermark.Mark) error {
	if l.Name == "" || !l.Exposes(n.heads.table.Get(l.Name).Head) {
		return nil
	}
	state, err := n.heads.call(n.ctx, quorum.Request{Op: quorum.Read, Name: l.Name})
	if err == nil && l.Exposes(state.Head) {
		return errLacksMark
	}
	return err
}

// held makes a call at a group, with its newest mark if the client is held to any.
func (c *Client) held(ctx context.Context, group []string, q *request) ([]byte, error) {
	q.mark = c.markFor(c.known.Load().Group(group[0]))
	reply, err := c.stores.race(ctx, group, q)
	if errors.Is(err, errLacksMark) {
		err = errors.Join(err, watermark.Missing{Mark: q.mark})
	}
	return reply, err
}
