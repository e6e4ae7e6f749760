package migrate

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
)

// Each group of tenants has a plan of its own, and a tenant's count is of its group's plan. A tenant never changes
// its group. In heads, in plans and between workers, the default group's name is "".

// maxGroups bounds the groups beside the default one.
const maxGroups = 100

// GroupName returns the name by which users know a group.
func GroupName(group string) string { return cmp.Or(group, api.DefaultGroup) }

func storedName(name string) string {
	if name == api.DefaultGroup {
		return ""
	}
	return name
}

func groupsOf(r *cluster.Record) []string {
	return append([]string{""}, slices.Sorted(maps.Keys(r.Groups))...)
}

func hasGroup(r *cluster.Record, group string) bool { return group == "" || r.Groups[group] != nil }

// FindGroup returns the stored name of a group that a user has named, unless there is no such group.
func FindGroup(ctx context.Context, records *cluster.Records, name string) (group string, _ error) {
	if group = storedName(name); group == "" || hasGroup(records.Current(), group) {
		return group, nil
	}
	r, err := freshRecord(ctx, records)
	if err == nil && !hasGroup(r, group) {
		err = noGroup(name)
	}
	return group, err
}

func noGroup(name string) error {
	return api.Errorf(api.NotFound, "there is no group %.80q: `paddock group list` shows the groups, and `paddock group create` makes one", name)
}

// PlanOf returns a group's plan. That of a group which the record lacks is empty: a backup's record may be older than its tenants.
func PlanOf(r *cluster.Record, group string) (*Plan, error) {
	plan, err := ReadPlan(encodedPlan(r, group))
	plan.Group, plan.Unconfirmed = group, r.Unconfirmed() && len(plan.Steps) > 0
	plan.Halted = plan.Unconfirmed && r.Halted()
	return plan, err
}

// samePlan says whether a group's plan is the same in two records, without decoding it.
func samePlan(a, b *cluster.Record, group string) bool {
	return a.Unconfirmed() == b.Unconfirmed() && a.Halted() == b.Halted() && bytes.Equal(encodedPlan(a, group), encodedPlan(b, group))
}

func encodedPlan(r *cluster.Record, group string) []byte {
	if group != "" {
		return r.Groups[group]
	}
	return r.Migrations
}

// NamedPlan is [PlanOf] for a name as users give it.
func NamedPlan(r *cluster.Record, name string) (*Plan, error) { return PlanOf(r, storedName(name)) }

// Plans returns the plans of all groups, the default one's first. It leaves out any that can't be read, which is logged when it comes.
func Plans(r *cluster.Record) (plans []*Plan) {
	for _, group := range groupsOf(r) {
		if plan, err := PlanOf(r, group); err == nil {
			plans = append(plans, plan)
		}
	}
	return plans
}

func (p *Plan) storeIn(r *cluster.Record) {
	if p.Group == "" {
		r.Migrations = encode(p)
		return
	}
	if r.Groups == nil {
		r.Groups = map[string][]byte{}
	}
	r.Groups[p.Group] = encode(p)
}

// checkRoom keeps the plans within their part of the cluster record.
func checkRoom(r *cluster.Record) error {
	if len(r.Groups) > maxGroups {
		return api.Errorf(api.TooLarge, "a cluster can have %d groups beside the default one", maxGroups)
	}
	size := len(r.Migrations)
	for _, plan := range r.Groups {
		size += len(plan)
	}
	if size > maxPlans {
		return api.Errorf(api.TooLarge, "the migrations of all groups together would take %d bytes as JSON, with their audiences, and the limit is %d", size, maxPlans)
	}
	return nil
}

// Command returns the start of a command about the plan's migrations.
func (p *Plan) Command() string {
	if p.Group == "" {
		return "paddock migrate"
	}
	return "paddock migrate --group " + p.Group
}

func (p *Plan) describe() api.Group {
	return api.Group{Name: GroupName(p.Group), Migrations: len(p.Steps), Stuck: p.Stuck(), Limits: p.Limits}
}

// A Membership says which plan a tenant follows.
type Membership struct {
	Group  string
	Branch bool // it follows none, and has only its group's limits
}

// In returns an error that says why the tenant doesn't take a group's migrations, or nil if it does.
func (m Membership) In(group, tenant string) error {
	switch {
	case m.Branch:
		return api.Errorf(api.Conflict, "%s is a branch, which takes no migrations: change it with SQL, or with any tool", tenant)
	case m.Group != group:
		return api.Errorf(api.Conflict, "%s is in the group %s, and not in %s: say --group %[2]s", tenant, GroupName(m.Group), GroupName(group))
	}
	return nil
}

