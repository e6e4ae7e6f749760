package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/process"
	"paddock/internal/lab/zones"
)

// RoleProxy is the proxies' name among the roles of [CPU].
const RoleProxy = "proxy"

// CPU is the processor time that servers have used, by their role.
type CPU map[string]time.Duration

// A Deployment is a cluster as applications meet it: with a proxy in each zone.
type Deployment struct {
	*Site
	Fronts [zones.Count]*Front

	// These three are empty unless the benchmark started the cluster.
	dir, program string
	nodes        []*devcluster.Node

	proxies  []*devcluster.Proxy
	reloaded []int                // the process groups in which proxies have started successors
	tallies  map[string]*cpuTally // by role, for nodes that it didn't start
}

// Deploy runs fn on a new, empty cluster, whose nodes and proxies are dealt out to the network's zones. The
// program founds the cluster with its own `dev`, so it may be of another release.
func (l Lab) Deploy(ctx context.Context, network *Network, fn func(*Deployment) error) (err error) {
	dir, remove, err := l.TempDir()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	l.Log.Printf("starting a cluster in %s, whose nodes pass for machines of their own", dir)
	self, err := os.Executable()
	if err != nil {
		return err
	}
	d := &Deployment{dir: dir}
	if d.program, err = filepath.Abs(cmp.Or(l.Cluster.Binary, self)); err != nil {
		return err
	}
	l.Cluster.Dir = dir
	manifest, err := devcluster.Found(ctx, l.Cluster, l.Pin)
	if err != nil {
		return err
	}
	config, homes := client.Config{Token: manifest.AdminToken}, map[string]int{}
	for i, info := range manifest.Nodes {
		zone := i % zones.Count // a role's nodes follow each other
		n := &devcluster.Node{Role: info.Role}
		n.Name, n.Log = info.Name, filepath.Join(dir, "logs", info.Name+".log")
		pin := l.pinIn(zone)
		if info.Role == "worker" {
			pin = l.pinWorker(zone, len(config.URLs)/zones.Count)
		}
		if info.Role == "worker" && l.FirstWorkerPin != nil {
			pin, l.FirstWorkerPin = l.FirstWorkerPin, nil
		}
		n.Argv = slices.Concat(pin, network.Zones[zone].Enter(), []string{d.link(n.Name)}, info.Argv[1:], []string{"--domain", zoneName(zone)})
		if err := d.install(n.Name, d.program); err != nil {
			return err
		}
		n.SimulateMachine()
		if l.Cluster.Prepare != nil {
			l.Cluster.Prepare(n)
		}
		n.Exited = func(how string) { l.logExit(n, how) }
		d.nodes = append(d.nodes, n)
		for at, word := range info.Argv {
			if strings.HasPrefix(word, "--") && strings.HasSuffix(word, "listen") {
				homes[info.Argv[at+1]] = zone
			}
		}
		if info.URL != "" {
			config.URLs = append(config.URLs, info.URL)
		}
	}
	if d.Site, err = Join(config, l.Log); err != nil {
		return err
	}
	defer d.Close()
	d.ProxyToken = manifest.ProxyToken
	if err := network.Connect(ctx, homes); err != nil {
		return err
	}
	if err := d.startNodes(ctx, api.Settings{RetentionS: retentionS, CommitDisks: l.Cluster.CommitDisks}); err != nil {
		return err
	}
	if l.Cluster.KMS != "" {
		if _, err := d.Admin.EncryptGroup(ctx, api.DefaultGroup, l.Cluster.KMS); err != nil {
			return err
		}
	}
	if err := d.startProxies(ctx, devcluster.Config{Dir: dir, Exited: l.logExit}, l.pinProxies(), network.Zones); err != nil {
		return err
	}
	return fn(d)
}

func zoneName(zone int) string  { return fmt.Sprint("zone-", zone) }
func proxyName(zone int) string { return fmt.Sprint("proxy-", zone) }

func (d *Deployment) startNodes(ctx context.Context, settings api.Settings) error {
	if err := process.Each(d.nodes, (*devcluster.Node).Start); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for {
		nodes, err := d.Admin.Nodes(ctx)
		if len(slices.DeleteFunc(nodes, func(n api.Node) bool { return n.State != api.NodeUp })) == len(d.nodes) {
			return d.Admin.SetSettings(ctx, settings)
		}
		if slices.ContainsFunc(d.nodes, func(n *devcluster.Node) bool { return !n.Running() }) || !ctxtime.Sleep(ctx, 100*time.Millisecond) {
			return errors.Join(errors.New("the cluster's nodes didn't all come up"), err)
		}
	}
}

// Deploy runs fn on a running cluster, with proxies on this machine.
func (s *Site) Deploy(ctx context.Context, binary string, fn func(*Deployment) error) error {
	d := &Deployment{Site: s, tallies: map[string]*cpuTally{}}
	defer d.closeProxies()
	if err := d.startProxies(ctx, devcluster.Config{Binary: binary}, nil, [zones.Count]zones.Zone{}); err != nil {
		return err
	}
	return fn(d)
}

