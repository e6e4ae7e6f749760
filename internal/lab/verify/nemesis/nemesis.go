// Package nemesis runs a cluster of real processes, and harms it.
package nemesis

import (
	"context"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/partition"
	"paddock/internal/lab/verify/history"
)

// A Nemesis is a cluster whose processes, network, disks and clocks can be made to fail.
type Nemesis struct {
	*devcluster.Cluster
	Network *partition.Network

	history    *history.Recorder
	dir        string           // fault plans and copies of disks
	injectable bool             // the nodes were built with the tag "faults"
	proxy      *devcluster.Node // or nil

	probations map[string]*probation // by worker

	mu      sync.Mutex
	plans   map[string]fault.Plan
	removed map[string]time.Duration // the workers that are gone for good, and since when
	retired []string                 // the stores of a group that was removed
	freezes []history.Freeze         // that no recorded fault has yet
	err     error                    // the first failure of the nemesis itself
}

// Start starts a cluster, and then switches the given rules off. Without the stores' fence, its first workers
// could each give storage an identity, and some would never serve.
func Start(ctx context.Context, c devcluster.Config, off []fault.Rule, h *history.Recorder) (*Nemesis, error) {
	n := &Nemesis{Network: partition.New(), history: h, dir: filepath.Join(c.Dir, "nemesis"), plans: map[string]fault.Plan{}}
	n.removed, n.probations = map[string]time.Duration{}, map[string]*probation{}
	n.injectable = builtWithFaults(c.Binary)
	if len(off) > 0 && !n.injectable {
		return nil, errNotInjectable
	}
	if err := os.MkdirAll(n.dir, 0o700); err != nil {
		return nil, err
	}
	c.Advertise, c.SimulatedMachines = n.Network.Advertise, true
	var offNow []fault.Rule
	switchOff := func(node *devcluster.Node) { n.Plan(node.Name, func(p *fault.Plan) { p.Off = offNow }) }
	prepare := c.Prepare
	c.Prepare = func(node *devcluster.Node) {
		if prepare != nil {
			prepare(node)
		}
		n.givePlan(node)
		switchOff(node)
	}
	var err error
	if n.Cluster, err = devcluster.Start(ctx, c); err != nil {
		n.Network.Close()
		return nil, err
	}
	offNow = off
	for _, node := range n.Nodes {
		switchOff(node)
	}
	n.Network.Identify(func(name string) int { return n.Node(name).PID() })
	return n, nil
}

var errNotInjectable = errors.New("failing disks, clock jumps and switched-off rules need a test build: go build -tags faults ./cmd/paddock")

func builtWithFaults(binary string) bool {
	info, err := buildinfo.ReadFile(binary)
	if err != nil {
		return false
	}
	for _, s := range info.Settings {
		if s.Key == "-tags" {
			return slices.Contains(strings.Split(s.Value, ","), "faults")
		}
	}
	return false
}

// Close kills the cluster, records what its logs show, and returns any failure to harm it as asked.
func (n *Nemesis) Close() error {
	n.Kill()
	n.Network.Close()
	n.recordLogs()
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, since := range n.removed {
		n.history.Fault(history.Fault{Kind: history.Removed, Victims: []string{name}, Silences: true, Start: since, End: n.history.Now()})
	}
	return n.err
}

// must notes a failure of the nemesis itself, which makes the run worthless but needn't end it at once.
func (n *Nemesis) must(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.err == nil && err != nil {
		n.err = fmt.Errorf("injecting a fault: %w", err)
	}
}

func (n *Nemesis) planPath(node string) string { return filepath.Join(n.dir, node+".json") }

func (n *Nemesis) givePlan(node *devcluster.Node) {
	node.Env = append(node.Env, "PADDOCK_FAULT_FILE="+n.planPath(node.Name))
}

// PrepareProxy has a test build's proxy send half of its requests as if a standby were in its zone (R5).
// The last that was prepared is the one that faults freeze.
func (n *Nemesis) PrepareProxy(proxy *devcluster.Node) {
	n.proxy = proxy
	n.givePlan(proxy)
	n.Plan(proxy.Name, func(p *fault.Plan) { p.Near = 0.5 })
}

// Plan changes the faults that a node injects into itself. The node notices within 20 ms.
func (n *Nemesis) Plan(node string, change func(*fault.Plan)) {
	n.mu.Lock()
	plan := n.plans[node]
	change(&plan)
	n.plans[node] = plan
	b, err := json.Marshal(plan)
	err = errors.Join(err, os.WriteFile(n.planPath(node), b, 0o600))
	n.mu.Unlock()
	n.must(err)
}

// Names returns the names of the nodes of a role, or of all nodes if it is "", apart from the exceptions.
func (n *Nemesis) Names(role string, except ...string) []string {
	var names []string
	for _, node := range n.members(role) {
		if !slices.Contains(except, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// Isolate cuts a node off from all others. Its clients still reach it.
func (n *Nemesis) Isolate(node string) (heal func()) {
	return n.Network.Split([]string{node}, n.Names(""))
}

// Record runs harm, which ends by healing all but stopped nodes. It then restarts those, waits until
// the cluster is redundant, and records the fault with these times. It says whether the cluster recovered.
func (n *Nemesis) Record(ctx context.Context, f history.Fault, harm func(*history.Fault)) bool {
	f.Start = n.history.Now()
	harm(&f)
	f.Freezes = n.takeFreezes()
	healed := n.history.Now()
	n.restartProbations(f, healed)
	var mayBeStopped []string
	if f.Silences {
		mayBeStopped = f.Victims
	}
	err := n.recover(ctx, mayBeStopped, func() { f.End = n.history.Now() })
	if err != nil {
		f.End, f.Error = n.history.Now(), err.Error()
	}
	f.Repair = f.End - healed
	n.history.Fault(f)
	return err == nil
}
