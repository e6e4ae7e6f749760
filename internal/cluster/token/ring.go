package token

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"paddock/api"
)

// A Ring says which keys and which admin token are valid. It lives in the cluster record, and holds
// no secret: keys and admin tokens are derived from the cluster's secret and their numbers.
// The zero Ring is a new cluster's.
type Ring struct {
	Signing int   `json:"signing"`         // the key that signs new tokens
	Older   []int `json:"older,omitempty"` // the earlier keys whose tokens are still accepted
	Admin   int   `json:"admin"`           // the generation of the admin token

	Named []Named `json:"named,omitempty"` // by name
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

// Retire ends every token that the key signed. Retiring a key twice is no error.
func (r *Ring) Retire(id string) error {
	key, err := strconv.Atoi(id)
	switch {
	case err != nil || key < 0 || key > r.Signing:
		return api.Errorf(api.NotFound, "there is no key %q", id)
	case key == r.Signing:
		return api.Errorf(api.Conflict, "key %d signs new tokens: rotate the keys first, and give clients new tokens", key)
	}
	r.Older = slices.DeleteFunc(slices.Clone(r.Older), func(k int) bool { return k == key })
	return nil
}

// List returns the valid keys, oldest first.
func (r Ring) List() (list api.KeyList) {
	for _, key := range append(slices.Clip(r.Older), r.Signing) {
		list.Keys = append(list.Keys, api.Key{ID: strconv.Itoa(key), Signing: key == r.Signing})
	}
	return list
}

// accepts counts a key later than the signing one as valid: only a worker with a newer ring can
// have signed with it.
func (r *Ring) accepts(key int) bool { return key >= r.Signing || slices.Contains(r.Older, key) }
