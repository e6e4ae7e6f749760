package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/backoff"
	"paddock/internal/base/buffer"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

const callTimeout = 30 * time.Second

var retries = backoff.Policy{First: 8 * time.Millisecond, Last: 320 * time.Millisecond}

// A Client is the storage that a cluster's stores make up. A call is tried again until it has an
// answer, its context ends, or 30 seconds have passed. An upload that has begun may take 30 more.
type Client struct {
	*connection
	marks *watermark.Set // see [Client.Holding]
}

// A connection is what a client shares with those that are made from it.
type connection struct {
	stores      *stores
	first       []string
	known       atomic.Pointer[knownMap]
	refreshing  singleflight.Group
	refreshedAt atomic.Int64 // see [Client.refreshSoon]; by the transport's clock
	crowd       crowd
}

var _ storage.Bindable = (*Client)(nil)

// NewClient needs only the names of the first group, where it finds the others when it needs them.
func NewClient(peers *peer.Transport, first []string) (*Client, error) {
	if err := voting.Check(first); err != nil {
		return nil, err
	}
	return newClient(&caller{Transport: peers}, voting.Holders(voting.Sorted(first))), nil
}

func newClient(peers *caller, first []string) *Client {
	c := &Client{connection: &connection{stores: &stores{peers: peers}, first: first}}
	c.known.Store(&knownMap{Map: slots.First(first)})
	return c
}

// retry runs try until its result is final, and reads the map again when a store says so.
func (c *Client) retry(ctx context.Context, try func(context.Context, *slots.Map) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for failures := 1; ; failures++ {
		known := c.known.Load()
		err := try(ctx, known.Map)
		if final(err) {
			return err
		}
		if errors.Is(err, errElsewhere) {
			if now, _ := c.refreshTogether(ctx); now != nil && now != known {
				continue
			}
		} else if len(known.Groups) > 1 {
			c.refreshSoon()
		}
		if !ctxtime.Sleep(ctx, retries.Pause(failures)) {
			return fmt.Errorf("storage gave no answer (%s): %w", err.Error(), ctx.Err())
		}
	}
}

// final says whether asking again, or asking another store, would be of no use.
func final(err error) bool {
	return err == nil || errors.Is(err, storage.ErrStale) || errors.Is(err, errInvalid) || errors.Is(err, errLacksMark) || errors.Is(err, storage.ErrUnlisted) ||
		errors.Is(err, storage.ErrNoFile) || errors.Is(err, disk.ErrDeleted) || errors.Is(err, storage.ErrWrongStorage) || errors.Is(err, storage.ErrFull)
}

func (c *Client) call(ctx context.Context, q *request) (reply []byte, err error) {
	if err := q.check(); err != nil {
		return nil, err
	}
	err = c.retry(ctx, func(ctx context.Context, m *slots.Map) error {
		reply, err = c.held(ctx, m.Groups[m.Owner[slots.Of(q.name)]], q)
		return err
	})
	return reply, err
}

func (c *Client) head(ctx context.Context, req quorum.Request) (storage.State, error) {
	return c.headVia(ctx, req, nil)
}

func (c *Client) headVia(ctx context.Context, req quorum.Request, via *string) (storage.State, error) {
	q := headRequest(req)
	q.via = via
	reply, err := c.call(ctx, q)
	if err != nil {
		return storage.State{}, err
	}
	return disk.DecodeState(reply)
}

func (c *Client) write(ctx context.Context, req quorum.Request) (storage.State, error) {
	req.Unhurried = c.crowd.enter(ctx, c.stores.peers.Now())
	defer c.crowd.leave()
	return c.head(ctx, req)
}

// Read implements [storage.Storage].
func (c *Client) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	q := quorum.Request{Op: quorum.Read, Name: name}
	if slices.Contains(opts, storage.MayBeStale) {
		q.Op = quorum.Glance
	}
	if slices.Contains(opts, storage.Deferrable) {
		return c.readInTurn(ctx, q)
	}
	return c.head(ctx, q)
}

// Claim implements [storage.Storage].
func (c *Client) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	state, err := c.write(ctx, quorum.ClaimOf(name, n, rand.Uint64()))
	return state.Head, err
}

// Publish implements [storage.Storage].
func (c *Client) Publish(ctx context.Context, name string, head lease.Head, _ ...storage.PublishOption) error {
	_, err := c.write(ctx, quorum.PublishOf(name, head))
	return err
}

// Reopen is not for stores, whose claim is the first phase of Paxos.
func (*Client) Reopen(context.Context, string, lease.Version, lease.Head) error {
	return errors.ErrUnsupported
}

// PutFile implements [storage.Storage].
func (c *Client) PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error {
	q := &request{op: opPut, name: name, lease: n, files: []string{file}, data: data}
	if err := q.check(); err != nil {
		return err
	}
	q.unhurried = c.crowd.enter(ctx, c.stores.peers.Now()) && len(data) <= unhurriedBytes
	defer c.crowd.leave()
	return c.upload(ctx, q, func(ctx context.Context, group []string, patience time.Duration) error {
		_, err := c.stores.raceAfter(ctx, group, q, patience)
		return err
	})
}

// TryUpload sends data to one store of a name's group, which drops it.
func (c *Client) TryUpload(ctx context.Context, name string, data []byte) error {
	_, err := c.head(ctx, trialUpload(name, data))
	return err
}

func trialUpload(name string, data []byte) quorum.Request {
	q := quorum.Request{Op: quorum.Look, Name: name}
	q.State.Head.Lease, q.State.Head.Manifest = 1, data // a head with no lease isn't sent
	return q
}

// replyHeader is room for what precedes the result in a reply.
const replyHeader = 16

// ReadFile implements [storage.Storage].
func (c *Client) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	if len(parts) > 0 && len(dst) <= maxPassingRead && c.readInPassing(name, file, offset, dst, parts) {
		return nil
	}
	room := buffer.Get(len(dst) + replyHeader)
	defer buffer.Put(room)
	data, err := c.call(ctx, &request{op: opRead, name: name, files: []string{file}, offset: offset, length: int64(len(dst)), room: *room})
	if errors.Is(err, disk.ErrDeleted) {
		err = storage.ErrNoFile
	} else if err == nil && copy(dst, data) != len(dst) {
		err = fmt.Errorf("got %d bytes of %d", len(data), len(dst))
	}
	if err != nil {
		return fmt.Errorf("reading file %s of %s: %w", file, name, err)
	}
	return nil
}

// DeleteFiles implements [storage.Storage].
func (c *Client) DeleteFiles(ctx context.Context, name string, n lease.Number, files []string) error {
	_, err := c.call(ctx, &request{op: opDelete, name: name, lease: n, files: files})
	return err
}
