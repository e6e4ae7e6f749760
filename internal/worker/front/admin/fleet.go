package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/peer"
	"paddock/internal/base/voting"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
	"paddock/internal/storage"
	"paddock/internal/store"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages"
)

const (
	maxRetention = 100 * 365 * 24 * time.Hour

	drainPoll = 50 * time.Millisecond
)

// FleetConfig is what a Fleet needs.
type FleetConfig struct {
	Node     *cluster.Node
	Records  *cluster.Records
	Storage  storage.Storage
	Stores   *store.Client // nil if the storage is S3
	Pages    *pages.Cache
	Tokens   *token.Authority
	Ring     *keys.Ring
	Replicas Replicas
	Host     Host
	// PlanRestore opens the backup that an order names.
	PlanRestore func(context.Context, api.Rebuild) (cluster.Restore, error)
}

// A Fleet administers nodes, keys and the cluster's settings.
type Fleet struct {
	FleetConfig
	surveys  singleflight.Group
	search   lossSearch
	damage   damageSearch
	register register
}

// NewFleet returns a fleet, which at once starts to answer other workers' questions.
func NewFleet(cfg FleetConfig) *Fleet {
	f := &Fleet{FleetConfig: cfg, search: lossSearch{enrolled: cfg.Records.Directories}, register: register{enrolled: cfg.Records.Directories}}
	f.search.ask = f.askWithin
	cfg.Node.Peers().Handle(peer.Admin, f.answer)
	return f
}

// loads asks every node what it is doing. Callers that come meanwhile share the result.
func (f *Fleet) loads(ctx context.Context) map[string]cluster.Load {
	loads, _, _ := f.surveys.Do("", func() (any, error) { return f.Node.Loads(context.WithoutCancel(ctx)) })
	return loads.(map[string]cluster.Load)
}

// Nodes lists the nodes. One that doesn't answer is shown as down, without waiting for its session
// to expire, and a worker that takes no clients yet as catching up.
func (f *Fleet) Nodes(ctx context.Context) (list api.NodeList, _ error) {
	view := f.Node.View()
	listing, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	var unannounced []string // none if storage doesn't answer, since the list must work without it
	var wg sync.WaitGroup
	wg.Go(func() { unannounced, _ = f.register.unannounced(listing, view, f.Records.Current().Removed) })
	var stores []store.NodeStatus
	if f.Stores != nil {
		wg.Go(func() { stores, _ = f.Stores.Status(listing) }) // one that it doesn't get to is listed as its load says
	}
	loads := f.loads(ctx)
	wg.Wait()
	unfit, troubles := map[string]bool{}, map[string]string{}
	for _, node := range stores {
		unfit[node.Name] = node.State == store.Misplaced || behind(node, stores, view)
		if node.Remedy != "" {
			troubles[node.Name] = node.Detail
		}
	}
	members := slices.Clone(view.Members)
	for _, name := range unannounced {
		members = append(members, cluster.Member{Name: name, Role: cluster.Worker, State: cluster.Down})
	}
	slices.SortFunc(members, func(a, b cluster.Member) int { return cmp.Compare(a.Name, b.Name) })
	for _, m := range members {
		load, answered := loads[m.Name]
		if !answered {
			m.State = cluster.Down
		} else if load.Starting || unfit[m.Name] {
			m.State = cluster.CatchingUp
		}
		node := api.Node{
			Name: m.Name, Role: string(m.Role), State: string(m.State), Slow: m.Slow, Trouble: troubles[m.Name], URL: m.URL, Domain: m.Domain, Version: load.Version,
			OpenTenants: load.OpenTenants, StandingBy: load.StandingBy, Repairing: load.Repairing, Moving: load.Moving,
			CommitsPerS: load.CommitsPerS, P50MS: load.P50Ms, P99MS: load.P99Ms, CPUSeconds: load.CPUSeconds, CPUCores: load.CPU, Loans: load.Loans,
		}
		for _, hot := range load.Hottest {
			node.Hottest = append(node.Hottest, api.HotTenant(hot))
		}
		list.Nodes = append(list.Nodes, node)
	}
	return list, nil
}

