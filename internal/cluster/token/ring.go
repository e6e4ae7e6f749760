package token

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clusterid"
)

// A Ring says which keys and which admin token are valid. It lives in the cluster record, and holds
// no secret: keys and admin tokens are derived from the cluster's secret and id, and their numbers.
// The zero Ring is a new cluster's.
type Ring struct {
	Signing int   `json:"signing"`         // the key that signs new tokens
	Older   []int `json:"older,omitempty"` // the earlier keys whose tokens are still accepted
	Admin   int   `json:"admin"`           // the generation of the admin token

	Named []Named `json:"named,omitempty"` // by name

	Issuers []Issuer `json:"issuers,omitempty"` // only from level 4

	Withheld []int `json:"withheld,omitempty"` // a backup's keys that its restore didn't keep, and that nobody has retired

	Retired []int `json:"retired,omitempty"` // the latest that were. Numbers have gaps, so nothing else tells those from a slip

	Origins []Origin `json:"origins,omitempty"` // of the keys that came with backups, oldest first

	Version   uint64        `json:"-"` // of the record that has it
	overruled []call.Source // by [Ring.End], though that version has them in force
}

// An Origin says that the keys up to a number were those of another cluster, and so are derived with its id.
type Origin struct {
	Through int          `json:"through"`
	Cluster clusterid.ID `json:"cluster"`
}

// origin returns the cluster from which a token's key came, or the zero id if the key is this cluster's own.
func (r *Ring) origin(s call.Source) clusterid.ID {
	for _, o := range r.Origins {
		if s.Kind == call.SigningKey && s.Number <= o.Through {
			return o.Cluster
		}
	}
	return clusterid.ID{}
}

// ParseRing decodes a ring's JSON. No bytes at all are the zero Ring.
func ParseRing(b []byte) (r Ring, err error) {
	if len(b) == 0 {
		return r, nil
	}
	if err := json.Unmarshal(b, &r); err != nil {
		return r, fmt.Errorf("reading the keys in the cluster record: %w", err)
	}
	return r, nil
}

// Rotate makes key the signing one, unless that has happened already.
func (r *Ring) Rotate(key int) {
	if key > r.Signing {
		r.Older, r.Signing = append(slices.Clip(r.Older), r.Signing), key
	}
}

const maxRetired = 64

// Retire ends every token that the key signed. Retiring a key twice is no error.
func (r *Ring) Retire(id string) error {
	key, err := strconv.Atoi(id)
	switch {
	case err != nil || !slices.Contains(slices.Concat(r.Older, r.Withheld, r.Retired, []int{r.Signing}), key):
		return api.Errorf(api.NotFound, "there is no key %q: `paddock key list` shows those in force", id)
	case key == r.Signing:
		return api.Errorf(api.Conflict, "key %d signs new tokens: rotate the keys first, and give clients new tokens", key)
	}
	retired := func(k int) bool { return k == key }
	r.Older, r.Withheld = slices.DeleteFunc(slices.Clone(r.Older), retired), slices.DeleteFunc(slices.Clone(r.Withheld), retired)
	r.Retired = append(slices.DeleteFunc(slices.Clone(r.Retired[max(len(r.Retired)-maxRetired, 0):]), retired), key)
	return nil
}

// List returns the valid keys, oldest first.
func (r Ring) List() (list api.KeyList) {
	for _, key := range append(slices.Clip(r.Older), r.Signing) {
		list.Keys = append(list.Keys, api.Key{ID: strconv.Itoa(key), Signing: key == r.Signing})
	}
	return list
}

// NextAdmin draws a later generation. If it only counted, another cluster with this secret would come to the same tokens.
func (r Ring) NextAdmin() int { return r.Admin + jump() }

// NextKey likewise draws a later key. After storage has gone back, counting would bring back one that was retired.
func (r Ring) NextKey() int { return r.Signing + jump() }

func jump() int { return 1<<20 + rand.IntN(1<<30) }

// Restored returns the ring for a cluster that is restored from a backup, which has this ring and is of the cluster from.
// The backup can't know what was ended or issued after it. So no token lasts, unless its keys are kept, and the numbers
// go on from random ones, which no other cluster with this past has used.
func (r Ring) Restored(from clusterid.ID, keepKeys bool) Ring {
	restored := Ring{Signing: r.Signing + jump(), Admin: r.NextAdmin(), Older: append(slices.Clip(r.Older), r.Signing)}
	restored.Origins = append(slices.Clip(r.Origins), Origin{r.Signing, from})
	restored.KeepKeysOf(r, keepKeys)
	return restored
}

// KeepKeysOf accepts or withholds the keys of the backup that the ring was restored from. Those
// that were retired or made since stay as they are.
func (r *Ring) KeepKeysOf(backup Ring, keep bool) {
	keys, withheld := slices.Concat(r.Withheld, r.Older), 0 // oldest first
	for !keep && withheld < len(keys) && keys[withheld] <= backup.Signing {
		withheld++
	}
	r.Withheld, r.Older = keys[:withheld], keys[withheld:]
}

// Check refuses a token from that source, unless it is in force.
func (r *Ring) Check(s call.Source) error {
	_, err := r.judge(s)
	return err
}

// judge is Check, and also says whether a later ring could lift the refusal.
func (r *Ring) judge(s call.Source) (early bool, _ error) {
	switch s.Kind {
	case call.SigningKey:
		if s.Number != r.Signing && !slices.Contains(r.Older, s.Number) {
			return s.Number > r.Signing, api.Errorf(api.Unauthorized, "the token's key, %d, was retired: ask for a new token", s.Number)
		}
	case call.AdminToken:
		if s.Number != r.Admin {
			return s.Number > r.Admin, api.Errorf(api.Unauthorized, "the admin token was rotated: on a node, "+
				"`paddock admin-token --generation %d` prints the current one", r.Admin)
		}
	case call.NamedToken:
		if r.named(s.Number) == nil {
			return true, api.Errorf(api.Unauthorized, "the named token was revoked")
		}
	case call.IssuedToken:
		if r.issuer(s.Number) == nil {
			return false, api.Errorf(api.Unauthorized, "the token's issuer was removed")
		}
	}
	return false, nil
}
