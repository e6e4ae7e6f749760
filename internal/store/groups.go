package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/timing"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

const statusTimeout = time.Second

// A knownMap is the latest map that a client has read. It is a hint: the stores check.
type knownMap struct {
	*slots.Map
	head lease.Head
}

// GroupOf returns the group that has a name, by the last map that was read.
func (c *Client) GroupOf(name string) int { return int(c.known.Load().Owner[slots.Of(name)]) }

// MapVersion returns the number of the last map that was read.
func (c *Client) MapVersion() uint64 { return uint64(c.known.Load().head.Lease) }

// ReadMap brings [Client.GroupOf] up to date.
func (c *Client) ReadMap(ctx context.Context) error {
	_, err := c.refresh(ctx)
	return err
}

// refresh reads the map from the first group, and keeps the later of that and the one known.
func (c *Client) refresh(ctx context.Context) (*knownMap, error) {
	read, err := c.readMapAt(ctx, c.first)
	if err != nil {
		return nil, err
	}
	for {
		known := c.known.Load()
		if read.head.Compare(known.head.Version) <= 0 {
			return known, nil
		}
		c.known.CompareAndSwap(known, read)
	}
}

// readMapAt returns the map as a group has it now.
func (c *Client) readMapAt(ctx context.Context, group []string) (*knownMap, error) {
	reply, err := c.stores.race(ctx, group, headRequest(quorum.Request{Op: quorum.Read, Name: storage.SlotMapName}))
	if err != nil {
		return nil, err
	}
	state, err := disk.DecodeState(reply)
	if err != nil {
		return nil, err
	}
	if known := c.known.Load(); bytes.Equal(state.Head.Settings, known.head.Settings) { // decoding works through every change
		return &knownMap{known.Map, state.Head}, nil
	}
	m, err := decodeMap(state.Head, c.first)
	return &knownMap{m, state.Head}, err
}

// refreshTogether is one refresh for all the calls that a move has turned away.
func (c *Client) refreshTogether(ctx context.Context) (*knownMap, error) {
	return parallel.Share(ctx, &c.refreshing, "", func() (*knownMap, error) {
		ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
		defer cancel()
		return c.refresh(ctx)
	})
}

// refreshSoon follows a call that has failed, since its group may have been drained and stopped. The call doesn't wait for it.
func (c *Client) refreshSoon() {
	last, now := c.refreshedAt.Load(), int64(c.stores.peers.Now())
	if (last == 0 || now-last >= int64(time.Second)) && c.refreshedAt.CompareAndSwap(last, now) {
		go func() { _, _ = c.refreshTogether(context.Background()) }()
	}
}

// updateMap changes the map at the first group, and returns the settled head.
func (c *Client) updateMap(ctx context.Context, change func(*slots.Map) (*slots.Map, error)) (lease.Head, error) {
	return storage.Update(ctx, &claimant{Client: c}, storage.SlotMapName, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		m, err := decodeMap(head, c.first)
		if err == nil {
			m, err = change(m)
		}
		if err == nil {
			head.Settings = m.Encode()
		}
		return head, err
	})
}

func (c *Client) currentMap(ctx context.Context) (known *knownMap, err error) {
	err = c.retry(ctx, func(ctx context.Context, _ *slots.Map) (err error) {
		known, err = c.refresh(ctx)
		return err
	})
	return known, err
}

// ErrBadGroup means that stores can't be added as a group, as they are.
var ErrBadGroup = errors.New("can't add the store group")

// AddGroup records a new group of running stores, which then fetch their share of the slots
// by themselves. Adding a group again changes nothing.
func (c *Client) AddGroup(ctx context.Context, stores []string) error {
	known, err := c.currentMap(ctx)
	if err != nil {
		return err
	}
	stores = voting.Sorted(stores)
	if _, err := known.With(stores); err != nil {
		return fmt.Errorf("%w: %w", ErrBadGroup, err)
	}
	var used []string // only a group in the map takes the storage's identity
	for _, store := range stores {
		r, err := c.awaitReport(ctx, store)
		if err != nil {
			return fmt.Errorf("%w: start all its stores first: %w", ErrBadGroup, err)
		}
		if r.Emptied && known.Group(stores[0]) < 0 {
			return fmt.Errorf("%w: the directory of store %s belongs to other storage", ErrBadGroup, store)
		}
		if !slices.Equal(r.Voters, stores) || !slices.Equal(r.First, known.Groups[0]) {
			return fmt.Errorf("%w: store %s was started with group %q and first group %q, not %q and %q",
				ErrBadGroup, store, r.Voters, r.First, stores, known.Groups[0])
		}
		if r.Storage != 0 {
			used = append(used, store)
		}
	}
	_, err = c.updateMap(ctx, func(m *slots.Map) (*slots.Map, error) {
		if len(used) > 0 && m.Group(stores[0]) < 0 {
			return nil, fmt.Errorf("%w: the directories of %q hold data from before storage went back, which would replace newer commits. "+
				"Stop all its stores, and start them on empty directories", ErrBadGroup, used)
		}
		return m.With(stores)
	})
	return err
}

