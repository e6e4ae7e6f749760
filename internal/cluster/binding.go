package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/storage"
)

// A Binding keeps a worker to its cluster's storage. Anywhere else it would find
// no head for its tenants, or a stranger's, and would write checkpoints that nobody will read.
type Binding struct {
	node     *Node
	storage  storage.Bindable
	location string

	checks    singleflight.Group
	id        storage.ID
	labelled  bool        // the directory names the storage; only a check uses it
	toAsk     int         // for their marks, by the next check
	confirmed atomic.Bool // a check has passed, and no call has met the wrong storage since
	wrong     feed[wrongStorage]
	marks     marks
	landmarks landmarks
	frontier  frontier

	lastCircle atomic.Pointer[circle]
}

// wrongStorage is an error that says why storage isn't this worker's.
type wrongStorage struct {
	why   string
	lacks olddisk.Landmark // if it is an old copy
}

func oldCopy(lacks olddisk.Landmark) *wrongStorage {
	return &wrongStorage{olddisk.Exposure{Landmark: lacks}.Error(), lacks}
}

func (e *wrongStorage) Error() string { return e.why }
func (e *wrongStorage) Unwrap() error { return storage.ErrWrongStorage }

// UseStorage binds a worker to s, whose location is an S3 URL, or "" for stores. The caches are where
// the worker keeps copies of what it read there.
func (n *Node) UseStorage(s storage.Bindable, location string, caches ...string) (*Binding, error) {
	location, _, _ = strings.Cut(location, "?") // the endpoint may change
	b := &Binding{node: n, storage: s, location: cmp.Or(strings.TrimSuffix(location, "/"), "stores"), toAsk: askedInDoubt}
	b.id, b.labelled = storage.ID(n.config.Cluster.Number), n.label.Storage != 0
	// An old copy of a bucket has the bucket's identity, so only its location tells it apart.
	var earlier string
	if file := n.cache("storage"); file.load(&earlier) && earlier != b.location {
		return nil, fmt.Errorf("%s may hold commits that belong in %s, not in %s: correct --storage or --stores, or if the data has moved, delete %s",
			n.config.Dir, earlier, b.location, file.path)
	}
	if !b.labelled && !n.hadLog { // a cached record may be another storage's
		if err := os.RemoveAll(n.cache("record").path); err != nil {
			return nil, err
		}
	}
	if err := b.loadMark(caches); err != nil {
		return nil, err
	}
	s.Bind(b.id)
	n.tasks.Go(b.watch)
	n.tasks.Go(b.spread)
	n.ReportLoad(func() Load { return Load{Starting: true, WrongStorage: b.Reason()} })
	n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_storage_wrong", Help: "1 while this worker's storage is empty, another cluster's or an old copy, so that it serves nothing.",
	}, func() float64 {
		if b.Wrong() != nil {
			return 1
		}
		return 0
	}))
	return b, nil
}

// Storage returns storage whose calls fail with [storage.ErrWrongStorage] while it isn't the worker's own.
func (b *Binding) Storage() storage.Storage {
	var s storage.Storage = b.storage
	if h, ok := s.(holdable); ok {
		s = h.Holding(b.landmarks.Landmarks)
	}
	return marking{storage.Intercept(s, b.guard), b}
}

// Wrong returns an error, which says why, from when storage is found to be wrong until it is right again.
func (b *Binding) Wrong() error {
	if wrong := b.wrong.current(); wrong != nil {
		return wrong
	}
	return nil
}

// Reason returns the text of [Binding.Wrong], or "".
func (b *Binding) Reason() string {
	if wrong := b.wrong.current(); wrong != nil {
		return wrong.why
	}
	return ""
}

// OnChange calls notify now, and then whenever [Binding.Wrong] changes.
func (b *Binding) OnChange(notify func()) { b.wrong.subscribe(func(*wrongStorage) { notify() }) }

func (b *Binding) guard(ctx context.Context, call storage.Call, run func(context.Context) error) error {
	if !b.confirmed.Load() {
		if err := b.confirm(ctx); err != nil {
			return err
		}
	}
	err := b.seek(ctx, b.landmarks.Before(b.landmarks.groupOf(call.Name)))
	if err == nil {
		err = b.runProved(ctx, call, run)
	}
	if writes(call) {
		b.noteWrite(call.Name)
	}
	return b.recheck(ctx, err)
}

func writes(call storage.Call) bool { return call.Kind == "publish" || call.Kind == "reopen" }

// recheck returns a call's error, after a check if it says that storage is wrong.
func (b *Binding) recheck(ctx context.Context, err error) error {
	if errors.Is(err, storage.ErrWrongStorage) {
		// The check may pass: then only a later group of stores is wrong, and only its tenants wait.
		b.confirmed.Store(false)
		return cmp.Or(b.confirm(ctx), err)
	}
	return err
}

