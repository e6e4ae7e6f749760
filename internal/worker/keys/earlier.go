package keys

import (
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/worker/keys/kms"
)

// This file has the rules for the master keys that rotations have left (K5). It does no I/O.

const (
	// maxEarlier bounds the cluster record. A master key that is forgotten is never called free.
	maxEarlier = 128
	// aliasSettles is for how long an alias of AWS KMS may still lead to its earlier key.
	aliasSettles = 5 * time.Minute
)

// A Master is a master key's URL, and what that really led to.
type Master struct {
	KMS string      `json:"kms"`
	By  kms.Version `json:"by,omitempty"`
}

func (r Record) master() Master { return Master{r.KMS, r.version()} }

func urlOf(master string) kms.URL {
	u, _ := kms.Parse(master) // a wrong one is of no kind
	return u
}

// needs says whether a key under m would be lost with an earlier master key.
func (m Master) needs(e cluster.EarlierKey) bool {
	if by := kms.Version(e.By); !e.Whole {
		return by.Covers(m.By)
	} else if by.Key() == m.By.Key() {
		return true
	}
	return m.KMS == e.KMS || kms.Same(m.KMS, e.KMS)
}

// leaving returns what a key leaves when it goes from one master to another, if anything.
// An alias that is given again is taken to have moved, even if it doesn't seem to have yet.
func leaving(from, to Master, groups ...string) (_ cluster.EarlierKey, leaves bool) {
	same := kms.Same(from.KMS, to.KMS)
	e := cluster.EarlierKey{KMS: from.KMS, By: string(from.By), Whole: !same && from.By.Key() != to.By.Key(), Groups: groups}
	return e, !to.needs(e) || e.Whole || same && urlOf(to.KMS).Alias()
}

func sameEarlier(e cluster.EarlierKey) func(cluster.EarlierKey) bool {
	return func(other cluster.EarlierKey) bool {
		return e.Whole == other.Whole && kms.Version(e.By).Key() == kms.Version(other.By).Key() && kms.Same(e.KMS, other.KMS)
	}
}

// lists says whether [noteEarlier] would add nothing.
func lists(r *cluster.Record, e cluster.EarlierKey) bool {
	i := slices.IndexFunc(r.EarlierKeys, sameEarlier(e))
	return i >= 0 && Master{e.KMS, kms.Version(e.By)}.needs(r.EarlierKeys[i]) &&
		!slices.ContainsFunc(e.Groups, func(group string) bool { return !slices.Contains(r.EarlierKeys[i].Groups, group) })
}

// noteEarlier has a master key counted. Of those that are too many, it forgets a released one first.
func noteEarlier(r *cluster.Record, e cluster.EarlierKey, now time.Time) {
	if lists(r, e) {
		return
	}
	if i := slices.IndexFunc(r.EarlierKeys, sameEarlier(e)); i >= 0 {
		was := r.EarlierKeys[i]
		if kms.Version(was.By).Covers(kms.Version(e.By)) {
			e.By = was.By
		}
		e.Groups = slices.Compact(slices.Sorted(slices.Values(slices.Concat(was.Groups, e.Groups))))
		r.EarlierKeys = slices.Delete(r.EarlierKeys, i, i+1)
	}
	if len(r.EarlierKeys) >= maxEarlier {
		i := max(slices.IndexFunc(r.EarlierKeys, func(e cluster.EarlierKey) bool { return e.Released }), 0)
		r.EarlierKeys = slices.Delete(r.EarlierKeys, i, i+1)
	}
	e.Since = now.UTC()
	r.EarlierKeys = append(r.EarlierKeys, e)
}

// closed says whether a key that is stored under m must be reported, since a count has missed it or may.
func closed(r *cluster.Record, m Master) bool {
	return slices.ContainsFunc(r.EarlierKeys, func(e cluster.EarlierKey) bool { return (e.Mark != 0 || e.Counted && e.Left.None()) && m.needs(e) })
}

// Released says whether no key may be put under m, since the operator may have been told that it is free.
func Released(r *cluster.Record, m Master) bool {
	return slices.ContainsFunc(r.EarlierKeys, func(e cluster.EarlierKey) bool { return e.Released && m.needs(e) })
}

// Reopen has the counts begin again that a key under m concerns.
func Reopen(r *cluster.Record, m Master) {
	for i, e := range r.EarlierKeys {
		if m.needs(e) {
			r.EarlierKeys[i].KeyCount = cluster.KeyCount{}
		}
	}
}

// Order comes with a group's order for a master key. from is the zero Master if the group leaves none, or that is out of reach.
func Order(r *cluster.Record, group string, from, to Master, now time.Time) {
	Reopen(r, to)
	for i, e := range r.EarlierKeys {
		if behindAlias(e) && !e.Released && kms.Same(e.KMS, to.KMS) { // it may have moved only now
			r.EarlierKeys[i].Since = now.UTC()
		}
	}
	r.EarlierKeys = slices.DeleteFunc(r.EarlierKeys, func(e cluster.EarlierKey) bool { // it has gone back to that
		return e.Whole && kms.Same(e.KMS, to.KMS) && slices.Equal(e.Groups, []string{group})
	})
	if e, leaves := leaving(from, to, group); leaves && from.By != "" {
		noteEarlier(r, e, now)
	}
}

// GroupsUnder returns the groups whose present master key it is.
func GroupsUnder(r *cluster.Record, e cluster.EarlierKey) (groups []string) {
	for group, g := range r.Encryption {
		if e.Whole && kms.Same(g.KMS, e.KMS) {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return groups
}

// countable says whether a count could release it.
func countable(r *cluster.Record, e cluster.EarlierKey) bool {
	return !e.Released && len(GroupsUnder(r, e)) == 0 && !slices.ContainsFunc(e.Groups, func(group string) bool { return r.Encryption[group].Rotating() })
}

func behindAlias(e cluster.EarlierKey) bool { return !e.Whole && urlOf(e.KMS).Alias() }

// mayBePresent says whether an alias may still lead to an earlier key, given where it has just led.
// While keys are leaving two of its keys, one answer doesn't tell which is the later.
func mayBePresent(r *cluster.Record, e cluster.EarlierKey, led kms.Version, now time.Time) bool {
	rival := func(other cluster.EarlierKey) bool {
		return other.By != e.By && !other.Whole && !other.Released && kms.Same(other.KMS, e.KMS) && now.Sub(other.Since) < aliasSettles
	}
	return led == "" || led == kms.Version(e.By) || slices.ContainsFunc(r.EarlierKeys, rival)
}

// BackupsUnder returns the places of the backups of keys that may need a master key which has been released.
func BackupsUnder(r *cluster.Record, e cluster.EarlierKey) (places []string) {
	for _, b := range r.KeyBackups {
		lost := len(b.Lost.KMS) == api.MaxLostNames || slices.ContainsFunc(b.Lost.KMS, func(master string) bool {
			u := urlOf(master) // an alias may have led anywhere
			return kms.Same(master, e.KMS) || u.Alias() && u.Scheme == urlOf(e.KMS).Scheme || u.VersionOf(nil).Key() == kms.Version(e.By).Key()
		})
		if lost || b.Era != r.KeyNews().Era || b.Changes < e.Changes {
			places = append(places, b.Where)
		}
	}
	return places
}
