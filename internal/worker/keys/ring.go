package keys

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/base/clock"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/cluster"
	"paddock/internal/storage"
)

const (
	// callWait bounds the fetching of one key, its wait for a turn included.
	callWait = 5 * time.Second
	// errorLasts is for how long those who want a key get its last error, and cause no call.
	errorLasts = time.Second
)

// Records is the part of [cluster.Records] that keys need.
type Records interface {
	Current() *cluster.Record
	Refresh(context.Context) (*cluster.Record, error)
	Update(context.Context, func(*cluster.Record) error) (*cluster.Record, error)
}

// Config is what a Ring needs.
type Config struct {
	Node    string
	Storage storage.Heads
	Records Records
	Clock   *clock.Clock
	// Call takes a message to another worker's [Ring.Answer].
	Call func(ctx context.Context, node string, message []byte) ([]byte, error)
	// Workers returns how many share a key service's rate.
	Workers func() int

	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// A Ring is the keys that one worker has in memory. It is safe for concurrent use.
type Ring struct {
	cfg      Config
	services *services
	flights  singleflight.Group
	gifts    gifts
	plain    creations
	leaving  sync.Mutex // so that one of a rotation's many keys notes their earlier master key

	mu       sync.RWMutex
	held     map[crypt.KeyID]*held
	failures map[crypt.KeyID]failure

	checked  map[fate]time.Time // when each was last found allowed. Only [Ring.Review] uses it
	era      uint32             // of the last review
	withdraw prometheus.Counter
}

// held is a key in memory.
type held struct {
	key  *crypt.Key
	used atomic.Bool // since the last review

	// Only [Ring.Review] uses these.
	usedAt time.Time
	readAt time.Time // when its record was last read, or first seen
	proved []byte    // the wrapped key that has opened in a check, with the others of its fate that have

	// Guarded by the ring's mutex.
	record  Record
	suspect bool   // its wrapped key may be damaged, and hasn't been tried since
	changes uint64 // the cluster's count of changes to keys, from before the record was read
}

type failure struct {
	err   error
	until time.Time
}

// New returns an empty ring. It is of no use for long without [Ring.Run].
func New(cfg Config) *Ring {
	metrics := promauto.With(cfg.Metrics)
	r := &Ring{cfg: cfg, services: newServices(cfg.Workers, metrics), held: map[crypt.KeyID]*held{}, failures: map[crypt.KeyID]failure{}, checked: map[fate]time.Time{}}
	r.withdraw = metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_keys_withdrawn_total", Help: "Tenants' keys that this worker gave up, since they were denied or shredded."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_keys_held", Help: "Tenants' keys in this worker's memory."}, func() float64 {
		r.mu.RLock()
		defer r.mu.RUnlock()
		return float64(len(r.held))
	})
	return r
}

// Held implements pages.Keys.
func (r *Ring) Held(id crypt.KeyID) *crypt.Key {
	r.mu.RLock()
	defer r.mu.RUnlock()
	h := r.held[id]
	if h == nil {
		return nil
	}
	h.used.Store(true)
	return h.key
}

// A keyError is any error of [Ring.Key].
type keyError struct{ error }

func (e keyError) Unwrap() error { return e.error }

// Lacking says whether an error comes of a key that couldn't be had.
func Lacking(err error) bool {
	_, is := errors.AsType[keyError](err)
	return is
}

// Key implements pages.Keys. It asks the holders first, and then the key service. Its error has the code
// [api.KeyDenied] if it will come again until somebody acts.
func (r *Ring) Key(ctx context.Context, tenant string, id crypt.KeyID, holders []lease.Member) (*crypt.Key, error) {
	if key := r.Held(id); key != nil {
		return key, nil
	}
	r.mu.RLock()
	last := r.failures[id]
	r.mu.RUnlock()
	if time.Now().Before(last.until) {
		return nil, keyError{last.err}
	}
	denied, rank := api.CodeOf(last.err) == api.KeyDenied, pace.RankOf(ctx)
	if denied { // the holders may only not have heard yet
		holders = nil
	}
	flight := r.flights.DoChan(id.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(pace.WithRank(context.Background(), rank), callWait)
		defer cancel()
		return r.fetch(ctx, NameOf(tenant, id), id, holders)
	})
	if last.err != nil && !denied && time.Since(last.until) < callWait { // so that callers who retry hear why, and don't only time out
		return nil, keyError{last.err}
	}
	select {
	case result := <-flight:
		if result.Err != nil {
			return nil, keyError{result.Err}
		}
		return result.Val.(*crypt.Key), nil
	case <-ctx.Done():
		return nil, keyError{api.Errorf(api.Unavailable, "the key of %s hasn't come from its key service in time", tenant)}
	}
}

func (r *Ring) fetch(ctx context.Context, name string, id crypt.KeyID, holders []lease.Member) (*crypt.Key, error) {
	r.askHolders(ctx, id, holders)
	if key := r.Held(id); key != nil {
		return key, nil
	}
	changes := r.changes()
	record, err := read(ctx, r.cfg.Storage, name)
	var key *crypt.Key
	if err == nil {
		key, err = r.services.unwrap(ctx, &record, forTenants)
	}
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.failures[id] = failure{err, time.Now().Add(errorLasts)}
		return nil, err
	}
	return r.keep(key, record, changes), nil
}

func (r *Ring) changes() uint64 { return r.cfg.Records.Current().KeyChanges.Count }

// keep returns the ring's own Key, so that all who use it hear if it is withdrawn.
func (r *Ring) keep(key *crypt.Key, record Record, changes uint64) *crypt.Key {
	crypt.EncryptScratch()
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.failures, key.ID())
	h := r.held[key.ID()]
	if h == nil {
		h = &held{key: key, record: record, changes: changes}
		r.held[key.ID()] = h
	}
	h.used.Store(true)
	return h.key
}

// Record returns that of a key, as storage has it.
func (r *Ring) Record(ctx context.Context, tenant string, id crypt.KeyID) (Record, error) {
	return read(ctx, r.cfg.Storage, NameOf(tenant, id))
}