// confirm runs one check for all the calls that wait.
func (b *Binding) confirm(ctx context.Context) error {
	select {
	case result := <-b.checks.DoChan("", func() (any, error) { return nil, b.check() }):
		return result.Err
	case <-ctx.Done():
		return fmt.Errorf("storage gave no answer about its identity: %w", ctx.Err())
	}
}

func (b *Binding) check() error {
	n := b.node
	ctx, cancel := context.WithTimeout(n.ctx, readTimeout)
	defer cancel()
	var err error
	if b.labelled {
		_, err = b.checkIdentity(ctx)
	} else {
		err = b.bind(ctx)
	}
	if err == nil {
		err = b.checkMarks(b.toAsk)
	}
	if err != nil {
		return b.judge(err)
	}
	b.toAsk = 0
	var known string
	if file := n.cache("storage"); !file.load(&known) {
		file.save(b.location)
	}
	b.marks.passed.Store(true)
	b.confirmed.Store(true)
	return b.judge(nil)
}

// judge takes a check's result, and returns it. Storage that doesn't answer leaves the verdict as it was.
func (b *Binding) judge(result error) error {
	wrong, _ := errors.AsType[*wrongStorage](result)
	log := b.node.config.Logger
	b.wrong.update(func(old *wrongStorage) *wrongStorage {
		switch {
		case wrong != nil && old == nil:
			log.Error("serving nothing, and keeping the log, until storage is right: check --storage, or that the stores have their directories", "why", wrong.why)
		case result == nil && old != nil:
			log.Info("storage is right again")
		default:
			return old
		}
		return wrong
	})
	return result
}

// checkIdentity returns the head of the storage's identity, if that is the cluster's.
func (b *Binding) checkIdentity(ctx context.Context) (lease.Head, error) {
	var found storage.Identity
	state, err := b.storage.Read(ctx, storage.IdentityName)
	if err == nil {
		found, err = storage.IdentityOf(state.Head)
	}
	if errors.Is(err, storage.ErrWrongStorage) || err == nil && found.Cluster != b.node.config.Cluster {
		why := fmt.Sprintf("%v: this worker belongs to the cluster %v", storage.ErrWrongStorage, b.node.config.Cluster)
		if found.ID() != 0 {
			why += fmt.Sprintf(", and the storage to %v", found.Cluster)
		} else if !b.labelled {
			why += ". If that is new, it needs `paddock init` to finish"
		}
		err = &wrongStorage{why: why}
	}
	return state.Head, err
}

// bind makes the directory part of the cluster for good. While it can't, the worker is listed as down, so that it is given no work.
func (b *Binding) bind(ctx context.Context) error {
	n, id := b.node, b.node.config.Cluster
	err := b.checkFirstContact(ctx)
	if bound := n.label; err == nil {
		bound.Storage, bound.Founded = b.id, !id.Adopted
		err = bound.write(n.config.Dir)
	}
	if b.labelled = err == nil; !b.labelled {
		n.SetState(Down)
	} else if !n.member().Up() {
		n.SetState(Up)
	}
	return err
}

func (b *Binding) checkFirstContact(ctx context.Context) error {
	if b.node.hadLog && b.node.config.Cluster.Adopted {
		if err := b.inherit(ctx); err != nil {
			return err
		}
	}
	head, err := b.checkIdentity(ctx)
	if err == nil { // whoever founded the cluster may have been stopped before that was settled (S3)
		err = b.storage.Publish(ctx, storage.IdentityName, head)
	}
	if errors.Is(err, storage.ErrStale) { // or after another claim
		_, err = storage.Update(ctx, b.storage, storage.IdentityName, func(_ lease.Number, same lease.Head) (lease.Head, error) {
			if found, err := storage.IdentityOf(same); err != nil || found.ID() != b.id {
				return same, cmp.Or(err, storage.ErrWrongStorage)
			}
			return same, nil
		})
	}
	if err != nil || !b.node.hadLog {
		return err
	}
	found, _ := storage.IdentityOf(head) // decoded already
	return b.checkInherited(ctx, found)
}

// inherit gives an identity to the storage on which this worker ran release 0.1.
func (b *Binding) inherit(ctx context.Context) error {
	b.storage.Bind(0) // no other call runs before a check has passed
	defer b.storage.Bind(b.id)
	if err := b.checkInherited(ctx, storage.Identity{Inherited: true}); err != nil {
		return err
	}
	return storage.Inherit(ctx, b.storage, b.node.config.Cluster)
}

// checkInherited looks for signs that a log of release 0.1, which had no identities, belongs to this storage.
func (b *Binding) checkInherited(ctx context.Context, found storage.Identity) (err error) {
	fits := found.Inherited
	var name string
	if fits && b.node.cache("worker").load(&name) {
		var enrolment storage.State
		enrolment, err = b.storage.Read(ctx, enrolmentName(name))
		fits = enrolment.Head.Exists()
	}
	if err == nil && !fits {
		return &wrongStorage{why: fmt.Sprintf("%v: this worker has a log, and has never run on it", storage.ErrWrongStorage)}
	}
	return err
}
