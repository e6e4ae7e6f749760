package coordinator

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"paddock/internal/base/clusterid"
	"paddock/internal/cluster"
)

// An ownEtcd is the operator's, which keeps its data.
type ownEtcd struct {
	*rig
	client, raft string
	server       *embed.Etcd
}

func (e *ownEtcd) must(err error) {
	e.t.Helper()
	if err != nil {
		e.t.Fatal(err)
	}
}

func (e *ownEtcd) start(dir string) {
	config := embed.NewConfig()
	client, raft := []url.URL{{Scheme: "http", Host: e.client}}, []url.URL{{Scheme: "http", Host: e.raft}}
	config.ListenClientUrls, config.AdvertiseClientUrls, config.ListenPeerUrls, config.AdvertisePeerUrls = client, client, raft, raft
	config.Dir, config.InitialCluster, config.UnsafeNoFsync = dir, config.InitialClusterFromName(config.Name), true
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	var err error
	e.server, err = embed.StartEtcd(config)
	e.must(err)
	<-e.server.Server.ReadyNotify()
}

func (e *ownEtcd) worker(name string) *cluster.Node {
	c := e.config(name, cluster.Worker, "127.0.0.1:0")
	c.Etcd = []string{"http://" + e.client}
	return e.join(c)
}

func TestNodesFollowAnEtcdThatIsRestored(t *testing.T) {
	t.Parallel()
	r := &rig{t: t}
	e := &ownEtcd{rig: r, client: r.freeAddr(), raft: r.freeAddr()}
	dir, backup := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "data")
	e.start(dir)
	t.Cleanup(func() { e.server.Close() })
	a, b := e.worker("a"), e.worker("b")
	e.await(a, cluster.Up, "b")
	e.await(b, cluster.Up, "a")
	e.server.Close()
	e.must(os.CopyFS(backup, os.DirFS(dir)))
	e.start(dir)

	other, err := cluster.DialEtcd("http://"+e.client, nil)
	e.must(err)
	for range 100 {
		_, err := other.Put(t.Context(), "another application's", "")
		e.must(err)
	}
	e.must(other.Close())
	b.SetState(cluster.Draining)
	e.await(a, cluster.Draining, "b")
	e.server.Close()
	e.start(backup)

	c := e.worker("c")
	e.await(a, cluster.Up, "c")
	e.await(c, cluster.Draining, "b") // which the backup doesn't say
}

func TestClustersThatShareAnEtcdKnowNothingOfEachOther(t *testing.T) {
	t.Parallel()
	r := &rig{t: t}
	e := &ownEtcd{rig: r, client: r.freeAddr(), raft: r.freeAddr()}
	e.start(filepath.Join(t.TempDir(), "data"))
	t.Cleanup(e.server.Close)
	c := e.config("stranger", cluster.Worker, "127.0.0.1:0")
	c.Etcd, c.Cluster = []string{"http://" + e.client}, clusterid.Draw()
	e.await(e.join(c), cluster.Up)

	a, _ := e.worker("a"), e.worker("b")
	if e.await(a, cluster.Up, "b"); len(a.View().Members) != 2 {
		t.Errorf("a knows %+v", a.View().Members)
	}
}
