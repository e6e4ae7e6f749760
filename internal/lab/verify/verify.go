// Package verify tests a cluster from outside. Clients (package workload) keep it busy while faults
// (package nemesis) hit it, everything goes into a file (package history), and that is then judged
// against each promise (package check).
package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/readlease"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
	"paddock/internal/lab/verify/nemesis"
	"paddock/internal/lab/verify/workload"
)

// The files that a run leaves in its directory, beside the cluster's own.
const (
	HistoryFile = "history.jsonl.zst"
	ReportFile  = "report.txt"
	ClusterDir  = "cluster"
	backupDir   = "backup"
)

// Config describes a run.
type Config struct {
	Dir     string
	Seed    uint64
	Setup   string // recorded with the history, to say how to repeat it
	Tenants int
	// These four are as in [workload.Config].
	LargeMB    int64
	Episodes   int
	Disposable bool
	Concurrent bool
	Backups    bool // keep backing the cluster up, into Dir
	Follow     bool // likewise, with a continuous backup
	Proxy      bool // send all SQL through a `paddock proxy`, which the run starts
	SomeProxy  bool // or else only a part, so that the proxy can be behind other clients

	// Either the run starts its own cluster, with some rules perhaps switched off,
	Cluster devcluster.Config
	Off     []fault.Rule
	// or it joins one, and leaves the faults to others.
	URL        string
	AdminToken string
}

// Restless shortens a cluster's timers, so that a short run sees many checkpoints and cold opens.
func Restless(c devcluster.Config) devcluster.Config {
	c.IdleAfter = 2 * time.Second
	c.WorkerArgs = append([]string{"--checkpoint-after", "1s"}, c.WorkerArgs...)
	return c
}

// A Run is a cluster under observation.
type Run struct {
	*workload.Workload
	Nemesis     *nemesis.Nemesis // nil if the cluster was joined
	dir, binary string
	proxy       *devcluster.Proxy // or nil
	timedProxy  *devcluster.Proxy // or nil. If there is one, the other has no clock
	suffered    bool              // whether others were allowed to harm it
}

// Start starts or joins a cluster, and creates the tenants. It starts no clients and no faults.
func Start(ctx context.Context, c Config) (*Run, error) {
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return nil, err
	}
	path := filepath.Join(c.Dir, HistoryFile)
	if _, err := os.Stat(path); err == nil {
		return nil, fmt.Errorf("%s already holds a run: choose another directory", c.Dir)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c.Cluster.Binary = cmp.Or(c.Cluster.Binary, self)
	recorder, err := history.Create(path, c.Seed, c.Setup)
	if err != nil {
		return nil, err
	}
	r := &Run{dir: c.Dir, binary: c.Cluster.Binary}
	clients := workload.Config{
		URL: c.URL, AdminToken: c.AdminToken, Seed: c.Seed, History: recorder,
		Tenants: c.Tenants, LargeMB: c.LargeMB, Episodes: c.Episodes, Disposable: c.Disposable, Concurrent: c.Concurrent, SameClock: c.URL == "",
	}
	if c.Backups || c.Follow {
		clients.Backups = workload.Backups{Binary: c.Cluster.Binary, Dir: filepath.Join(c.Dir, backupDir), Follow: c.Follow, Encrypted: c.Cluster.KMS != ""}
	}
	if c.URL == "" {
		err = r.startCluster(ctx, c, &clients)
	}
	if err == nil {
		r.Workload, err = workload.New(ctx, clients)
	}
	if err == nil && (c.Proxy || c.SomeProxy) {
		r.SomeProxy, err = !c.Proxy, r.startProxies(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, r.closeCluster(), recorder.Close())
	}
	return r, nil
}

func (r *Run) startCluster(ctx context.Context, c Config, clients *workload.Config) (err error) {
	c.Cluster.Dir = filepath.Join(c.Dir, ClusterDir)
	if r.Nemesis, err = nemesis.Start(ctx, c.Cluster, c.Off, clients.History); err != nil {
		return err
	}
	clients.AdminToken = r.Nemesis.AdminToken
	clients.URL = r.Nemesis.URLs()[0]
	return nil
}

