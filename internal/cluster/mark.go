package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/peer"
	"paddock/internal/storage"
)

// A copy of storage has its identity. So a worker that has changed a head in the first group goes on to raise the version of
// its enrolment, and keeps that version, its mark, on its disk. Heads never go back, so storage that
// shows less than any worker's mark is an old copy.

const (
	lookEvery = 2 * time.Second // a worker asks a neighbour for its mark at least so often
	raiseGap  = time.Second     // and raises its own at most so often
	// A worker's own mark may be older than the copy. So it asks another at each look, and
	// several when it starts, or while a group is out.
	askedInDoubt = 8
	markWait     = 500 * time.Millisecond
)

// A mark is what a worker keeps on its disk, and tells others.
type mark struct {
	lease.Version                          // of its enrolment
	Stranger      bool                     `json:"stranger,omitempty"` // see stranger.go
	Landmarks     map[int]olddisk.Landmark `json:"landmarks,omitempty"`
	Rumours       map[int]olddisk.Rumour   `json:"rumours,omitempty"`
	Unfound       []olddisk.Landmark       `json:"unfound,omitempty"`  // see frontier.go
	Saved         time.Time                `json:"saved,omitzero"`     // only on the disk
	Frontier      uint64                   `json:"frontier,omitempty"` // likewise: the id of the one that goes with it
	Clock         time.Duration            `json:"clock,omitempty"`    // only between workers: by the clock of the one that is asked, the rumours' ages were taken no earlier
	Lacked        olddisk.Landmark         `json:"lacked,omitzero"`    // likewise: by which it has found its storage to be an old copy
	Era           string                   `json:"era,omitempty"`      // likewise: see givenup.go
	Lodged        []olddisk.Landmark       `json:"lodged,omitempty"`   // likewise: see frontier.go
}

type marks struct {
	written  chan struct{} // a head has changed since the last look
	owed     atomic.Bool   // a raise
	stranger atomic.Bool
	clocks   sync.Map      // by worker: at least how far its clock is ahead of this one's
	mapSeen  atomic.Uint64 // the version of the map of slots at the last write

	save, finishSaving func() // see [cache.keep]

	mu    sync.Mutex
	known map[string]lease.Version // this worker's, and those of others that storage has fallen short of

	record olddisk.Landmark // of the cached cluster record, which may be later than any mark of an idle worker

	era         string                 // of the cached record
	firstRecord atomic.Pointer[Record] // that one, or else the first that storage showed
	passed      atomic.Bool            // some check, since the start
}

// loadMark takes a missing file for the operator's word that the storage is right, and a damaged one knows no better.
// Whatever is cached may then be from a history that storage lacks, and whose versions and file names it will use again.
func (b *Binding) loadMark(caches []string) error {
	n, file := b.node, b.node.cache("mark")
	var own mark
	if !file.load(&own) {
		for _, path := range append(caches, n.cache("record").path) {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
		own = mark{Stranger: true}
	}
	b.frontier.load(n, &own)
	b.frontier.lodging.save = b.lodgeFrontier
	file.save(own)
	b.frontier.prepare()
	b.marks = marks{written: make(chan struct{}, 1), known: map[string]lease.Version{n.config.Name: own.Version}}
	if cached := new(Record); n.cache("record").load(cached) {
		b.marks.record = olddisk.Landmark{Name: storage.RecordName, Version: lease.Version{Lease: lease.Number(cached.Version)}}
		b.marks.era = cached.Era("")
		b.marks.firstRecord.Store(cached)
	}
	b.marks.stranger.Store(own.Stranger)
	b.marks.save, b.marks.finishSaving = file.keep(b.markToSave)
	groups, ok := b.storage.(grouped)
	if !ok {
		groups = oneGroup{}
	}
	enrolment := olddisk.Landmark{Name: enrolmentName(n.config.Name), Version: own.Version}
	b.landmarks = landmarks{Landmarks: olddisk.NewLandmarks(groups.GroupOf, enrolment, own.Landmarks), grouped: groups}
	b.landmarks.Recall(own.Rumours, time.Since(own.Saved))
	n.peers.Handle(peer.Mark, b.tellMark)
	return nil
}

// noteWrite leaves a later group to its landmark. But a write there relies on the map, which is in the first group.
func (b *Binding) noteWrite(name string) {
	if version := b.landmarks.MapVersion(); b.marks.mapSeen.Swap(version) != version || b.landmarks.groupOf(name) == 0 {
		b.marks.owed.Store(true)
	}
	signal(b.marks.written)
}

func (b *Binding) ownMark() mark {
	return mark{Version: b.marks.all()[b.node.config.Name], Stranger: b.marks.stranger.Load(), Landmarks: b.landmarks.Own(), Unfound: b.frontier.missed()}
}

// markToSave has the fleet's newest landmarks too. After a restart of all workers, each would otherwise go by its own, until it was warned.
func (b *Binding) markToSave() any {
	own := b.ownMark()
	own.Rumours, own.Saved, own.Frontier = b.landmarks.Rumours(b.node.peers.Now()), time.Now(), b.frontier.id
	return own
}

func (m *marks) all() map[string]lease.Version {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.known)
}

