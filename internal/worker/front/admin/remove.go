package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
)

// Remove declares a worker gone for good. Takeovers then count it as having answered with an empty
// disk. A commit is on two members' disks, so one such member loses nothing, but a second may.
func (f *Fleet) Remove(ctx context.Context, name string, options api.RemoveNode) (none struct{}, _ error) {
	record, err := read(ctx, f.Records.Refresh)
	if err != nil || slices.Contains(record.Removed, name) {
		return none, err
	}
	if err := f.checkRemoval(ctx, name, options); err != nil {
		return none, err
	}
	var lacking map[string][]cluster.TagID
	if options.AcceptLoss { // takeovers will go on without fencing it, so it must end first
		if err := f.Records.Oust(ctx, map[string]lease.Number{name: 0}); err != nil {
			return none, api.Errorf(api.Unavailable, "%s wasn't removed, though it may have been stopped: %v", name, err)
		}
		if lacking, err = f.tagsAtRiskWithout(ctx, name); err != nil {
			return none, api.Errorf(api.Unavailable, "%s wasn't removed, though it has been stopped: %v", name, err)
		}
	}
	return none, f.update(ctx, func(r *cluster.Record) error {
		if slices.Contains(r.Removed, name) {
			return nil
		}
		if !options.AcceptLoss && !slices.Equal(r.Removed, record.Removed) {
			return api.Errorf(api.Unavailable, "another node was removed meanwhile: try again")
		}
		if options.AcceptLoss {
			r.NoteLoss()
			r.NoteLacking(lacking)
		}
		r.Removed = append(r.Removed, name)
		r.Draining = slices.DeleteFunc(r.Draining, func(draining string) bool { return draining == name })
		return nil
	})
}

func (f *Fleet) checkRemoval(ctx context.Context, name string, options api.RemoveNode) error {
	_, unknown := f.worker(ctx, name)
	if errors.Is(unknown, errUnannounced) {
		unknown = nil
	}
	if unknown != nil && api.CodeOf(unknown) != api.NodeNotFound {
		return unknown
	}
	state, err := f.stateOf(ctx, name)
	drained := err == nil && state == cluster.Drained
	if err == nil && !drained {
		return api.Errorf(api.Conflict, "%s is running: `paddock node drain %[1]s` first, or stop it", name)
	}
	if unknown == nil && options.AcceptLoss {
		return nil
	}
	var named []storage.Entry
	unreadable, err := eachLease(ctx, f.Storage, nil, func(e storage.Entry) {
		if e.Head.Rank(name) >= 0 {
			named = append(named, e)
		}
	})
	switch {
	case len(unreadable) > 0 && !drained && !options.AcceptLoss: // a drained worker has nobody's commits
		return api.Errorf(api.WouldLoseData, "%s may hold the last copy of recent commits of the tenants whose heads can't be read: %s. "+
			"Bring those heads back, or start it and drain it, or give up any such commits with --accept-loss", name, names(unreadable))
	case err != nil || len(named) == 0:
		return cmp.Or(err, unknown)
	case options.AcceptLoss:
		return nil
	}
	atRisk, err := f.lastCopies(ctx, name, named)
	if len(atRisk) == 0 || err != nil {
		return err
	}
	return api.Errorf(api.WouldLoseData, "%s may hold the last copy of recent commits of %s, since another of their workers was "+
		"removed, or has lost its directory. Start it again with its disk, or give up those commits with --accept-loss. The tenants: %s",
		name, count(len(atRisk), "tenant"), strings.Join(atRisk, ", "))
}

// lastCopies returns those of a worker's tenants that have lost another member.
func (f *Fleet) lastCopies(ctx context.Context, worker string, tenants []storage.Entry) (atRisk []string, _ error) {
	r, err := f.currentMembers(ctx)
	if err == nil {
		err = r.askForReplicas(ctx, f.askWithin, tenants, func(other string) bool { return other != worker })
	}
	if err != nil {
		return nil, err
	}
	endangered := func(head lease.Head) bool {
		return head.Rank(worker) >= 0 && slices.ContainsFunc(r.with(lost, head), func(m lease.Member) bool { return m.Node != worker })
	}
	for _, e := range tenants {
		if !endangered(e.Head) {
			continue
		}
		// A later lease may have freed the replica that seems lost.
		state, err := read(ctx, func(ctx context.Context) (storage.State, error) { return f.Storage.Read(ctx, e.Name) })
		if err != nil {
			return nil, err
		}
		if endangered(state.Head) {
			atRisk = append(atRisk, e.Name)
		}
	}
	return atRisk, nil
}

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
