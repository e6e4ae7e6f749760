package migrate

import (
	"regexp"
	"slices"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/worker/pages/pagefile"
)

// A database that comes from elsewhere may have any of the steps that its group gets later, and may list them in a
// table that Paddock can't read, or nowhere. So finding no list proves nothing: such a database takes the first
// step only if its own list says that it lacks it, or an operator does. The plan's baseline is an operator's word
// for all of them at once.

// An origin says what is known of a database that counts no step.
type origin uint8

const (
	unstated  origin = iota // it has no step that its tables don't show
	elsewhere               // it may have any
	blank                   // an operator has said that it has none
)

// stored returns the origin as the cluster's level lets a tenant keep it.
func (o origin) stored() origin {
	if !level.Has(level.Third) {
		return unstated
	}
	return o
}

// likeList matches the names that tools tend to give their lists.
var likeList = regexp.MustCompile(`migrat|evolutions|changelog|db_version|schema_?(history|version|revision)`)

// Look is [Plan.Locate] for the tenant with that head. One that wasn't imported may still have been loaded with SQL,
// or migrated by a tool, and release 0.4.0 didn't mark its imports. So the baseline covers one with a tool's list too.
func (p *Plan) Look(q Query, at Progress, head lease.Head) (Progress, error) {
	if p.mayCover(at) && templateOf(head) == "" {
		e, err := p.readEvidence(q, true)
		if err != nil {
			return at, during(readingLists, err)
		}
		if p.hasUnreadList(e) {
			at.origin = elsewhere
		}
	}
	return p.Locate(q, at)
}

func (p *Plan) mayCover(at Progress) bool {
	return len(p.Steps) > 0 && p.Baseline != (api.Baseline{}) && at.Level == 0 && at.basis == byTables && at.origin == unstated && !at.unvouched
}

// hasUnreadList says whether a table looks like a list, and no list that Paddock can read is of the first step's tool.
func (p *Plan) hasUnreadList(e evidence) bool {
	return slices.ContainsFunc(e.tables, func(t row) bool { return t.key != listTable && likeList.MatchString(t.key) }) &&
		(p.doubt(e, Progress{}, 0) != "" || !slices.ContainsFunc(e.tools, func(r reading) bool { return r.wrote(p.Steps[0]) }))
}

// templateOf returns the name in storage of the template that a tenant was made of, or "".
func templateOf(head lease.Head) string {
	manifest, _ := pagefile.ParseManifest(head.Manifest) // a tenant whose manifest can't be read doesn't open
	return manifest.Template.Name
}

// settle applies the baseline to a tenant that nothing else has placed, unless its tables speak against that.
func (p *Plan) settle(e evidence, at Progress) (Progress, error) {
	if p.Baseline.Has == "" || at.Unplaced() == "" || at.hold != api.HeldUnclear || at.pin == lostPin {
		return at, nil
	}
	has, err := p.levelOf(p.Baseline.Has)
	differs := func(r reading) bool { return r.shows != "" && r.shows.end() != has || r.suspects.end() > has }
	if err != nil || e.none || e.unfinished || e.foreign != "" || e.list.stray != "" || differs(e.list) || slices.ContainsFunc(e.tools, differs) {
		return at, err
	}
	return p.Release(at, p.Baseline.Has)
}

// Unplaced says why a tenant from elsewhere may have the first step, if a look has left that in doubt.
func (at Progress) Unplaced() string {
	if at.origin != elsewhere {
		return ""
	}
	return at.doubt
}

func (p *Plan) setBaseline(b api.Baseline) error {
	switch {
	case b == (api.Baseline{}) || b == p.Baseline:
		return nil
	case b.Hold && b.Has != "":
		return api.Errorf(api.BadRequest, "give either --has or --hold")
	case p.Baseline.Has != "":
		return api.Errorf(api.Conflict, "an earlier call said --has %s, which tenants may have gone by already, so it can't be changed", p.Baseline.Has)
	}
	if _, err := p.levelOf(b.Has); err != nil {
		return err
	}
	p.Baseline = b
	return level.Need(level.Third.Stamp(), "adding migrations with --has or --hold")
}