// awaitReport gives a store that runs, but is still opening its directory, the time to do so. One that
// is out of reach gets less, but enough for a busy machine not to pass for a missing one.
func (c *Client) awaitReport(ctx context.Context, store string) (r *report, err error) {
	began := time.Now()
	for range retries.Within(timing.Hold).Tries(ctx) {
		r, err = askReport(ctx, c.stores.peers, store)
		if err == nil || !c.stores.peers.Reachable(store) && time.Since(began) > timing.StormSilence {
			break
		}
	}
	return r, err
}

// The states of a store.
const (
	Up         = "up"
	CatchingUp = "catching-up"
	Down       = "down"
	Misplaced  = "misplaced" // its whole group's directories are empty
)

// NodeStatus describes one store. Storage is redundant when every store is Up.
type NodeStatus struct {
	Name       string
	Group      int
	State      string
	Detail     string   // what is wrong, in plain words
	Remedy     string   // for that, if waiting is none
	LostOwn    string   // describes the files of the audit log or of templates that have no sound copy
	Awaited    []string // the stores for whose directories its group waits (S4)
	Slots      int      // that its group has
	Owed       int      // that are still to move to its group
	Share      int      // that its group will have once all moves are done
	Weight     int      // its group's
	Vacated    bool     // its group is drained, and it has forgotten all that it had
	Used, Free int64    // bytes

	Unwitnessed   string   // why a crash would leave it with no proof of its disk
	LostTemplates []string // the names in storage of those templates
	Losses        uint64   // 0 until a loss is accepted in its group, and changes with each
}

// Status asks every store how it is, for two seconds at most. Its error is always ctx's.
func (c *Client) Status(ctx context.Context) ([]NodeStatus, error) {
	return c.statusWithin(ctx, statusTimeout)
}

func (c *Client) statusWithin(ctx context.Context, patience time.Duration) ([]NodeStatus, error) {
	short, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	_, _ = c.refreshTogether(short) // without the first group, the last known map must do
	m := c.known.Load()

	short, cancel = context.WithTimeout(ctx, max(patience/2, timing.GiveUp)) // a store that calls wait for isn't down
	defer cancel()
	groups := make([][]NodeStatus, len(m.Groups))
	var asking sync.WaitGroup
	for g, holders := range m.Groups {
		if m.Removed(g) {
			continue
		}
		common := NodeStatus{Group: g, State: Up, Slots: len(m.Owned(g)), Owed: len(m.Owed(g)) + len(m.Arriving(g)), Share: len(m.Share(g)), Weight: m.Weight(g)}
		asking.Go(func() { groups[g] = c.askGroup(short, holders, common) })
	}
	asking.Wait()
	for _, change := range m.Changes { // their tenants live on in other groups
		groups[0][0].Losses += change.Losses
	}
	return slices.Concat(groups...), ctx.Err()
}

// askGroup describes a group's holders, and then any other voters that one of those names.
func (c *Client) askGroup(ctx context.Context, holders []string, common NodeStatus) []NodeStatus {
	all := make([]NodeStatus, voting.Wide)
	var asking sync.WaitGroup
	var widen sync.Once
	var ask func(stores []string, from int)
	ask = func(stores []string, from int) {
		for i := from; i < len(stores); i++ {
			asking.Go(func() {
				r, err := askReport(ctx, c.stores.peers, stores[i])
				all[i] = common.with(r)
				all[i].Name = stores[i]
				if err == nil && len(r.Voters) == voting.Wide {
					widen.Do(func() { ask(r.Voters, voting.Holding) })
				}
			})
		}
	}
	ask(holders, 0)
	asking.Wait()
	return slices.DeleteFunc(all, func(s NodeStatus) bool { return s.Name == "" })
}

// with adds a store's report, which is nil if it gave none.
func (s NodeStatus) with(r *report) NodeStatus {
	if r != nil {
		s.Vacated, s.Used, s.Free = r.Vacated, r.Used, r.Free
	}
	switch {
	case r == nil:
		s.State, s.Detail = Down, "doesn't answer"
	case r.Emptied:
		s.State = Misplaced
	case r.Trouble != "":
		s.State, s.Detail, s.Remedy, s.Awaited = CatchingUp, r.Trouble, r.Remedy, r.Awaited
	default:
		s.LostOwn, s.LostTemplates, s.Losses = r.LostOwn, r.LostTemplates, r.Roster.Losses()
		s.Unwitnessed = r.Unwitnessed
	}
	return s
}