// errUnannounced is about a worker that only storage knows: it was lost together with the coordinators,
// or they or this worker have just started.
var errUnannounced = api.Errorf(api.Unavailable, "that worker has run before, but this one hasn't heard of it from the coordinators")

func (f *Fleet) worker(ctx context.Context, name string) (cluster.Member, error) {
	m, ok := f.Node.View().Member(name)
	if ok && m.Role == cluster.Store {
		return m, api.Errorf(api.BadRequest, "%s is a store, not a worker: replace it by starting another under its name, or empty its whole group with `paddock store-group drain %[1]s`", name)
	}
	if ok && m.Role != cluster.Worker {
		return m, api.Errorf(api.BadRequest, "%s is a %s, not a worker: it holds no tenants, and is replaced by starting another under its name", name, m.Role)
	}
	if ok {
		return m, nil
	}
	enrolled, err := read(ctx, f.Records.Workers)
	switch {
	case err != nil:
		return m, err
	case slices.Contains(enrolled, name) && !slices.Contains(f.Records.Current().Removed, name):
		return m, errUnannounced
	}
	return m, api.Errorf(api.NodeNotFound, "there is no node %.100q: `paddock node list` shows them all", name)
}

// Drain returns once the worker neither writes nor stands by for any tenant. The drain goes on if
// the caller leaves. Once it is stored, the call can no longer be refused (E4).
func (f *Fleet) Drain(ctx context.Context, name string) error {
	if _, err := f.worker(ctx, name); err != nil {
		return err
	}
	if _, down := f.look(ctx, name); down {
		return api.Errorf(api.Conflict, "%s is down, so its standbys take over its tenants. This call changed nothing: drain it once it runs again", name)
	}
	if !slices.ContainsFunc(f.Node.View().Workers(), func(m cluster.Member) bool { return m.Name != name && m.State == cluster.Up }) {
		return api.Errorf(api.Conflict, "no other worker could take the tenants of %s: start or undrain one first", name)
	}
	if err := f.setDrain(ctx, name, true); err != nil {
		return err
	}
	for {
		switch state, down := f.look(ctx, name); {
		case state == cluster.Drained:
			return nil
		case !slices.Contains(f.Records.Current().Draining, name):
			return api.Errorf(api.OutcomeUnknown, "the drain of %s began, and was called off", name)
		case down:
			return api.Errorf(api.OutcomeUnknown, "%s went down during its drain, so its standbys take over its tenants; it stays drained if it returns", name)
		}
		if !ctxtime.Sleep(ctx, drainPoll) {
			return ctx.Err()
		}
	}
}

// look asks the worker itself for its state, since the view stands still while the coordinators are down.
func (f *Fleet) look(ctx context.Context, name string) (_ cluster.State, down bool) {
	state, err := f.stateOf(ctx, name)
	view := f.Node.View()
	m, _ := view.Member(name)
	return state, err != nil && (!m.Up() || !view.Live && !f.Node.Peers().Reachable(name))
}

// Undrain lets a worker take tenants again.
func (f *Fleet) Undrain(ctx context.Context, name string) error {
	if _, err := f.worker(ctx, name); err != nil {
		return err
	}
	if err := f.setDrain(ctx, name, false); err != nil {
		return err
	}
	// Wait a moment for the news to reach every worker, so that a move can follow at once through any.
	behind := func(r reply) bool { return cluster.Member{State: r.State}.Draining() }
	for start := time.Now(); time.Since(start) < askWait; time.Sleep(drainPoll) {
		if !slices.ContainsFunc(f.askAll(ctx, question{Node: name}), behind) {
			break
		}
	}
	return nil
}

