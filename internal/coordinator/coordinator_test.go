package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	etcd "go.etcd.io/etcd/client/v3"

	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
)

// A rig is three coordinators and some workers, all in this process.
type rig struct {
	t     *testing.T
	names []string
	seeds map[string]string
	stop  map[string]func()

	nextPort int
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{t: t, names: []string{"c0", "c1", "c2"}, seeds: map[string]string{}, stop: map[string]func(){}}
	for _, name := range r.names {
		r.seeds[name] = r.freeAddr()
	}
	for _, name := range r.names {
		r.start(name, r.seeds[name])
	}
	return r
}

// freeAddr gives no port twice, since a stopped coordinator's is free too. As local clusters do, the rig holds
// the first port of each block that it uses, below the ports that outgoing connections get.
func (r *rig) freeAddr() string {
	const block = 32
	listen := func(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)) }
	for {
		for r.nextPort%block == 0 {
			first := (10000/block + 1 + rand.N(600)) * block
			if guard, err := listen(first); err == nil {
				r.t.Cleanup(func() { guard.Close() })
				r.nextPort = first + 1
			}
		}
		l, err := listen(r.nextPort)
		r.nextPort++
		if err == nil {
			l.Close()
			return l.Addr().String()
		}
	}
}

func (r *rig) config(name string, role cluster.Role, listen string) cluster.Config {
	return cluster.Config{
		Name: name, Role: role, Dir: r.t.TempDir(), Listen: listen, Secret: []byte("a secret for tests only"),
		Coordinators: r.names, Seeds: r.seeds, Metrics: prometheus.NewRegistry(),
		Logger: slog.New(slog.NewTextHandler(r.t.Output(), nil)).With("node", name),
	}
}

func (r *rig) coordinator(name, listen string) Config {
	address := func() Address {
		_, port, _ := net.SplitHostPort(r.freeAddr())
		return Address{Listen: ":" + port, Advertise: "localhost:" + port}
	}
	return Config{r.config(name, cluster.Coordinator, listen), address(), address()}
}

func (r *rig) start(name, listen string) {
	config := r.coordinator(name, listen)
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := Run(ctx, config); err != nil {
			r.t.Error(err)
		}
	})
	r.stop[name] = func() { cancel(); wg.Wait() }
	r.t.Cleanup(r.stop[name])
}

func (r *rig) join(c cluster.Config) *cluster.Node {
	node, err := cluster.Join(c)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { node.Close() })
	return node
}

func (r *rig) worker(name string) *cluster.Node {
	return r.join(r.config(name, cluster.Worker, "127.0.0.1:0"))
}

func (r *rig) etcd(through *cluster.Node) *etcd.Client {
	status, unasked := cluster.AskCoordinator(r.t.Context(), through.Peers(), r.names[0])
	identity, unknown := r.config("test", cluster.Worker, "").Identity()
	if err := errors.Join(unasked, unknown); err != nil {
		r.t.Fatal(err)
	}
	client, err := cluster.DialEtcd(status.Etcd, identity)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { client.Close() })
	return client
}

func (r *rig) await(node *cluster.Node, state cluster.State, names ...string) {
	r.t.Helper()
	differs := func(name string) bool {
		m, _ := node.View().Member(name)
		return m.State != state
	}
	for deadline := time.Now().Add(time.Minute); !node.View().Live || slices.ContainsFunc(names, differs); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("%v never became %s: %+v", names, state, node.View())
		}
	}
}

func TestCoordinatorsAreReplacedOneByOneAtNewAddresses(t *testing.T) {
	r := newRig(t)
	a := r.worker("a")
	r.await(a, cluster.Up, r.names...)
	for _, name := range r.names[:2] {
		r.stop[name]()
		r.await(a, cluster.Down, name)
		r.start(name, r.freeAddr())
		r.await(a, cluster.Up, name)
	}
	r.stop["c2"]() // so only the two that moved are left, and a knows them only from its view
	a.SetState(cluster.Draining)
	r.seeds = map[string]string{}
	for _, m := range a.View().WithRole(cluster.Coordinator) {
		r.seeds[m.Name] = m.Addr
	}
	r.await(r.worker("b"), cluster.Draining, "a")
	r.await(a, cluster.Up, "b")
}

