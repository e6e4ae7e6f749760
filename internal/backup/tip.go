package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/storage"
	"paddock/internal/worker/feed/outbox"
)

// A Share is the names that one follower copies.
type Share = outbox.Share

// A claim is one start of a follower. Of those that have a name in their share, the latest with a tip speaks for it.
type claim struct {
	Start string `json:"start"` // an id, and some random digits
	Share
}

func (c claim) key() string { return fmt.Sprintf("%s/%s-%d-%d", tipsFolder, c.Start, c.Part, c.Parts) }

// A tip is all that a follower has of its share, after one batch. It needs no snapshot.
type tip struct {
	Format int `json:"format"`
	claim
	Run string `json:"run"`
	// Time is a moment before which it has every acknowledged commit, but for those of the tenants that it has missed.
	// It is zero during the first copy.
	Time   time.Time `json:"time,omitzero"`
	Missed []string  `json:"missed,omitempty"`
	Owed   []debt    `json:"owed,omitempty"` // as in a snapshot
	// Gaps are the tenants that lack part of their history, until a snapshot has reported them.
	Gaps []string `json:"gaps,omitempty"`
	// Tidied is a moment before which no tenant that was deleted has left a trace in the layers.
	Tidied time.Time `json:"tidied,omitzero"`
	// Horizon is a run before which the follower will never need an object that this tip doesn't.
	Horizon  string   `json:"horizon"`
	Layers   []*layer `json:"layers"` // the oldest first
	Tenants  int      `json:"tenants"`
	Bytes    int64    `json:"bytes"`              // of their files
	Verified bool     `json:"verified,omitempty"` // as in a snapshot
	// Unjudged counts the copies that the follower has yet to judge, having inherited them or missed them before they changed. A snapshot waits for them.
	Unjudged int `json:"unjudged,omitempty"`
	// These are read after the tenants, as a snapshot's are.
	Cluster   api.StoredCluster `json:"cluster"`
	Templates index             `json:"templates"`
	// Only the first part has this, from level 5. It is some seconds older than the rest.
	keptIndex
}

func (t *tip) key() string { return withRun(t.claim.key(), t.Run) }

// A lead is a claim, and the runs of its tips in order.
type lead struct {
	claim
	runs []string
}

// A tipList is what the names in the folder of tips say.
type tipList struct {
	leads  []lead    // the latest first
	wanted time.Time // the followers are asked to tidy up to here
	keys   []string
}

const wantedKey = tipsFolder + "/wanted"

var tipKey = regexp.MustCompile(`^tips/(?:wanted|(` + idPattern + `[0-9a-f]{8})-(\d+)-(\d+))(?:\.(` + idPattern + `))?$`)

func listTips(ctx context.Context, place Place) (r tipList, _ error) {
	err := place.List(ctx, tipsFolder, func(key string, _ Tier) error {
		if tipKey.MatchString(key) {
			r.keys = append(r.keys, key)
		}
		return nil
	})
	slices.Sort(r.keys)
	for _, key := range r.keys {
		match := tipKey.FindStringSubmatch(key)
		c, run := claim{Start: match[1]}, match[4]
		c.Part, _ = strconv.Atoi(match[2])
		c.Parts, _ = strconv.Atoi(match[3])
		if c.Start == "" {
			r.wanted, _ = time.Parse(idLayout, run)
		}
		if !c.Valid() {
			continue
		}
		if len(r.leads) == 0 || r.leads[0].claim != c {
			r.leads = slices.Insert(r.leads, 0, lead{claim: c})
		}
		if run != "" {
			r.leads[0].runs = append(r.leads[0].runs, run)
		}
	}
	return r, err
}

// disowns says whether a tip's claim has been deleted.
func (r tipList) disowns(t *tip) bool { return !slices.Contains(r.keys, t.claim.key()) }

// lastID returns the latest id that any follower has used.
func (r tipList) lastID() (id string) {
	for _, l := range r.leads {
		id = slices.Max(append([]string{id, l.Start[:len(idLayout)]}, l.runs...))
	}
	return id
}

// newest returns the last tip of each claim that speaks for some name, and began after the pass with that id.
func (r tipList) newest(ctx context.Context, place Place, pass string) ([]*tip, error) {
	var tips []*tip
	for _, l := range r.leads {
		if len(l.runs) > 0 && l.Start > pass {
			tips = append(tips, &tip{claim: l.claim, Run: l.runs[len(l.runs)-1]})
		}
	}
	weights := weigh(tips)
	var keys []string
	for _, t := range tips {
		if weights[t] > 0 {
			keys = append(keys, t.key())
		}
	}
	return loadTips(ctx, place, keys)
}

func loadTips(ctx context.Context, place Place, keys []string) ([]*tip, error) {
	tips := make([]*tip, len(keys))
	var loading errgroup.Group
	for i, key := range keys {
		tips[i] = new(tip)
		loading.Go(func() error {
			if err := load(ctx, place, key, tips[i]); err != nil {
				return err
			}
			return checkFormat(key, tips[i].Format)
		})
	}
	return tips, loading.Wait()
}

// ownerOf returns the first of the tips whose share has a hash, or nil.
func ownerOf(tips []*tip, hash uint64) *tip {
	if i := slices.IndexFunc(tips, func(t *tip) bool { return t.Covers(hash) }); i >= 0 {
		return tips[i]
	}
	return nil
}

