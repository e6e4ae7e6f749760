package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy"
)

// A Binding keeps a worker to its cluster's storage. Anywhere else it would find
// no head for its tenants, or another cluster's, and would write checkpoints that nobody will read.
// It checks the storage's identity, and its guard that the storage is no old copy.
type Binding struct {
	*oldcopy.Guard
	node     *Node
	storage  storage.Bindable
	location string
	id       storage.ID
	labelled bool // the directory names the storage; only a check uses it
}

// UseStorage binds a worker to s, whose location is an S3 URL, or "" for stores. The caches are where
// the worker keeps copies of what it read there.
func (n *Node) UseStorage(s storage.Bindable, location string, caches ...string) (*Binding, error) {
	b, err := n.newBinding(s, location, caches)
	if err != nil {
		return nil, err
	}
	n.tasks.Go(b.Run)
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

func (n *Node) newBinding(s storage.Bindable, location string, caches []string) (_ *Binding, err error) {
	location, _, _ = strings.Cut(location, "?") // the endpoint may change
	b := &Binding{node: n, storage: s, location: cmp.Or(strings.TrimSuffix(location, "/"), "stores")}
	b.id, b.labelled = storage.ID(n.config.Cluster.Number), n.label.Storage != 0
	// An old copy of a bucket has the bucket's identity, so only its location tells it apart.
	var earlier string
	if file := n.cache("storage"); file.Load(&earlier) && earlier != b.location {
		return nil, fmt.Errorf("%s may hold commits that belong in %s, not in %s: correct --storage or --stores, or if the data has moved, delete %s",
			n.config.Dir, earlier, b.location, file.Path)
	}
	if !b.labelled && !n.hadLog { // a cached record may be another storage's
		if err := os.RemoveAll(n.cache("record").Path); err != nil {
			return nil, err
		}
	}
	s.Bind(b.id)
	b.Guard, err = oldcopy.Open(n.ctx, oldcopy.Config{
		Worker: n.config.Name, Storage: s, Cluster: &guarded{Binding: b}, Peers: n.peers,
		Dir: filepath.Join(n.config.Dir, "cluster"), Caches: append(caches, n.cache("record").Path), Logger: n.config.Logger,
	})
	return b, err
}

// identify fails unless storage is the cluster's.
func (b *Binding) identify() error {
	ctx, cancel := context.WithTimeout(b.node.ctx, readTimeout)
	defer cancel()
	if !b.labelled {
		return b.bind(ctx)
	}
	_, err := b.checkIdentity(ctx)
	return err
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
		err = &oldcopy.WrongStorage{Why: why}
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
	if fits && b.node.cache("worker").Load(&name) {
		var enrolment storage.State
		enrolment, err = b.storage.Read(ctx, enrolmentName(name))
		fits = enrolment.Head.Exists()
	}
	if err == nil && !fits {
		return &oldcopy.WrongStorage{Why: fmt.Sprintf("%v: this worker has a log, and has never run on it", storage.ErrWrongStorage)}
	}
	return err
}