func (f *Fleet) setDrain(ctx context.Context, name string, on bool) error {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if err := f.Node.SetDrain(ctx, name, on); err != nil {
		return err
	}
	f.announce(ctx)
	return nil
}

// startWait is how long a store that has just been started may take to be heard of.
const startWait = 5 * time.Second

// AddStores makes running stores a new group. They then fetch their share of the tenants.
func (f *Fleet) AddStores(ctx context.Context, _ string, group api.StoreGroup) (api.StoreGroup, error) {
	if f.Stores == nil {
		return group, errNoStores
	}
	if voting.Check(group.Stores) != nil {
		return group, api.Errorf(api.BadRequest, "a group is three different stores, or six")
	}
	var stores []cluster.Member
	starting, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	for _, name := range group.Stores {
		m, known := f.Node.View().Member(name)
		for (!known || !m.Up()) && ctxtime.Sleep(starting, showPause) {
			m, known = f.Node.View().Member(name)
		}
		if m.Role != cluster.Store || !m.Up() {
			return group, api.Errorf(api.NodeNotFound, "no store named %.100q is running: start them all first", name)
		}
		stores = append(stores, m)
	}
	if domain, together := indispensable(group.Stores, stores, cluster.DomainOf); len(together) > 0 {
		return group, api.Errorf(api.Conflict, "the stores of a group must be spread over three failure domains or more, and these share %s: %s", domain, names(together))
	}
	ctx, cancel = context.WithTimeout(ctx, storageWait)
	defer cancel()
	err := f.Stores.AddGroup(ctx, group.Stores)
	if errors.Is(err, store.ErrBadGroup) {
		err = api.Errorf(api.Conflict, "%v", err)
	}
	return group, err
}

// Settings returns the cluster's settings.
func (f *Fleet) Settings(ctx context.Context) (api.Settings, error) {
	record, err := read(ctx, f.Records.Refresh)
	if err != nil {
		return api.Settings{}, err
	}
	return settingsOf(record), nil
}

func settingsOf(r *cluster.Record) api.Settings {
	s := api.Settings{RetentionS: int64(r.ClusterRetention().Seconds()), Concurrent: new(r.Concurrent), CommitDisks: 2}
	if r.FullHeads {
		s.CommitDisks = 3
	}
	return s
}

// SetSettings changes those of the cluster's settings that are given.
func (f *Fleet) SetSettings(ctx context.Context, _ string, s api.Settings) (api.Settings, error) {
	if limit := int64(maxRetention.Seconds()); s.RetentionS < 0 || s == (api.Settings{}) || s.RetentionS > limit {
		return s, api.Errorf(api.BadRequest, "retention_s must be from 1 to %d", limit)
	}
	if !slices.Contains([]int{0, 2, 3}, s.CommitDisks) {
		return s, api.Errorf(api.BadRequest, "commit_disks must be 2 or 3")
	}
	var changed api.Settings
	apply := f.order
	if s.RetentionS == 0 { // a recovery may need fewer disks for a commit
		apply = f.update
	}
	err := apply(ctx, func(r *cluster.Record) error {
		r.ChangeRetentions(f.Tokens.Clock.Now(), func() { r.Retention = cmp.Or(time.Duration(s.RetentionS)*time.Second, r.ClusterRetention()) })
		r.Concurrent = *cmp.Or(s.Concurrent, &r.Concurrent)
		r.FullHeads = cmp.Or(s.CommitDisks, settingsOf(r).CommitDisks) == 3
		changed = settingsOf(r)
		return nil
	})
	return changed, err
}

// update changes the cluster record, and returns once the workers that answer know of it.
func (f *Fleet) update(ctx context.Context, change func(*cluster.Record) error) error {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if err := f.store(ctx, change); err != nil {
		return err
	}
	f.announce(ctx)
	return nil
}

func (f *Fleet) store(ctx context.Context, change func(*cluster.Record) error) error {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	_, err := f.Records.Update(ctx, whileInForce(ctx, change))
	return err
}