// owner returns the tip that speaks for a name, or nil if the snapshot's own index does.
func (s *Snapshot) owner(name string) *tip { return ownerOf(s.Tips, outbox.Hash(name)) }

func (s *Snapshot) layers() (all []*layer) {
	for _, t := range s.Tips {
		all = append(all, t.Layers...)
	}
	return all
}

// weigh returns the fraction of all names that each tip speaks for, and under nil that for which none does.
func weigh(tips []*tip) map[*tip]float64 {
	bounds := []uint64{0}
	for _, t := range tips {
		first, next := t.Bounds()
		bounds = append(bounds, first, next)
	}
	slices.Sort(bounds)
	bounds = append(slices.Compact(bounds), math.MaxUint64)
	weights := map[*tip]float64{}
	for i, next := range bounds[1:] {
		weights[ownerOf(tips, bounds[i])] += float64(next-bounds[i]) / math.MaxUint64
	}
	return weights
}

// with returns the snapshot as followers have carried it on. Its time is zero if some names have yet to be copied at all.
func (s *Snapshot) with(tips []*tip) *Snapshot {
	if len(tips) == 0 {
		return s
	}
	tips = slices.Concat(s.Tips, tips)
	slices.SortStableFunc(tips, func(a, b *tip) int { return strings.Compare(b.key(), a.key()) }) // the latest first
	weights := weigh(tips)
	if tips = slices.DeleteFunc(tips, func(t *tip) bool { return weights[t] == 0 }); slices.Equal(tips, s.Tips) {
		return s
	}
	now := &Snapshot{Format: max(format, s.Format), Base: s.ID, Pass: s.pass(), Time: tips[0].Time, Tips: tips, unsaved: true}
	now.keptIndex = s.datedKept()
	if weights[nil] > 0 {
		now.Time, now.Cluster, now.Tenants, now.Templates, now.Verified = s.Time, s.Cluster, s.Tenants, s.Templates, s.Verified
		now.miss(nil, s.Missed, s.Owed)
	}
	for _, t := range tips {
		now.ID = max(now.ID, t.Run)
		now.miss(t, t.Missed, t.Owed)
		if t.Time.Before(now.Time) {
			now.Time = t.Time
		}
		if t.KeptAt.After(now.KeptAt) {
			now.keptIndex = t.keptIndex
		}
		if t.Cluster.Version >= now.Cluster.Version {
			now.Cluster = t.Cluster
		}
		if t.Templates.names() >= now.Templates.names() { // none is ever deleted
			now.Templates = t.Templates
		}
	}
	if now.ID <= s.ID {
		now.ID = idAfter(s.ID, time.Time{})
	}
	return now
}

// of returns the snapshot with only the tips that concern a share. If those have all of it, the others don't hold its time back.
func (s *Snapshot) of(share Share) *Snapshot {
	own, rest := *s, &tip{claim: claim{Share: share}}
	own.Tips = slices.DeleteFunc(slices.Clone(s.Tips), func(t *tip) bool { return !share.Overlaps(t.Share) })
	if weigh(append(slices.Clip(own.Tips), rest))[rest] == 0 {
		own.Time = slices.MinFunc(own.Tips, func(a, b *tip) int { return a.Time.Compare(b.Time) }).Time
	}
	return &own
}

// miss takes those of a tip's missed names and debts that it speaks for, and its templates.
func (s *Snapshot) miss(by *tip, names []string, owed []debt) {
	for _, d := range owed {
		if s.owner(d.name()) == by {
			s.Owed = append(s.Owed, d)
		}
	}
	for _, name := range names {
		if s.owner(name) == by || storage.IsTemplate(name) {
			s.Missed = append(s.Missed, name)
		}
	}
	slices.Sort(s.Missed)
	s.Missed = slices.Compact(s.Missed)
}

// followedGaps returns the gaps of all its tips.
func (s *Snapshot) followedGaps() (names []string) {
	for _, t := range s.Tips {
		names = append(names, t.Gaps...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// A survey is what a place had at one moment.
type survey struct {
	ids     []string
	tipList tipList
	saved   *Snapshot // the latest of ids. It has no id if there is none
	newest  *Snapshot // all that it has. That has no id if the place is empty
}

// relisting runs read again if an object that it has listed is deleted before it can fetch it.
func relisting(read func() error) (err error) {
	for range 10 {
		if err = read(); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

func surveyPlace(ctx context.Context, place Place) (v survey, err error) {
	err = relisting(func() (err error) {
		v, err = surveyOnce(ctx, place)
		return err
	})
	return v, err
}

func surveyOnce(ctx context.Context, place Place) (v survey, err error) {
	if v.ids, err = IDs(ctx, place); err != nil {
		return v, err
	}
	if v.saved = new(Snapshot); len(v.ids) > 0 {
		if v.saved, err = loadSnapshot(ctx, place, snapshotKey(v.ids[len(v.ids)-1])); err != nil {
			return v, err
		}
	}
	if v.tipList, err = listTips(ctx, place); err != nil {
		return v, err
	}
	tips, err := v.tipList.newest(ctx, place, v.saved.pass())
	if err == nil {
		v.newest = v.saved.with(tips)
	}
	return v, err
}

// lastID returns the id that the next run, claim or snapshot must follow.
func (v survey) lastID() string { return max(v.newest.ID, v.tipList.lastID()) }
