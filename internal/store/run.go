// Package store is Paddock's own shared storage: the store node, which runs in groups of three or six,
// and the client that makes any number of groups one storage.Storage. docs/internals/storage.md describes it.
//
// The decisions about heads are in package quorum, the directory in package disk, and the map from
// names to groups in package slots.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/buffer"
	"paddock/internal/base/level"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/peer"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// Config describes one store. Its name is that of Peers.
type Config struct {
	Cluster  storage.ID
	First    []string // the cluster's first group. In a list of six, the first three hold the files
	Group    []string // this store's group, if that is another
	Dir      string
	Peers    *peer.Transport
	CaughtUp func() // optional: the store has every head and file that it has confirmed
	// AcceptLoss, if set, is the operator's consent to the one loss of directories that has this code (S4).
	AcceptLoss string
	Level      *level.Tracker // [level.Own], unless several clusters share a process
	Metrics    prometheus.Registerer
	Logger     *slog.Logger

	quickRead int64         // if not the constant
	markLife  time.Duration // likewise
	voters    []string      // all the stores of its group. [Config.complete] leaves only the holders in First and Group
	calls     *caller       // over Peers
	seated    *atomic.Bool  // this start takes part in its group (S4)
}

// Run serves until ctx ends or the disk fails.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	callGuard := callGuard{limiters: newLimiters()}
	cfg.Peers.OnMessages(peer.StorePeer, callGuard.receive)
	cfg.Peers.Handle(peer.Store, callGuard.handle)
	cfg.Peers.Handle(peer.StoreBulk, callGuard.handle)
	metrics := newMetrics(cfg.Metrics)
	for rebuilding := false; ; {
		err := runOnce(ctx, cfg, &callGuard, metrics, rebuilding)
		if errors.Is(err, olddisk.ErrOutdated) {
			cfg.Logger.Warn("starting again, to catch up with all its peers", "error", err)
			continue
		}
		if rebuilding = errors.Is(err, disk.ErrIndexDamaged); !rebuilding {
			return err
		}
		cfg.Logger.Error("the index will be rebuilt as soon as all its peers answer", "error", err)
		if !awaitSoundPeers(ctx, cfg) {
			return nil
		}
		if err := disk.SetIndexAside(cfg.Dir); err != nil {
			return err
		}
	}
}

func (cfg *Config) complete() error {
	if len(cfg.Group) == 0 {
		cfg.Group = cfg.First
	}
	first := voting.Sorted(cfg.First)
	cfg.voters = voting.Sorted(cfg.Group)
	cfg.First, cfg.Group = voting.Holders(first), voting.Holders(cfg.voters)
	cfg.quickRead, cfg.markLife = cmp.Or(cfg.quickRead, quickRead), cmp.Or(cfg.markLife, markLife)
	cfg.calls = &caller{Transport: cfg.Peers}
	cfg.Logger, cfg.Level = cmp.Or(cfg.Logger, slog.Default()), cmp.Or(cfg.Level, level.Own)
	if name := cfg.Peers.Name(); !slices.Contains(cfg.voters, name) {
		return fmt.Errorf("store %s is not in its own group %q", name, cfg.voters)
	}
	_, err := slots.First(cfg.First).With(cfg.voters)
	return cmp.Or(voting.Check(first), err)
}

func (cfg *Config) peers() []string { return voting.Peers(cfg.voters, cfg.Peers.Name()) }

func (cfg *Config) isPeer(node string) bool { return slices.Contains(cfg.voters, node) }

func (cfg *Config) holdsFiles() bool { return slices.Contains(cfg.Group, cfg.Peers.Name()) }

// holdersDecide says whether two holders are a quorum for heads too. If not, both may have missed a claim or a seal (V5).
func (cfg *Config) holdersDecide() bool { return len(cfg.voters) == len(cfg.Group) }

// owner is recorded in the directory. With other lists of stores, tenants would seem not to exist.
func (cfg *Config) owner() string {
	return fmt.Sprintf("store %s (group %s; first group %s)", cfg.Peers.Name(), strings.Join(cfg.Group, ","), strings.Join(cfg.First, ","))
}

func runOnce(ctx context.Context, cfg Config, callGuard *callGuard, metrics *metrics, rebuilding bool) error {
	d, err := disk.Open(cfg.Dir, cfg.owner(), cfg.Logger)
	if err != nil {
		return err
	}
	n, err := newNode(ctx, cfg, d, metrics, rebuilding)
	if err == nil {
		var work sync.WaitGroup
		callGuard.open(n)
		n.start(&work)
		select {
		case <-n.ctx.Done():
		case <-d.Failed():
		}
		n.stop(nil)
		n.awaitTickets()
		callGuard.close()
		work.Wait()
		defer n.witness.Close() // after the disk, which may write to it until then
		if err = context.Cause(n.ctx); ctx.Err() != nil {
			n.leave()
			err = nil
		}
	}
	closeErr := d.Close()
	return cmp.Or(d.Err(), err, closeErr)
}

// awaitSoundPeers keeps two stores from giving up their indexes at once, which could lose heads.
func awaitSoundPeers(ctx context.Context, cfg Config) bool {
	unsound := func(store string) bool {
		r, err := askReport(ctx, cfg.calls, store)
		return err != nil || r.Rebuilding
	}
	for range passRetries.Tries(ctx) {
		if !slices.ContainsFunc(cfg.peers(), unsound) {
			return true
		}
	}
	return false
}

// A callGuard lets calls in to the running node, if there is one, and can wait for them to leave.
type callGuard struct {
	limiters [ops]*limiter
	mu       sync.RWMutex
	node     *node
}

func (d *callGuard) open(n *node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.node = n
}

func (d *callGuard) close() { d.open(nil) }

func (d *callGuard) receive(from string, batch [][]byte) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.node != nil {
		d.node.receive(from, batch)
	}
}

func (d *callGuard) handle(r *peer.Request) error {
	id, body := cutLabel(r.Body)
	q, err := decodeRequest(body)
	if err != nil {
		return r.Reply(encodeReply(nil, fmt.Errorf("%w: %w", errInvalid, err))...)
	}
	err = r.Reply(encodeReply(d.serve(r, id, q))...)
	if q.borrowed != nil {
		buffer.Put(q.borrowed)
	}
	return err
}

func (d *callGuard) serve(r *peer.Request, id storage.ID, q *request) ([]byte, error) {
	return d.limiters[q.op].pass(r.Context(), q, func() ([]byte, error) {
		d.mu.RLock()
		defer d.mu.RUnlock()
		if d.node == nil {
			return nil, errUnavailable
		}
		return d.node.serve(r.Context(), r.From, id, q)
	})
}

func sorted(names []string) []string { return slices.Sorted(slices.Values(names)) }
