package migrate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

// This file looks at a group's tenants before it gets its first migrations, or a baseline. It is only an early
// warning, since a writer holds whichever tenant the look has missed.

const (
	previewTime    = 3 * time.Second
	foreseenAtOnce = 16
	namedOfAKind   = 10

	kindImported = "imported"
)

// A Preview is what a plan would make of a tenant.
type Preview struct {
	Doubt string `json:"doubt,omitempty"` // why it would be [Progress.Unplaced]
	Kind  string `json:"kind,omitempty"`  // what makes it count as from elsewhere
}

// Foresee looks at a tenant as if the plan were in force.
func (p *Plan) Foresee(q Query, at Progress, head lease.Head) (Preview, error) {
	then, err := p.Look(q, at, head)
	if err != nil || then.Unplaced() == "" {
		return Preview{}, err
	}
	e, err := p.readEvidence(q, at.Standing)
	seen := Preview{Doubt: then.Unplaced(), Kind: p.sign(e, false)}
	if at.origin == elsewhere {
		seen.Kind = kindImported
	}
	return seen, err
}

// A doubted tenant is one that a plan would leave unplaced, for all that is known.
type doubted struct {
	name, id string
	Preview
}

// doubts are by their kind.
type doubts map[string][]doubted

// findDoubts changes nothing, and wakes no cold tenant.
func (f *Fleet) findDoubts(ctx context.Context, plan Plan) (doubts, error) {
	imports, others, err := f.listUncounted(ctx)
	if err != nil {
		return nil, err
	}
	tenants := slices.Concat(others, imports) // an import that isn't reached counts as in doubt
	if plan.Baseline.Has == "" {
		tenants = slices.Concat(imports, others)
	}
	plan.Baseline = api.Baseline{Hold: true}
	ctx, cancel := context.WithTimeout(ctx, previewTime)
	defer cancel()
	all, _ := parallel.TryMap(ctx, foreseenAtOnce, tenants, func(ctx context.Context, e storage.Entry) (doubted, error) { // none fails
		seen, err := f.foresee(ctx, e, &plan)
		switch {
		case err == nil || api.CodeOf(err) == api.TenantNotFound:
		case f.Local.Progress(e.Head).origin == elsewhere:
			seen = Preview{Kind: kindImported, Doubt: "its tables couldn't be read in time"}
		}
		return doubted{e.Name, e.Head.Tenant.String(), seen}, nil
	})
	found := doubts{}
	for _, d := range all {
		if d.Doubt != "" {
			found[d.Kind] = append(found[d.Kind], d)
		}
	}
	return found, nil
}

// listUncounted returns the tenants that may have tables, and of which nothing has said what they have.
func (f *Fleet) listUncounted(ctx context.Context) (imports, others []storage.Entry, _ error) {
	note := func(e storage.Entry) {
		switch at := f.Local.Progress(e.Head); {
		case at.origin == elsewhere:
			imports = append(imports, e)
		case !at.unspoken() || e.Head.TXID == 0 && e.Head.Size == 0 && e.Head.Cold():
		case e.Head.Cold() && asItsTemplate(at, e.Head):
		case len(others) < maxSample:
			others = append(others, e)
		}
	}
	_, err := f.eachHead(ctx, "", within(previewTime/2), func(e storage.Entry) {
		if e.Head.Exists() {
			note(e)
		}
	})
	return imports, others, err
}

func (f *Fleet) foresee(ctx context.Context, e storage.Entry, plan *Plan) (Preview, error) {
	if err := ctx.Err(); err != nil {
		return Preview{}, err
	}
	if e.Head.Cold() || !e.Head.Exists() {
		return f.Local.Foresee(ctx, e.Name, e.Head, plan)
	}
	told, err := send[Told](ctx, f, e.Name, Order{Foresee: plan})
	if err != nil {
		return Preview{}, err
	}
	return *told.Preview, nil
}

// String names every kind, so that no tenant hides behind many of another.
func (d doubts) String() string {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(d)) {
		var names []string
		for _, tenant := range d[kind][:min(len(d[kind]), namedOfAKind)] {
			names = append(names, tenant.name)
		}
		names[0] += " (" + d[kind][0].Doubt + ")"
		if more := len(d[kind]) - len(names); more > 0 {
			names = append(names, fmt.Sprintf("and %d more", more))
		}
		kinds = append(kinds, kind+": "+strings.Join(names, ", "))
	}
	return strings.Join(kinds, "; ")
}

// answer returns the scope of an operator's --has, or refuses if that doesn't settle the doubts. It speaks for one kind at most.
func (d doubts) answer(has string, s Scope) (Scope, error) {
	const (
		unsettled = "nothing was added, since these tenants may have some of the migrations already. %s. "
		oneByOne  = "run `paddock migrate release TENANT --has NAME` for each that has some, and resume the migrations"
	)
	switch {
	case len(d) == 0 && has != "" && has != api.HasNone:
		return s, api.Errorf(api.Conflict, "nothing was added, since no tenant is in doubt, so --has %s would count for none. Leave it out. "+
			"If tenants have more than their lists or an earlier --has say, add with --paused, "+oneByOne, has)
	case len(d) == 0:
		return s, nil
	case len(d) > 1:
		return s, api.Errorf(api.Conflict, unsettled+"They are of several kinds, so one --has can't speak for them. "+
			"Add with --hold --paused, "+oneByOne+". "+
			"Once the rest are of one kind, `paddock migrate add FOLDER --has NAME` settles them all", d)
	case has == "":
		return s, api.Errorf(api.Conflict, unsettled+"Name the last that all of them have, with `paddock migrate add FOLDER --has NAME`, or give --has none if they lack them all. "+
			"If they differ, --hold adds the migrations and holds each tenant that is in doubt until you release it", d)
	}
	for kind, tenants := range d {
		switch {
		case kind == kindImported:
		case has == api.HasNone && kind != "":
			s.Kind = kind
		default:
			for _, tenant := range tenants {
				s.Tenants = append(s.Tenants, tenant.id)
			}
		}
	}
	return s, nil
}