func TestLosingEveryCoordinatorMarksNoWorkerDown(t *testing.T) {
	r := newRig(t)
	a, b := r.worker("a"), r.worker("b")
	r.await(a, cluster.Up, "b", "c0", "c1", "c2")
	a.OnView(func(v *cluster.View) {
		if m, _ := v.Member("b"); !m.Up() && t.Context().Err() == nil {
			t.Errorf("b counted as down: %+v", v)
		}
	})
	for _, name := range r.names {
		r.stop[name]()
	}
	if loads, err := a.Loads(t.Context()); err != nil || loads["b"].Cores == 0 {
		t.Errorf("with no coordinator, loads are %v, %v", loads, err)
	}
	r.start("c1", r.seeds["c1"])
	r.start("c2", r.seeds["c2"])
	r.await(r.worker("c"), cluster.Up, "a", "b", "c1", "c2")
	r.await(b, cluster.Up, "c")
}

// A process that has ended may have left its last words in an etcd server that was paused.
func TestALateFarewellDoesNotKeepASuccessorDown(t *testing.T) {
	r := newRig(t)
	a, b := r.worker("a"), r.worker("b")
	r.await(b, cluster.Up, "a", "c0", "c1", "c2")
	b.Close()
	r.await(a, cluster.Down, "b")
	client := r.etcd(a)
	farewell, err := client.Get(t.Context(), "/paddock/0000000000000000/past/b")
	if err != nil {
		t.Fatal(err)
	}
	r.worker("b")
	r.await(a, cluster.Up, "b")

	if _, err := client.Put(t.Context(), "/paddock/0000000000000000/now/node/b", string(farewell.Kvs[0].Value)); err != nil {
		t.Fatal(err)
	}
	r.await(r.worker("c"), cluster.Up, "b")
}

func TestAWorkerStartsFromItsCacheWithNoCoordinator(t *testing.T) {
	r := newRig(t)
	config := r.config("a", cluster.Worker, "127.0.0.1:0")
	a := r.join(config)
	r.worker("b")
	r.await(a, cluster.Up, "b")
	a.Close()
	for _, name := range r.names {
		r.stop[name]()
	}
	config.Metrics = nil
	a = r.join(config)
	<-a.Ready()
	if m, _ := a.View().Member("b"); m.State != cluster.Up || a.View().Live {
		t.Errorf("the view from the cache is %+v", a.View())
	}
}

func TestWishesReachOtherNodes(t *testing.T) {
	r := newRig(t)
	a, b, storage := r.worker("a"), r.worker("b"), memory.New()
	for _, node := range []*cluster.Node{a, b} {
		if _, err := node.OpenRecord(t.Context(), storage); err != nil {
			t.Fatal(err)
		}
	}
	for state, on := range map[cluster.State]bool{cluster.Draining: true, cluster.Up: false} {
		if err := a.SetDrain(t.Context(), "b", on); err != nil {
			t.Fatal(err)
		}
		r.await(b, state, "b")
	}
}

func TestALearnerWhoseClusterHasDissolvedGivesUpOnIt(t *testing.T) {
	r := newRig(t)
	r.stop["c2"]()
	r.await(r.worker("w"), cluster.Up, "c0", "c1")

	start := func(name, via string) *server {
		config := r.coordinator(name, "")
		identity, err := config.Node.Identity(config.Raft.host(), config.Etcd.host())
		if err := errors.Join(err, config.Etcd.resolve(), config.Raft.resolve()); err != nil {
			t.Fatal(err)
		}
		s, err := startServer(t.Context(), config, identity, via)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	former := start("former", "")
	if err := former.becomeVoter(t.Context()); err != nil {
		t.Fatal(err)
	}
	for former.etcd.Server.ClusterVersion() == nil { // until then etcd refuses a learner, and a coordinator tries again
		time.Sleep(time.Millisecond)
	}
	learner := start("c2", former.addr)
	defer learner.stop(t.Context())
	former.stop(t.Context())

	config := r.coordinator("c2", r.seeds["c2"])
	c := &coordinator{config: config, node: r.join(config.Node)}
	if err := c.join(t.Context(), learner); !errors.Is(err, errOutranked) {
		t.Errorf("it ended with %v", err)
	}
}
