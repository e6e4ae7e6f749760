// Package bench measures a cluster with the ledger workload, and audits the books afterwards.
// docs/internals/benchmarks.md says how to run each benchmark.
package bench

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/zones"
)

// retentionS is short, so that a run of minutes includes the expiry of history.
const retentionS = 120

// maxConns is how many connections a driver may have, so that it fits in 20,000 open files.
const maxConns = 14_000

// A Lab says how to start clusters for a benchmark.
type Lab struct {
	Cluster devcluster.Config // its Dir is ignored
	Dir     string            // each cluster gets a folder in here; "" means the temporary folder
	Keep    bool              // leave that folder behind, for its logs
	Pin     []string          // what goes before a server's command; see [ReserveCores]
	Log     *log.Logger       // progress

	FirstWorkerPin []string // if set, takes the place of Pin for the first worker of a [Deployment]

	divided, isolated bool // see [Lab.DivideCores] and [Lab.IsolateWorkers]
}

// A Site is a cluster under test.
type Site struct {
	Admin *client.Client
	Local *devcluster.Cluster // nil unless the benchmark started it
	Log   *log.Logger
	// ProxyToken is for the proxies that the benchmark starts. Without it they confirm no read.
	ProxyToken string

	config  client.Config
	remove  func() error
	drivers []Driver
	recipe  devcluster.Config // that Local was started from
	proxy   *devcluster.Proxy // nil until a driver needs it

	cpu cpuTally
}

// Join returns a cluster that is already running. The token must be the admin token. Each worker
// gets an equal share of maxConns, unless the config asks for fewer.
func Join(config client.Config, progress *log.Logger) (*Site, error) {
	if share := max(maxConns/max(len(config.URLs), 1), 1); config.MaxConns <= 0 || config.MaxConns > share {
		config.MaxConns = share
	}
	admin, err := client.New(config)
	return &Site{Admin: admin, Log: progress, config: config}, err
}

// TempDir makes a folder for one cluster, and returns a function that removes it.
func (l Lab) TempDir() (dir string, remove func() error, err error) {
	if l.Dir != "" {
		if err := os.MkdirAll(l.Dir, 0o755); err != nil {
			return "", nil, err
		}
	}
	dir, err = os.MkdirTemp(l.Dir, "paddock-bench-")
	return dir, func() error {
		if l.Keep {
			l.Log.Printf("kept %s", dir)
			return nil
		}
		return os.RemoveAll(dir)
	}, err
}

// With runs fn on a new, empty cluster.
func (l Lab) With(ctx context.Context, fn func(*Site) error) (err error) {
	site, err := l.start(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.Close()) }()
	return fn(site)
}

func (l Lab) start(ctx context.Context) (*Site, error) {
	dir, remove, err := l.TempDir()
	if err != nil {
		return nil, err
	}
	config := l.Cluster
	config.Dir, config.SimulatedMachines = dir, true
	config.Prepare = func(n *devcluster.Node) {
		n.Argv = slices.Concat(l.Pin, n.Argv)
		if l.Cluster.Prepare != nil {
			l.Cluster.Prepare(n)
		}
	}
	config.Exited = l.logExit
	l.Log.Printf("starting a cluster in %s, whose nodes pass for machines of their own", dir)
	if config.Binary != "" {
		if config.Founded, err = devcluster.Found(ctx, config, l.Pin); err != nil {
			return nil, errors.Join(err, remove())
		}
	}
	local, err := devcluster.Start(ctx, config)
	if err != nil {
		return nil, errors.Join(err, remove())
	}
	site, err := Join(client.Config{URLs: local.URLs(), Token: local.AdminToken}, l.Log)
	site.Local, site.recipe, site.remove, site.ProxyToken = local, config, remove, local.ProxyToken
	if err == nil {
		err = site.Admin.SetSettings(ctx, api.Settings{RetentionS: retentionS})
	}
	if err != nil {
		return nil, errors.Join(err, site.Close())
	}
	return site, nil
}

func (l Lab) logExit(n *devcluster.Node, how string) {
	l.Log.Printf("%s ended by itself (%s):\n%s", n.Name, how, n.LogTail(30))
}

