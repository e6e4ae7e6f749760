package tags

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/api"
)

// This file says which tag a name means.

// UniqueName returns the name that means one of the tenant's tags, whichever others share its plain one. It is the same in every backup.
func (t Tenant) UniqueName(tag Tag) string {
	return api.UniqueTagName(tag.Name, uint32(xxh3.HashString(fmt.Sprint(t.Head.Tenant.String(), " ", uint64(tag.ID)))))
}

// Resolve returns the tag that a name means, among those of the tenants that have or had one name, the latest tenant first.
//
// A plain name means the tag that is in force. If none is, it means the one that a legal hold keeps. If that leaves
// several, it is refused as ambiguous, with [api.Conflict]. If it leaves none, it is refused with [api.OutOfRange].
func Resolve[T any](all []T, tenant, name string, of func(T) (Tenant, Tag)) (none T, _ error) {
	var known []Tag
	var best, namesakes []T
	life := Held
	for _, one := range all {
		owner, tag := of(one)
		if tag.Life != Ended {
			known = append(known, tag)
		}
		if tag.Name != api.PlainTagName(name) || name != tag.Name && name != owner.UniqueName(tag) {
			continue
		}
		if namesakes = append(namesakes, one); tag.Life < life || name != tag.Name && tag.Life > life {
			best, life = nil, tag.Life
		}
		// A group's tag has one tenant of each name. An earlier one may only seem to have been there too.
		if tag.Life == life && !slices.ContainsFunc(best, func(later T) bool { _, its := of(later); return its.ID == tag.ID }) {
			best = append(best, one)
		}
	}
	var choices []string
	for _, one := range namesakes {
		if len(best) != 1 {
			choices = append(choices, Tenant.choice(of(one)))
		}
	}
	switch {
	case len(best) == 1:
		return best[0], nil
	case len(best) > 1:
		return none, api.Errorf(api.Conflict, "%s is ambiguous, since several tags have that name: write %s", api.Point{AtTag: name}.Name(tenant), strings.Join(choices, ", or "))
	case len(choices) > 0:
		return none, api.Errorf(api.OutOfRange, "the tag %s of %s has ended: to read it all the same, write %s", name, tenant, strings.Join(choices, ", or "))
	}
	return none, Gone(tenant+" has no tag "+name, known)
}

// Named is [Resolve] among one tenant's tags.
func (t Tenant) Named(all []Tag, name string) (Tag, error) {
	return Resolve(all, t.Name, name, func(tag Tag) (Tenant, Tag) { return t, tag })
}

// choice offers a tag to somebody who has given a name that doesn't mean it.
func (t Tenant) choice(tag Tag) string {
	kind, whose := "own", "the tenant's"
	if tag.Group {
		kind = "group"
	}
	if tag.Life != InForce {
		kind = "ended " + kind
	}
	if t.Deleted {
		whose = "a deleted tenant's"
	}
	return fmt.Sprintf("%s for %s %s tag of %s", api.Point{AtTag: t.UniqueName(tag)}.Name(t.Name), whose, kind, tag.Time.Format(time.RFC3339))
}