func (m *marks) keep(worker string, version lease.Version) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.known[worker] = version
}

// exchangeAll returns the marks of some workers, with the zero mark for each that doesn't answer in time.
func (b *Binding) exchangeAll(ctx context.Context, workers []string, wait time.Duration) []mark {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	heard := make([]mark, len(workers))
	var asking sync.WaitGroup
	for i, worker := range workers {
		asking.Go(func() { heard[i] = b.exchange(ctx, worker) })
	}
	asking.Wait()
	return heard
}

// askMarks returns the marks that are known, and those of up to so many other workers, and the replies that they came in.
func (b *Binding) askMarks(ctx context.Context, most int) (map[string]lease.Version, []mark) {
	others := b.circle().some(most)
	heard := b.exchangeAll(ctx, others, markWait)
	all := b.marks.all()
	for i, worker := range others {
		if heard[i].Compare(all[worker]) > 0 {
			all[worker] = heard[i].Version
		}
	}
	return all, heard
}

// compare holds storage to marks that were taken before the call and to the newest, and returns this worker's enrolment.
// It reads all at once, or slow storage would never get through them in time.
func (b *Binding) compare(ctx context.Context, marks map[string]lease.Version) (own lease.Head, _ error) {
	workers := slices.Collect(maps.Keys(marks))
	errs := make([]error, len(workers)+1)
	var reading sync.WaitGroup
	reading.Go(func() { errs[len(workers)] = b.prove(ctx, storage.IdentityName) })
	for i, worker := range workers {
		reading.Go(func() {
			one := olddisk.Landmark{Name: enrolmentName(worker), Version: marks[worker]}
			state, err := b.storage.Read(ctx, one.Name)
			switch self := worker == b.node.config.Name; {
			case err != nil:
				errs[i] = err
			case one.Exposes(state.Head):
				if !self {
					b.marks.keep(worker, marks[worker])
				}
				errs[i] = &wrongStorage{fmt.Sprintf("the storage is an old copy: the worker %s has seen it in a later state", worker), one}
			case self:
				own = state.Head
			}
		})
	}
	reading.Wait()
	return own, gravest(errs)
}

// gravest returns a proof that storage is wrong, or else the first error.
func gravest(errs []error) error {
	if wrong, old := errors.AsType[*wrongStorage](errors.Join(errs...)); old {
		return wrong
	}
	return cmp.Or(errs...)
}