// StartProxy has SQL go through a proxy from now on. That has a token of its own, unless the cluster was joined.
func (r *Run) StartProxy(ctx context.Context) (err error) {
	if r.proxy, err = r.startProxy(ctx, func(*devcluster.Node) {}); err == nil {
		r.Proxy = r.proxy.URL
	}
	return err
}

// startProxies starts one for the clients that have no clock, and one for those that have.
func (r *Run) startProxies(ctx context.Context) (err error) {
	r.proxy, err = r.startProxy(ctx, func(n *devcluster.Node) {
		n.Env = append(n.Env, readlease.SimulatedMachine+"="+readlease.UnknownMachine)
	})
	if err != nil {
		return err
	}
	r.timedProxy, err = r.startProxy(ctx, func(n *devcluster.Node) {
		n.Name = "timed-proxy"
		n.Log = filepath.Join(filepath.Dir(n.Log), n.Name+".log")
	})
	if err == nil {
		r.Proxy, r.TimedProxy = r.proxy.URL, r.timedProxy.URL
	}
	return err
}

func (r *Run) startProxy(ctx context.Context, prepare func(*devcluster.Node)) (*devcluster.Proxy, error) {
	var urls []string
	for _, w := range r.Workers {
		urls = append(urls, w.URL)
	}
	var token string
	config := devcluster.Config{Binary: r.binary, Dir: filepath.Join(r.dir, ClusterDir), Prepare: prepare}
	if r.Nemesis != nil {
		token, config.Prepare = r.Nemesis.ProxyToken, func(n *devcluster.Node) { prepare(n); r.Nemesis.PrepareProxy(n) }
	}
	return devcluster.StartProxy(ctx, config, urls, token)
}

// StopProxy kills that proxy, and has SQL go to the workers again.
func (r *Run) StopProxy() {
	r.proxy.Close()
	r.proxy, r.Proxy = nil, ""
}

// ProxyNode returns the process that [Run.StartProxy] has started.
func (r *Run) ProxyNode() *devcluster.Node { return r.proxy.Node }

func (r *Run) closeCluster() error {
	for _, proxy := range []*devcluster.Proxy{r.proxy, r.timedProxy} {
		if proxy != nil {
			proxy.Close()
		}
	}
	if r.Nemesis == nil {
		return nil
	}
	return r.Nemesis.Close()
}

// Suffer waits while others harm the cluster. Nobody tells us when or how, so the whole time counts
// as a compound fault, and only safety is checked.
func (r *Run) Suffer(d time.Duration) {
	f := history.Fault{Kind: history.External, Silences: true, Skews: true, Compound: true, Foreign: true}
	r.suffered = true
	for _, w := range r.Workers {
		f.Victims = append(f.Victims, w.Name)
	}
	r.Pause(d)
	f.End = r.History.Now()
	r.History.Fault(f)
}

// Finish stops the clients, reads every book, stops the cluster if it is ours, and checks the history.
// It leaves the report beside the history.
func (r *Run) Finish(ctx context.Context) (*check.Report, error) {
	r.Stop()
	var listErr error
	if r.suffered {
		listErr = r.ForgetRemoved(ctx)
	}
	r.RecordBooks(ctx)
	r.RecordFeeds(ctx)
	harmErr := r.closeCluster()
	if err := r.History.Close(); err != nil {
		return nil, err
	}
	report, err := Check(filepath.Join(r.dir, HistoryFile), "")
	if err != nil {
		return nil, err
	}
	if r.Nemesis == nil && report.Safe() { // otherwise the tenants are evidence
		err = r.DeleteTenants(ctx)
	}
	return report, errors.Join(err, listErr, harmErr, os.WriteFile(filepath.Join(r.dir, ReportFile), []byte(report.String()), 0o644))
}

// Check judges a saved history. If notes isn't empty, it is a file of the faults that others injected.
func Check(path, notes string) (*check.Report, error) {
	h, err := history.Load(path)
	if err != nil {
		return nil, err
	}
	if notes != "" {
		text, err := os.ReadFile(notes)
		if err != nil {
			return nil, err
		}
		if err := h.Explain(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF")))); err != nil {
			return nil, fmt.Errorf("%s: %w", notes, err)
		}
	}
	return check.History(h), nil
}
