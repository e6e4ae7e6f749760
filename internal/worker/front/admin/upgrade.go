package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"paddock/api"
	"paddock/internal/base/level"
	"paddock/internal/cluster"
)

// Upgrade returns the cluster's level, and each node's release.
func (f *Fleet) Upgrade(ctx context.Context) (api.Upgrade, error) {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	var marks []api.BackupMark
	var reading sync.WaitGroup
	reading.Go(func() { marks, _ = f.runningMarks(ctx) }) // the nodes' releases are of use without storage too
	s := f.survey(ctx, fresh(f.Node.Loads))
	reading.Wait()
	return s.upgrade(f.Node.Level().Now(), marks), nil
}

// FinishUpgrade raises the level, if every node says that it can run there. A node that is started with the earlier release
// after it has answered has nothing of the new level yet, and ends when it hears of that, as if it had started later.
func (f *Fleet) FinishUpgrade(ctx context.Context) (api.Upgrade, error) {
	asking, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	s := f.survey(asking, fresh(f.Node.Loads))
	enrolled, unlisted := read(ctx, f.Records.Workers) // the survey's list may be an earlier one
	marks, unread := read(ctx, f.runningMarks)
	if err := cmp.Or(s.storage, s.unlisted, unlisted, unread); err != nil {
		return api.Upgrade{}, api.Errorf(api.Unavailable, "the level wasn't raised, since storage doesn't say which nodes there are: %v", err)
	}
	s.unannounced = enrolled
	u := s.upgrade(f.Node.Level().Now(), marks)
	if len(u.Blocking) > 0 {
		return u, api.Errorf(api.Conflict, "%s", u.Summary)
	}
	target := level.Level(u.Target)
	if target <= s.record.Level.Level {
		return u, nil
	}
	err := f.update(ctx, func(r *cluster.Record) error {
		if r.Level.Level < target {
			r.Level = target.Stamp()
		}
		return nil
	})
	if err != nil {
		return u, err
	}
	return f.Upgrade(ctx) // each question brings the news
}

func (s survey) upgrade(now level.Level, backups []api.BackupMark) api.Upgrade {
	u := api.Upgrade{Level: int(now), Target: int(now), Blocking: []string{}}
	for _, name := range s.expected() {
		load := s.loads[name]
		u.Nodes = append(u.Nodes, api.NodeRelease{
			Name: name, Role: string(s.roleOf(name)), Version: load.Version,
			OldestLevel: int(load.Levels.Oldest), NewestLevel: int(load.Levels.Newest), Level: int(load.Level),
		})
		u.Target = max(u.Target, int(load.Levels.Newest))
	}
	var old, silent []string
	for _, n := range u.Nodes {
		if !s.answered(n.Name) {
			silent = append(silent, n.Name)
		} else if n.NewestLevel < u.Target {
			old = append(old, n.Name)
		}
	}
	var followers []string
	for _, mark := range backups {
		if mark.NewestLevel < u.Target && u.Level < u.Target {
			followers = append(followers, fmt.Sprintf("backup %d/%d", mark.Part, mark.Parts))
		}
	}
	if u.Target == u.Level {
		u.Summary = fmt.Sprintf("The cluster is at level %d, and no node that answers has a release with a later one.", u.Level)
	} else if u.Blocking = append(u.Blocking, slices.Concat(old, silent, followers)...); len(u.Blocking) == 0 {
		u.Summary = fmt.Sprintf("The cluster is at level %d, and every node can run at level %d. `paddock upgrade finish` raises it, and then no node can go back.", u.Level, u.Target)
	} else {
		u.Summary = fmt.Sprintf("The cluster is at level %d, and can't rise to %d yet.", u.Level, u.Target)
	}
	if len(old) > 0 {
		u.Summary += fmt.Sprintf(" These nodes still run the earlier release: %s.", strings.Join(old, ", "))
	}
	if len(silent) > 0 {
		u.Summary += fmt.Sprintf(" These nodes don't answer: %s. Start them, or `paddock node remove` a worker that is gone for good.", strings.Join(silent, ", "))
	}
	if len(followers) > 0 {
		u.Summary += fmt.Sprintf(" The continuous backup doesn't run the new release yet (%s). Restart each `paddock backup run --follow` with it. "+
			"To stop following, end them and run one backup without --follow.", strings.Join(followers, ", "))
	}
	return u
}

// roleOf also knows the nodes that have never announced themselves.
func (s survey) roleOf(name string) cluster.Role {
	switch m, known := s.view.Member(name); {
	case known:
		return m.Role
	case slices.Contains(s.coordinators, name):
		return cluster.Coordinator
	case slices.Contains(s.unannounced, name):
		return cluster.Worker
	}
	return cluster.Store
}