func (f *Fleet) in(group string) *Fleet {
	return &Fleet{Config: f.Config, group: group, sweeping: f.sweeping}
}

// Of returns the fleet of the group that a user has named. With no name, that is the default group.
func (f *Fleet) Of(ctx context.Context, name string) (*Fleet, error) {
	group, err := FindGroup(ctx, f.Records, name)
	return &Fleet{Config: f.Config, group: group, named: name != ""}, err
}

// membership returns that of the tenant which has the name now. A name with no tenant counts as of the fleet's group.
func (f *Fleet) membership(ctx context.Context, tenant string) (Membership, error) {
	if err := checkTenant(tenant); err != nil {
		return Membership{}, err
	}
	state, err := f.Storage.Read(ctx, tenant)
	if err != nil {
		return Membership{}, api.Errorf(api.Unavailable, "looking up the group of %s: %v", tenant, err)
	}
	if !state.Head.Exists() {
		return Membership{Group: f.group}, nil
	}
	return f.Local.Membership(state.Head), nil
}

// checkMembers refuses tenants that don't take the group's migrations.
func (f *Fleet) checkMembers(ctx context.Context, some *api.Audience) error {
	some, err := checkAudience(some)
	if some == nil {
		return err
	}
	return parallel.Try(ctx, writersAskedAtOnce, some.Tenants, func(ctx context.Context, tenant string) error {
		m, err := f.membership(ctx, tenant)
		return cmp.Or(err, m.In(f.group, tenant))
	})
}

// checkMeant keeps a group's folder out of the default group, if a deploy script has left out the group's name.
func (f *Fleet) checkMeant(r *cluster.Record, own *Plan, m api.Migration) error {
	sql, err := upHalf(m.SQL)
	if _, isNew := own.index(m.Name); f.named || isNew == nil || err != nil {
		return err
	}
	for _, other := range Plans(r) {
		if i, err := other.index(m.Name); err == nil && sameText(other.Steps[i].SQL, sql) {
			return api.Errorf(api.Conflict, "%s is a migration of the group %s: say --group %[2]s, or --group %s if those tenants should take it too",
				m.Name, other.Group, api.DefaultGroup)
		}
	}
	return nil
}

// Groups describes all groups.
func (f *Fleet) Groups(ctx context.Context) (list api.GroupList, _ error) {
	r, err := freshRecord(ctx, f.Records)
	if err != nil {
		return list, err
	}
	for _, plan := range Plans(r) {
		list.Groups = append(list.Groups, plan.describe())
	}
	for _, name := range slices.Sorted(maps.Keys(r.Tags)) {
		if len(r.Tags[name]) > 0 && !slices.ContainsFunc(list.Groups, func(g api.Group) bool { return g.Name == GroupName(name) }) {
			list.DeletedWithTags = append(list.DeletedWithTags, name)
		}
	}
	return list, nil
}

// Group describes one group.
func (f *Fleet) Group(ctx context.Context, name string) (api.Group, error) {
	f, err := f.Of(ctx, name)
	if err != nil {
		return api.Group{}, err
	}
	plan, err := f.freshPlan(ctx)
	if err != nil {
		return api.Group{}, err
	}
	return plan.describe(), nil
}

// CreateGroup makes a group, of a valid name. Making it again changes nothing, so a deploy script may. No worker
// need confirm it, since one that meets an unknown group reads the record.
func (f *Fleet) CreateGroup(ctx context.Context, name string, how api.CreateGroup) (api.Group, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	group := storedName(name)
	r, err := f.Records.Update(ctx, func(r *cluster.Record) error {
		if hasGroup(r, group) {
			return nil
		}
		for _, other := range groupsOf(r) {
			if how.UnlessSimilar && isSlip(name, GroupName(other)) {
				return api.Errorf(api.Conflict, "did you mean %s? If not, first run `paddock group create %s`", GroupName(other), name)
			}
		}
		(&Plan{Group: group, Revision: r.SpentRevision + 1}).storeIn(r)
		r.NoteNewGroup(group)
		return cmp.Or(checkRoom(r), r.CheckRoom())
	})
	if err != nil {
		return api.Group{}, err
	}
	plan, err := PlanOf(r, group)
	return plan.describe(), err
}

// ChangeLimits edits a group's default limits, and returns once the workers have them.
func (f *Fleet) ChangeLimits(ctx context.Context, name string, edit func(*api.Limits) error) (changed api.Group, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	f, err := f.Of(ctx, name)
	if err != nil {
		return changed, err
	}
	rollout, err := f.change(ctx, func(p *Plan) error {
		err := edit(&p.Limits)
		changed = p.describe()
		return err
	})
	changed.Silent = rollout.Silent
	return changed, err
}
