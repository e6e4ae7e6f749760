package store

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/level"
	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

var (
	first  = []string{"a", "b", "c"}
	second = []string{"d", "e", "f"}
	third  = []string{"g", "h", "i"}
	must   = storagetest.Must
)

const rigID storage.ID = 0x1234

// A rig runs real stores in this process. A store that starts again does so at a new address.
type rig struct {
	testing.TB
	*Client
	groups  [][]string // those of six must be among them
	atOnce  int
	level   *level.Tracker
	dir     string
	network *peertest.Network
	addrs   map[string]string
	stops   map[string]func() error

	cleanStops map[string]func() error // which leave the store its peers until it has stopped
	consent    string                  // for the stores that start from now on
	markLife   time.Duration           // likewise
	registries map[string]*prometheus.Registry
}

func newRig(t testing.TB, groups ...[]string) *rig {
	r := &rig{TB: t, level: level.NewTracker(level.Own.Range), groups: groups, atOnce: 256, dir: t.TempDir(), network: peertest.New(t), addrs: map[string]string{}, stops: map[string]func() error{}}
	r.level.Learn(level.Own.Newest.Stamp())
	r.registries, r.cleanStops = map[string]*prometheus.Registry{}, map[string]func() error{}
	for _, name := range slices.Concat(groups...) {
		r.start(name)
	}
	r.Client = r.newClient("client")
	r.awaitUp()
	for _, name := range slices.Concat(groups...) { // the status knows only the first group yet
		r.await("store "+name+" to open its directory", func() bool {
			_, err := askReport(t.Context(), r.stores.peers, name)
			return err == nil
		})
	}
	return r
}

func (r *rig) newClient(name string) *Client {
	c, err := NewClient(r.network.Start(name), first)
	must(r, err)
	return c
}

// found gives the stores their identity, unless they have it. Many tests use them first, as release 0.1 did.
func (r *rig) found() {
	must(r, storage.Inherit(r.Context(), r.Client, clusterid.ID{Number: uint64(rigID), Adopted: true}))
	identity, err := storage.ReadIdentity(r.Context(), r.Client)
	if must(r, err); identity.ID() == 0 {
		storagetest.Found(r, r.Client, clusterid.ID{Number: uint64(rigID)})
	}
}

// AddGroup founds the storage first, since a later group speaks only for one that is.
func (r *rig) AddGroup(ctx context.Context, stores []string) error {
	r.found()
	return r.Client.AddGroup(ctx, stores)
}

func (r *rig) start(name string) { r.run(r.network.Start(name)) }

func (r *rig) run(peers *peer.Transport) {
	name := peers.Name()
	r.registries[name] = prometheus.NewRegistry()
	cfg := Config{Cluster: rigID, First: first, Dir: r.path(name), Peers: peers, Metrics: r.registries[name], AcceptLoss: r.consent, Level: r.level}
	cfg.quickRead = 1 // so that these small stores start as large ones do
	cfg.markLife = r.markLife
	cfg.Logger = slog.New(slog.NewTextHandler(r.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("store", name)
	for _, group := range append([][]string{second, third}, r.groups...) {
		if slices.Contains(group, name) && len(group) >= voting.Holding {
			cfg.Group = group
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running errgroup.Group
	running.Go(func() error { return Run(ctx, cfg) })
	stop := func() error {
		cfg.Peers.Close()
		cancel()
		return running.Wait()
	}
	r.cleanStops[name] = func() error { cancel(); return running.Wait() }
	r.stops[name], r.addrs[name] = stop, cfg.Peers.Addr()
	r.Cleanup(func() { _ = stop() })
}

func (r *rig) stop(name string) { must(r, r.stops[name]()) }

func (r *rig) path(parts ...string) string { return filepath.Join(r.dir, filepath.Join(parts...)) }

func (r *rig) wipe(name string) {
	r.stop(name)
	must(r, os.RemoveAll(r.path(name)))
	r.start(name)
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting for %s", what)
		}
	}
}

// awaitUp waits until every store has caught up, and every slot is where it belongs.
func (r *rig) awaitUp() {
	r.Helper()
	r.await("the stores to be up", func() bool {
		all, err := r.Status(r.Context())
		must(r, err)
		return !slices.ContainsFunc(all, func(s NodeStatus) bool { return s.State != Up || s.Owed > 0 })
	})
}

func (r *rig) packs(store string) []string {
	paths, err := filepath.Glob(r.path(store, "packs", "*"))
	must(r, err)
	return paths
}

// largeFiles counts the files in a store's packs by the space that they take: ten blocks each.
func (r *rig) largeFiles(store string) (n int) {
	for _, path := range r.packs(store) {
		data, _ := os.ReadFile(path) // it may just have been removed
		for block := range slices.Chunk(data, 4096) {
			if len(bytes.Trim(block, "\x00")) > 1024 { // not a small file
				n++
			}
		}
	}
	return (n + 9) / 10
}

func tenant(i int) string { return fmt.Sprint("tenant-", i) }

// content is small for even numbers and large for odd ones.
func content(i int) []byte { return storagetest.Bytes(100 + i + i%2*40_000) }

func (r *rig) each(from, to int, do func(ctx context.Context, i int) error) {
	r.Helper()
	running, ctx := errgroup.WithContext(r.Context())
	running.SetLimit(r.atOnce)
	for i := from; i < to; i++ {
		running.Go(func() error { return do(ctx, i) })
	}
	must(r, running.Wait())
}

func (r *rig) fill(from, to int) {
	r.Helper()
	r.each(from, to, func(ctx context.Context, i int) error {
		if err := r.PutFile(ctx, tenant(i), 1, "1-a", content(i)); err != nil {
			return err
		}
		return r.Publish(ctx, tenant(i), storagetest.Head(1, uint64(i)))
	})
}

func (r *rig) check(tenants int) {
	r.Helper()
	r.each(0, tenants, func(ctx context.Context, i int) error {
		state, err := r.Read(ctx, tenant(i))
		if err != nil || state.Head.Version != storagetest.Head(1, uint64(i)).Version {
			return fmt.Errorf("%s has state %+v: %w", tenant(i), state, err)
		}
		got := make([]byte, len(content(i)))
		if err := r.ReadFile(ctx, tenant(i), "1-a", 0, got); err != nil || !bytes.Equal(got, content(i)) {
			return fmt.Errorf("the file of %s is wrong: %w", tenant(i), err)
		}
		return nil
	})
}