func (d *Deployment) startProxies(ctx context.Context, config devcluster.Config, pin []string, in [zones.Count]zones.Zone) error {
	for i, zone := range in {
		if d.dir != "" {
			config.Binary = d.link(proxyName(i))
			if err := d.install(proxyName(i), d.program); err != nil {
				return err
			}
		}
		config.Prepare = func(n *devcluster.Node) { n.Argv = slices.Concat(pin, zone.Enter(), n.Argv) }
		err := zone.Do(func() error {
			proxy, err := devcluster.StartProxy(ctx, config, d.config.URLs, d.ProxyToken)
			if err == nil {
				d.proxies = append(d.proxies, proxy)
				d.Fronts[i], err = NewFront(proxy.URL, zone)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Deployment) closeProxies() {
	for i, proxy := range d.proxies {
		d.Fronts[i].Close()
		proxy.Close()
	}
	for _, group := range d.reloaded {
		_ = syscall.Kill(-group, syscall.SIGKILL) // fails only if the successor has ended
	}
}

// Close kills the servers.
func (d *Deployment) Close() {
	d.closeProxies()
	d.Admin.Close()
	_ = process.Each(d.nodes, func(n *devcluster.Node) error { n.Kill(); return nil })
}

// ZoneOf returns the zone of a node that the benchmark started.
func (d *Deployment) ZoneOf(node string) (zone int, known bool) {
	i := slices.IndexFunc(d.nodes, func(n *devcluster.Node) bool { return n.Name == node })
	return i % zones.Count, i >= 0
}

// Silence pauses all of a zone's nodes, but not its proxy. The benchmark must have started them.
func (d *Deployment) Silence(zone int) (resume func()) {
	each := func(do func(*devcluster.Node)) {
		for i := zone; i < len(d.nodes); i += zones.Count {
			do(d.nodes[i])
		}
	}
	each((*devcluster.Node).Pause)
	return func() { each((*devcluster.Node).Resume) }
}

// Node returns one that the benchmark has started.
func (d *Deployment) Node(name string) *devcluster.Node {
	return d.nodes[slices.IndexFunc(d.nodes, func(n *devcluster.Node) bool { return n.Name == name })]
}

// NodeCPU returns the processor time of the nodes that the benchmark has started.
func (d *Deployment) NodeCPU() (used time.Duration) {
	for _, n := range d.nodes {
		used += n.CPU()
	}
	return used
}

// Gather moves the tenants to the first worker.
func (d *Deployment) Gather(ctx context.Context, tenants []*Tenant) error {
	writer := d.nodes[slices.IndexFunc(d.nodes, func(n *devcluster.Node) bool { return n.Role == "worker" })].Name
	_, err := d.Step(ctx, "moving tenants to "+writer, len(tenants), func(ctx context.Context, i int) error {
		_, err := d.Admin.MoveTenant(ctx, tenants[i].Name, writer)
		return err
	})
	return err
}

// Stored returns how many bytes the workers have put in storage. It counts them only on a cluster that the benchmark started.
func (d *Deployment) Stored(ctx context.Context) (int64, error) {
	if d.nodes == nil {
		return 0, nil
	}
	var stored float64
	for _, url := range d.config.URLs {
		if err := d.AddMetrics(ctx, url, map[string]*float64{"paddock_pages_stored_bytes_total": &stored}); err != nil {
			return 0, err
		}
	}
	return int64(stored), nil
}

// ProxyCPU returns the processor time that the proxies have used.
func (d *Deployment) ProxyCPU() (used time.Duration) {
	for _, proxy := range d.proxies {
		used += proxy.CPU()
	}
	return used
}

// CPU returns what all nodes and proxies have used. It asks the kernel about those that the benchmark started.
func (d *Deployment) CPU(ctx context.Context) (CPU, error) {
	used := CPU{RoleProxy: d.ProxyCPU()}
	for _, n := range d.nodes {
		used[n.Role] += n.CPU()
	}
	if d.nodes != nil {
		return used, nil
	}
	nodes, err := d.Admin.Nodes(ctx)
	for _, n := range nodes {
		if d.tallies[n.Role] == nil {
			d.tallies[n.Role] = &cpuTally{}
		}
		used[n.Role] = d.tallies[n.Role].add([]api.Node{n})
	}
	return used, err
}

// Borrowed returns how many requests standbys have answered, as far as the workers say. An earlier release has no such count.
func (d *Deployment) Borrowed(ctx context.Context) int64 {
	var borrowed float64
	for _, url := range d.config.URLs {
		_ = d.AddMetrics(ctx, url, map[string]*float64{"paddock_borrowed_requests_total": &borrowed})
	}
	return int64(borrowed)
}
