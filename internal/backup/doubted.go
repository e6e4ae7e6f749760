package backup

import (
	"bytes"
	"context"
	"slices"

	"paddock/api"
	"paddock/internal/cluster"
)

// A group's tag need be in no tenant's table, so no copy is set aside for it, and only a snapshot can keep one that the cluster has lost.
// A tip is no snapshot. So whoever is about to replace tips that have such a tag first makes one of them.

// lostSince returns the groups' tags of a state of the place that the cluster has lost.
func lostSince(s *Snapshot, source api.StoredCluster) ([]cluster.GroupTag, error) {
	if bytes.Equal(s.Cluster.Record, source.Record) {
		return nil, nil
	}
	record, err := recordOf(source)
	if err != nil {
		return nil, err
	}
	return tagJudge{record: record}.doubtedTags(s)
}

// saveLostTags is [surveyFor], after making a snapshot of the tips if only they have a group's tag that the cluster has lost.
func saveLostTags(ctx context.Context, place Place, source api.StoredCluster) (survey, error) {
	found, err := surveyFor(ctx, place, source)
	if err != nil || !found.newest.unsaved {
		return found, err
	}
	s := *found.newest
	lost, err := lostSince(&s, source)
	if err != nil {
		return found, err
	}
	saved, err := lostSince(found.saved, source)
	if err != nil || !slices.ContainsFunc(lost, func(g cluster.GroupTag) bool {
		same := func(had cluster.GroupTag) bool { return had.ID == g.ID && !had.Until.Before(g.Until) }
		safe := found.saved.follows(g) && len(found.saved.Lacking()) == 0 && slices.ContainsFunc(saved, same)
		return s.follows(g) && !safe
	}) {
		return found, err
	}
	s.ID, s.Format, s.Tips = idAfter(found.lastID(), s.Time), formatNow(), slices.Clone(s.Tips)
	for i, t := range s.Tips {
		s.Tips[i] = new(*t)
		s.Tips[i].Gaps = nil // or they would count as reported
	}
	if err := save(ctx, place, snapshotKey(s.ID), s); err != nil {
		return found, err
	}
	return surveyFor(ctx, place, source)
}

// saveLostTags comes before the tip that has source.
func (f *follower) saveLostTags(ctx context.Context, source api.StoredCluster) error {
	lost, err := lostSince(&f.described, source)
	if len(lost) > 0 {
		_, err = saveLostTags(ctx, f.place, source)
	}
	return err
}
