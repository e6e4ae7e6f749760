package nemesis

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/voting"
	"paddock/internal/base/witness"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
)

// Every node loses its power, and so its witness. One store stays off when the others start again.
const (
	powerCut        = "power-cut"
	powerCutOldDisk = "power-cut-old-disk"
)

// A PowerCut is one such fault.
type PowerCut struct {
	Off     string
	OldDisk string // if set, another store, which comes back on a copy from just before
	Length  time.Duration
}

// CutPower inflicts and records one, and says whether the cluster recovered. On groups of six the workers must become ready
// without the store, and from then on the promises of time hold. That isn't so if the old disk is a second holder's: it may have had the only other copy of a file.
func (n *Nemesis) CutPower(ctx context.Context, p PowerCut) bool {
	cut := history.Fault{Kind: powerCut, Victims: n.Names(""), Silences: true, Compound: true, Start: n.history.Now()}
	restore := func() {}
	if p.OldDisk != "" {
		cut.Kind, cut.Detail = powerCutOldDisk, "with an old disk at "+p.OldDisk
		restore = (&strike{n: n, ctx: ctx, victim: n.Node(p.OldDisk)}).copyDisk()
	}
	n.powerOff()
	restore()
	for _, name := range n.Names("", p.Off) {
		n.must(n.Node(name).Start())
	}
	serves := voting.OutvotesOldDisk(n.GroupSize)
	for group := range slices.Chunk(n.Names("store"), n.GroupSize) {
		serves = serves && voting.Bears(group, []string{p.Off, p.OldDisk})
	}
	if serves {
		if err := n.awaitWorkers(ctx); err != nil {
			cut.Error = fmt.Sprintf("without %s: %v", p.Off, err)
		}
	}
	cut.End = n.history.Now()
	n.history.Fault(cut)
	stays := history.Fault{Kind: "stays-off", Victims: []string{p.Off}, Silences: true, Compound: !serves}
	return n.Record(ctx, stays, func(*history.Fault) { ctxtime.Sleep(ctx, p.Length) })
}

// powerOff kills every node, and removes the witnesses that they had open.
func (n *Nemesis) powerOff() {
	var witnesses []string
	for _, node := range n.members("") {
		witnesses = append(witnesses, openWitnesses(node)...)
	}
	n.Kill()
	for _, path := range witnesses {
		n.must(os.RemoveAll(path))
	}
}

func openWitnesses(node *devcluster.Node) (paths []string) {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID())) // the pattern is sound
	for _, fd := range open {
		if path, err := os.Readlink(fd); err == nil && filepath.Dir(path) == witness.Folder {
			paths = append(paths, path)
		}
	}
	return paths
}

func (n *Nemesis) awaitWorkers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), check.RepairLimit)
	defer cancel()
	for _, w := range n.members("worker") {
		for _, err := n.ready(ctx, w); err != nil; _, err = n.ready(ctx, w) {
			if !ctxtime.Sleep(ctx, 100*time.Millisecond) {
				return err
			}
		}
	}
	return nil
}

func (d *drawer) powerCut(ctx context.Context, oldDisk bool) (recovered bool) {
	stores := d.n.Names("store")
	order := d.random.Perm(len(stores))
	p := PowerCut{Off: stores[order[0]], Length: d.Longest}
	if oldDisk {
		p.OldDisk = stores[order[1]]
	}
	return d.n.CutPower(ctx, p)
}
