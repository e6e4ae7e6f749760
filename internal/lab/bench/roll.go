package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/process"
	"paddock/internal/lab/zones"
)

// rollPatience is how long a roll waits for the cluster at any one step.
const rollPatience = 2 * time.Minute

// A Roll upgrades a deployment as docs/operating/upgrade.md says: half-way, back again, all the way, and then `upgrade finish`.
type Roll struct {
	To     string // the next release's program
	ByNode bool   // and not by zone
	Kill   bool   // a worker, half-way
}

// Each server runs its program through a link of its own, so that a roll can install another, as on a host.
func (d *Deployment) link(server string) string { return filepath.Join(d.dir, "paddock-"+server) }

func (d *Deployment) install(server, program string) error {
	program, err := filepath.Abs(program)
	return errors.Join(err, os.RemoveAll(d.link(server)), os.Symlink(program, d.link(server)))
}

// A step is what restarts at once.
type step struct {
	target string
	nodes  []*devcluster.Node
}

func (r Roll) steps(nodes []*devcluster.Node) (steps []step) {
	var byZone [zones.Count]step
	for i, n := range nodes {
		zone := i % zones.Count
		byZone[zone] = step{zoneName(zone), append(byZone[zone].nodes, n)}
	}
	if !r.ByNode {
		return byZone[:]
	}
	for _, zone := range byZone {
		for _, n := range zone.nodes {
			steps = append(steps, step{n.Name, []*devcluster.Node{n}})
		}
	}
	return steps
}

// Roll carries a roll out on a deployment of the benchmark's own. A continuous backup and a feed must outlast it.
func (d *Deployment) Roll(ctx context.Context, r Roll) error {
	place := filepath.Join(d.dir, "backups")
	if err := os.Mkdir(place, 0o700); err != nil {
		return err
	}
	backup := d.command("backup", "run", place, "--follow")
	followers := []*process.Process{backup, d.command("changes", "--all", "--follow")}
	for _, p := range followers {
		if err := d.replace(p, d.program); err != nil {
			return err
		}
		defer p.Kill()
	}
	steps := r.steps(d.nodes)
	half := steps[:(len(steps)+1)/2]
	// So proxies of each release meet workers of each, and an old one meets the new level.
	for _, do := range []func() error{
		func() error { return d.reload(0, r.To) },
		func() error { return d.restart(ctx, half, r.To) },
		func() error { return errors.Join(d.reload(1, r.To), d.crash(r.Kill)) },
		func() error { return d.restart(ctx, half, d.program) },
		func() error { return d.restart(ctx, steps, r.To) },
		func() error { return errors.Join(running(backup), d.replace(backup, r.To)) },
		func() error { return d.finish(ctx) },
		func() error { return d.reload(2, r.To) },
	} {
		if err := do(); err != nil {
			return err
		}
	}
	return process.Each(followers, running)
}

func running(p *process.Process) error {
	if !p.Running() {
		return fmt.Errorf("`paddock %s` ended during the roll:\n%s", p.Name, p.LogTail(3))
	}
	return nil
}

func (d *Deployment) replace(p *process.Process, program string) error {
	return errors.Join(d.install(p.Name, program), p.Stop(), p.Start())
}

func (d *Deployment) command(args ...string) *process.Process {
	return &process.Process{
		Name: args[0], Argv: append([]string{d.link(args[0])}, args...), Log: filepath.Join(d.dir, "logs", args[0]+".log"),
		Env: []string{"PADDOCK_URL=" + strings.Join(d.config.URLs, ","), "PADDOCK_TOKEN=" + d.config.Token},
	}
}

func (d *Deployment) reload(zone int, program string) error {
	d.Log.Printf("reloading the proxy of %s", zoneName(zone))
	pid := d.proxies[zone].PID()
	if pid == 0 {
		return fmt.Errorf("the proxy of %s has ended", zoneName(zone))
	}
	d.reloaded = append(d.reloaded, pid)
	defer d.proxies[zone].Reload()
	return d.install(proxyName(zone), program)
}

func (d *Deployment) crash(wanted bool) error {
	if !wanted {
		return nil
	}
	victim := d.nodes[slices.IndexFunc(d.nodes, func(n *devcluster.Node) bool { return n.Role == api.RoleWorker })]
	d.Log.Printf("killing %s", victim.Name)
	victim.Kill()
	return victim.Start()
}

func (d *Deployment) restart(ctx context.Context, steps []step, program string) error {
	for _, s := range steps {
		asked := time.Now()
		err := insist(ctx, func() error {
			answer, err := d.Admin.CanStop(ctx, s.target)
			if err == nil && !answer.OK {
				return fmt.Errorf("%s can't stop: %v", s.target, answer.Problems)
			}
			return err
		})
		if err != nil {
			return err
		}
		allowed := time.Now()
		err = process.Each(s.nodes, func(n *devcluster.Node) error { return d.replace(&n.Process, program) })
		if err != nil {
			return err
		}
		d.Log.Printf("%s could stop after %.1f s, took %.1f s to, and now runs %s", s.target, allowed.Sub(asked).Seconds(), time.Since(allowed).Seconds(), program)
	}
	return nil
}

// finish raises the level, and waits until the backup has what came after that.
func (d *Deployment) finish(ctx context.Context) error {
	err := insist(ctx, func() error {
		upgrade, err := d.Admin.FinishUpgrade(ctx)
		if err == nil {
			d.Log.Printf("finished at level %d", upgrade.Level)
		}
		return err
	})
	if err != nil {
		return err
	}
	finished := time.Now()
	return insist(ctx, func() error {
		status, err := d.Admin.Status(ctx)
		if err == nil && (status.BackupLag == nil || status.BackupLag.Until.Before(finished)) {
			return errors.New("the continuous backup hasn't got past `upgrade finish`")
		}
		return err
	})
}

func insist(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	for {
		if err := try(); err == nil || !ctxtime.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}