// checkMarks is the part of a check that looks for an old copy. It has its own time, whatever the identity took.
func (b *Binding) checkMarks(others int) error {
	if err := b.peekRecord(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(b.node.ctx, markWait+readTimeout)
	defer cancel()
	marks, heard := b.askMarks(ctx, others)
	record := make(chan error, 1)
	go func() { record <- b.checkRecord(ctx) }()
	_, err := b.compare(ctx, marks)
	if err := gravest([]error{err, <-record}); err != nil {
		return err
	}
	if err := b.checkFrontiers(heard); err != nil {
		return err
	}
	b.landmarks.Doubt(b.landmarks.borrow(heard)...)
	return b.checkGroups()
}

// checkRecord holds storage to the cached record. A worker never takes an earlier one, so it would go on by that of a lost history.
func (b *Binding) checkRecord(ctx context.Context) error {
	if b.marks.record.Version.Lease == 0 {
		return nil
	}
	state, err := b.storage.Read(ctx, storage.RecordName)
	if err == nil && b.marks.record.Exposes(state.Head) {
		// With no landmark, since others who heard of it would stop too, on storage that the operator has accepted.
		return &wrongStorage{why: "the storage is an old copy: this worker has a later cluster record. If you mean to go on with the copy, " +
			"delete cluster/mark in this worker's directory, and restart it"}
	}
	return err
}

// watch looks at storage until the node closes, and leaves a mark that covers all that the worker wrote.
func (b *Binding) watch() {
	n := b.node
	defer b.frontier.await(context.Background())
	defer b.marks.finishSaving()
	defer b.marks.save()
	var written bool
	var saved map[int]olddisk.Rumour
	for closing := false; !closing; {
		ctxtime.Sleep(n.ctx, raiseGap)
		select {
		case <-b.marks.written:
			written = true
		case <-time.After(lookEvery - raiseGap):
		case <-n.ctx.Done():
			written = written || len(b.marks.written) > 0
		}
		ctx, wait, others := n.ctx, readTimeout, 1
		if closing = n.ctx.Err() != nil; closing {
			ctx, wait, others = context.Background(), raiseGap, 0
		}
		if !b.confirmed.Load() || closing && !written { // the record's poll has storage checked again
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, wait)
		owed := b.marks.owed.Swap(false)
		err := b.look(ctx, others, b.circle().drawsLookout(), owed)
		cancel()
		if owed && err != nil {
			b.marks.owed.Store(true)
		}
		if newest := b.landmarks.Rumours(0); written || !maps.Equal(newest, saved) { // even if the first group is down
			saved = newest
			b.marks.save()
		}
		switch {
		case err == nil:
			written = false
		case errors.Is(err, storage.ErrWrongStorage):
			b.confirmed.Store(false)
			_ = b.confirm(n.ctx) // which gives the verdict
		case !closing:
			b.doubtFirstGroup()
		}
	}
}

// doubtFirstGroup holds up its calls, and no other group's, until it has shown this worker's mark and
// several others'. Storage is restored during an outage, and an idle worker's own mark proves little.
func (b *Binding) doubtFirstGroup() {
	b.frontier.miss(b.frontier.landmarks())
	marks, _ := b.askMarks(b.node.ctx, askedInDoubt)
	for worker, version := range marks {
		if one := (olddisk.Landmark{Name: enrolmentName(worker), Version: version}); worker == b.node.config.Name || b.landmarks.HasRoom(one) {
			b.landmarks.Doubt(one)
		}
	}
}

// look holds storage to every mark and landmark at hand, if the worker is a lookout. Any other reads only what is in doubt,
// and its own enrolment to raise that or to keep its term. Its calls are held to the newest landmarks all the same.
func (b *Binding) look(ctx context.Context, others int, lookout, raise bool) error {
	n, sought := b.node, b.landmarks.InDoubt
	if lookout {
		sought = b.landmarks.Sought
	}
	brief, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	if err := cmp.Or(b.seekFrontier(brief, b.frontier.missed()), b.seekBriefly(ctx, sought())); err != nil {
		return err
	}
	if len(b.landmarks.InDoubt()) > 0 {
		others *= askedInDoubt
	}
	marks, heard := b.askMarks(ctx, others)
	borrowed := b.landmarks.borrow(heard)
	if !lookout {
		marks, borrowed = nil, slices.DeleteFunc(borrowed, b.landmarks.trustsGroupOf)
	}
	if err := b.seekBriefly(ctx, borrowed); err != nil {
		return err
	}
	if !lookout && !raise && n.term.sinceRead() < n.term.length/6 {
		return nil
	}
	renewal := n.beginRenewal()
	head, err := b.compare(ctx, b.marks.all())
	if err != nil {
		return err
	}
	_ = n.heed(ctx, renewal, head) // the term has other ways to be renewed
	if raise && head.Exists() {
		if err := b.raise(ctx, head); err != nil {
			return err
		}
	}
	if delete(marks, n.config.Name); len(marks) > 0 {
		_, err = b.compare(ctx, marks)
	}
	return err
}

func (b *Binding) raise(ctx context.Context, head lease.Head) error {
	name := b.node.config.Name
	head.Seq++
	began := b.node.peers.Now()
	err := b.storage.Publish(ctx, enrolmentName(name), head)
	if errors.Is(err, storage.ErrStale) { // whoever claimed it may never finish
		head, err = storage.Update(ctx, b.storage, enrolmentName(name), func(_ lease.Number, same lease.Head) (lease.Head, error) { return same, nil })
	}
	if err == nil {
		b.marks.keep(name, head.Version)
		left := olddisk.Landmark{Name: enrolmentName(name), Version: head.Version}
		b.landmarks.Leave(left, began)
		b.frontier.add(left, 0, began, b.node.peers.Now())
		b.coverLodged(began)
		b.frontier.ask()
		b.tellParent(ctx)
	}
	return err
}
