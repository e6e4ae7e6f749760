package nemesis

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/voting"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
)

// Every node loses its power, and so its witness. Some stay off when the others start again.
const (
	powerCut        = "power-cut"
	powerCutOldDisk = "power-cut-old-disk"
)

// StaysOff is the kind of fault that follows each of them. Its detail names any tenants that wait.
const StaysOff = "stays-off"

// A PowerCut is one such fault.
type PowerCut struct {
	Off      []string // at most one store and one worker
	OldDisks []string // likewise. They come back on copies from just before
	Length   time.Duration

	// Inspect, if set, is called while no node runs. What it returns is called once all but Off are back.
	Inspect func() (afterwards func())
}

// CutPower inflicts and records one, and says whether the cluster recovered. If storage can do without what is off, the workers must
// become ready, and serve every tenant, or name it if a worker is off. From then on the promises of time hold, unless some are named.
func (n *Nemesis) CutPower(ctx context.Context, p PowerCut) bool {
	cut := history.Fault{Kind: powerCut, Victims: n.Names(""), Silences: true, Compound: true, Start: n.history.Now()}
	var restores []func()
	for _, name := range p.OldDisks {
		cut.Kind, cut.Detail = powerCutOldDisk, "with an old disk at "+strings.Join(p.OldDisks, " and ")
		restores = append(restores, (&strike{n: n, ctx: ctx, victim: n.Node(name)}).copyDisk())
	}
	if n.CommitDisks == 3 && len(restores) > 0 { // the pause for a worker's copy has put its tenants on two disks
		ctxtime.Sleep(ctx, time.Second)
	}
	n.must(n.PowerOff())
	for _, restore := range restores {
		restore()
	}
	afterwards := func() {}
	if p.Inspect != nil {
		afterwards = p.Inspect()
	}
	for _, name := range n.Names("", p.Off...) {
		n.must(n.Node(name).Start())
	}
	stays := history.Fault{Kind: StaysOff, Victims: p.Off, Silences: true, Compound: true}
	if workers := n.Names("worker", p.Off...); n.storageBears(p) {
		err := n.awaitWorkers(ctx, workers)
		var waiting []string
		if err == nil {
			waiting, err = n.awaitTakeovers(ctx, n.Node(workers[0]))
		}
		if len(waiting) > 0 && len(workers) == len(n.Names("worker")) {
			err = fmt.Errorf("every worker is back, and yet %v wait", waiting)
		}
		if err != nil {
			cut.Error = fmt.Sprintf("without %v: %v", p.Off, err)
		}
		stays.Compound, stays.Detail = len(waiting) > 0, strings.Join(waiting, ", ")
	}
	cut.End = n.history.Now()
	n.history.Fault(cut)
	return n.Record(ctx, stays, func(*history.Fault) {
		afterwards()
		ctxtime.Sleep(ctx, p.Length)
	})
}

// storageBears says whether every group serves after the cut. One of six doesn't if it lacks a holder, and a second
// has the old disk: that may have had the only other copy of a file.
func (n *Nemesis) storageBears(p PowerCut) bool {
	for group := range slices.Chunk(n.Names("store"), n.GroupSize) {
		short := slices.ContainsFunc(group, func(store string) bool { return slices.Contains(p.Off, store) })
		if short && (!voting.OutvotesOldDisk(n.GroupSize) || !voting.Bears(group, slices.Concat(p.Off, p.OldDisks))) {
			return false
		}
	}
	return true
}

func (n *Nemesis) awaitWorkers(ctx context.Context, workers []string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), check.RepairLimit)
	defer cancel()
	for _, name := range workers {
		w := n.Node(name)
		for _, err := n.ready(ctx, w); err != nil; _, err = n.ready(ctx, w) {
			if !ctxtime.Sleep(ctx, 100*time.Millisecond) {
				return err
			}
		}
	}
	return nil
}

// awaitTakeovers returns once every tenant is either served, or named by the status along with the command that would end its wait.
func (n *Nemesis) awaitTakeovers(ctx context.Context, via *devcluster.Node) (waiting []string, _ error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), check.RepairLimit)
	defer cancel()
	for last := "nothing"; ; {
		var status api.Status
		body, err := n.get(ctx, via, "/v1/status", &status)
		unexplained := func(p api.Problem) bool {
			return len(p.Tenants) > 0 && !strings.Contains(p.Do, "`paddock node remove ")
		}
		if err == nil && !slices.ContainsFunc(status.Problems, unexplained) {
			for _, p := range status.Problems {
				waiting = append(waiting, p.Tenants...)
			}
			return waiting, nil
		}
		if last = cmp.Or(string(body), last); !ctxtime.Sleep(ctx, 100*time.Millisecond) {
			return nil, fmt.Errorf("%s says %s", via.Name, last)
		}
	}
}

// powerCut leaves off a node of each role that the cluster should be able to do without, or else of either.
func (d *drawer) powerCut(ctx context.Context, oldDisk bool) (recovered bool) {
	roles := slices.DeleteFunc([]string{"store", "worker"}, func(role string) bool { return !d.n.outlastsPowerCut(role) })
	if len(roles) == 0 {
		roles = []string{[]string{"store", "worker"}[d.random.IntN(2)]}
	}
	p := PowerCut{Length: d.Longest}
	for _, role := range roles {
		if names := d.n.Names(role); len(names) >= 3 {
			order := d.random.Perm(len(names))
			if p.Off = append(p.Off, names[order[0]]); oldDisk {
				p.OldDisks = append(p.OldDisks, names[order[1]])
			}
		}
	}
	return d.n.CutPower(ctx, p)
}

// outlastsPowerCut says whether the cluster is set up to serve after one, although a node of that role stays off.
func (n *Nemesis) outlastsPowerCut(role string) bool {
	if role == "worker" {
		return n.CommitDisks == 3
	}
	return len(n.Role(role)) > 0 && voting.OutvotesOldDisk(n.GroupSize)
}