// Avoid keeps administration calls, and drivers that are made later, from entering through a worker.
func (s *Site) Avoid(workerURL string) (err error) {
	s.config.URLs = slices.DeleteFunc(slices.Clone(s.config.URLs), func(url string) bool { return url == workerURL })
	s.Admin.Close()
	s.Admin, err = client.New(s.config)
	return err
}

// ClientIn returns a Go client whose connections start in a zone. It has the proxies' token, and no other.
func (s *Site) ClientIn(zone zones.Zone) (*client.Client, error) {
	return client.New(client.Config{URLs: s.config.URLs, TLS: s.config.TLS, ProxyToken: s.ProxyToken, Dial: zone.Dial})
}

// WorkerURL returns the first worker's.
func (s *Site) WorkerURL() string { return s.config.URLs[0] }

// startProxy starts the site's proxy, unless it has one. With a cluster of the benchmark's own, that runs on the servers' cores.
func (s *Site) startProxy() (err error) {
	if s.proxy == nil {
		s.proxy, err = devcluster.StartProxy(context.Background(), s.recipe, s.config.URLs, s.ProxyToken)
	}
	return err
}

// throughProxy returns a driver for stock clients that point at the site's proxy.
func (s *Site) throughProxy() (Driver, error) {
	if err := s.startProxy(); err != nil {
		return nil, err
	}
	return newStock(client.Config{URLs: []string{s.proxy.URL}, MaxConns: maxConns}, ViaAny)
}

// BehindProxy returns a deployment whose zones all use the site's proxy. It ends with the site, and must not be closed.
func (s *Site) BehindProxy() (*Deployment, error) {
	if err := s.startProxy(); err != nil {
		return nil, err
	}
	front, err := NewFront(s.proxy.URL, "")
	return &Deployment{Site: s, Fronts: [...]*Front{front, front, front}}, err
}

// ProxyCPU returns the processor time that the site's proxy has used, if it has one.
func (s *Site) ProxyCPU() time.Duration {
	if s.proxy == nil {
		return 0
	}
	return s.proxy.CPU()
}

// Close kills the cluster and removes its data, if the benchmark started it.
func (s *Site) Close() error {
	for _, d := range s.drivers {
		d.close()
	}
	if s.proxy != nil {
		s.proxy.Close()
	}
	if s.Admin != nil {
		s.Admin.Close()
	}
	if s.Local == nil {
		return nil
	}
	s.Local.Kill()
	return s.remove()
}

// CPU returns the processor time that all nodes have used, stores, coordinators and the proxy included.
func (s *Site) CPU(ctx context.Context) (time.Duration, error) {
	if s.Local != nil {
		return s.Local.CPU() + s.ProxyCPU(), nil
	}
	nodes, err := s.Admin.Nodes(ctx)
	if err != nil {
		return 0, fmt.Errorf("read the nodes' CPU time: %w", err)
	}
	return s.cpu.add(nodes) + s.ProxyCPU(), nil
}

// AddMetrics adds some metrics of the node at a URL to sums, by name.
func (s *Site) AddMetrics(ctx context.Context, url string, sums map[string]*float64) error {
	metrics, err := s.Admin.Metrics(ctx, url)
	if err != nil {
		return err
	}
	for name, sum := range sums {
		var value float64
		_, text, _ := strings.Cut(string(metrics), "\n"+name+" ")
		if _, err := fmt.Sscan(text, &value); err != nil {
			return fmt.Errorf("read %s of %s: %w", name, url, err)
		}
		*sum += value
	}
	return nil
}

// A cpuTally adds up the nodes' counters. It keeps what a node had used before it died or restarted.
type cpuTally struct {
	last    map[string]float64
	seconds float64
}

func (t *cpuTally) add(nodes []api.Node) time.Duration {
	if t.last == nil {
		t.last = map[string]float64{}
	}
	for _, n := range nodes {
		if n.CPUSeconds == 0 { // it didn't answer
			continue
		}
		t.seconds += n.CPUSeconds
		if n.CPUSeconds >= t.last[n.Name] {
			t.seconds -= t.last[n.Name]
		}
		t.last[n.Name] = n.CPUSeconds
	}
	return time.Duration(t.seconds * float64(time.Second))
}
