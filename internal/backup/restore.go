package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/level"
	"paddock/internal/base/parallel"
	"paddock/internal/clients/delivery"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/s3"
	"paddock/internal/worker/restore"
)

var progressPolls = backoff.Policy{First: 50 * time.Millisecond, Last: time.Second}

// OpenForWorker opens the backup that an [api.Rebuild] names.
func OpenForWorker(ctx context.Context, location, keyPlace string, keys *api.BucketKeys, encodedCut []byte, without []string) (restore.Backup, error) {
	var cut Cut
	if err := json.Unmarshal(encodedCut, &cut); err != nil {
		return nil, err
	}
	place, err := openPlace(ctx, location, keys)
	if err != nil {
		return nil, err
	}
	view, err := OpenView(ctx, place, cut)
	if err != nil {
		return nil, err
	}
	if view.giveUp(without); cut.WithKept {
		if view.kept, err = view.loadKept(ctx); err != nil {
			return nil, err
		}
	}
	view.keys, err = viewKeys(ctx, WithKeys(place, keyPlace), keys, without)
	return view, err
}

// RestoreOptions are an operator's choices for [BeginRestore].
type RestoreOptions struct {
	Location   string   // of the place
	Snapshot   string   // with none, all that the place has
	KeepTokens *bool    // as in [api.Rebuild]
	Without    []string // likewise
	LendKeys   bool     // the workers read the bucket with this process's keys
	NoFence    bool     // the old cluster may go on backing up to the place
}

// A Restore is one that a cluster's workers are carrying out.
type Restore struct {
	Cut      Cut
	Snapshot *Snapshot
	// Admin is the cluster's new admin token. A worker that wasn't told of it stops nothing, since each tenant's writer checks tokens again.
	Admin api.Token
	// Unheld is why pruning may not spare what the restore reads, or nil.
	Unheld error
	// Repeated says that an earlier run began the restore.
	Repeated bool
	// Migrations says that the backup has some, which the operator must confirm.
	Migrations bool
	// Fenced says that this run has fenced the place.
	Fenced bool
	// Rival is the id of any other cluster whose restore had fenced the place.
	Rival string
	// Earlier says that the place has later states than the snapshot.
	Earlier bool
	// LeftBehind counts the deleted tenants that are kept, and that only the place will have.
	LeftBehind int
	// Dropped has the tenants whose deletion may have come after the cut's time, and Unsure why it may lack some.
	Dropped []Dropped
	Unsure  error
	// Unsound is set at the end. It has the names that were restored as the backup has them, but that it never had whole.
	Unsound []Problem

	cluster *Cluster
	without []string
	place   Place
	by      string

	awaitedKeys map[string]cluster.OwnKey
}

// BeginRestore has a new cluster serve a backup's tenants, and copy them. They keep their ids, limits, keys and history.
// It may be repeated, with the new admin token.
func BeginRestore(ctx context.Context, cluster *Cluster, place Place, o RestoreOptions) (*Restore, error) {
	into, err := cluster.describe(ctx, "cluster")
	if err != nil {
		return nil, err
	}
	begun, err := get[api.RestoreProgress](ctx, cluster, "restores")
	if err != nil {
		return nil, err
	}
	place, keyPlace := withoutKeys(place)
	r := &Restore{cluster: cluster, place: place, by: into.Storage, without: o.Without}
	order, err := o.order(ctx, place)
	if order.KeyPlace = keyPlace; err != nil {
		return nil, err
	}
	if r.Repeated = begun.Cut != nil && slices.Contains([]string{"", Newest, begun.Snapshot}, o.Snapshot); r.Repeated {
		err = json.Unmarshal(begun.Cut, &r.Cut)
	} else {
		err = r.freeze(ctx, o, order)
	}
	if err != nil {
		return nil, err
	}
	view, err := OpenView(ctx, place, r.Cut)
	if err != nil {
		return nil, fmt.Errorf("this cluster's restore needs snapshot %s, which can't be read from that place: %w", r.Cut.Snapshot, err)
	}
	r.Snapshot = view.snapshot
	for _, plan := range view.plans() {
		r.Migrations = r.Migrations || len(plan.Steps) > 0
	}
	if err := view.checkWithout(ctx, o.Without); err != nil {
		return nil, err
	}
	if r.Repeated && !o.NoFence {
		if err := r.fenceLate(ctx); err != nil {
			return nil, unfenced(err)
		}
	}
	if len(o.Without) > 0 { // for [Missing]
		if err := save(ctx, place, holdKey(r.by+"_without_"+rand.Text()), hold{Without: o.Without}); err != nil && !o.NoFence {
			return nil, fmt.Errorf("can't tell the place what is given up (if it is read-only, add --no-fence): %w", err)
		}
	}
	if err := r.complete(ctx, view, WithKeys(place, keyPlace), &order); err != nil {
		return nil, err
	}
	if !r.Earlier {
		r.Dropped, r.Unsure = view.droppedSince(ctx, r.Cut.Until)
	}
	order.DryRun = false
	if r.Admin, err = r.send(ctx, r.Cut, order); err != nil {
		return nil, err
	}
	cluster.token = r.Admin.Token
	_, _ = r.renewFence(ctx) // the token must be shown whatever happens, and the end does this again
	return r, nil
}

// complete gives the order its cluster record, and leaves out the tenants that have been shredded since the snapshot.
func (r *Restore) complete(ctx context.Context, view *View, keyed Place, order *api.Rebuild) error {
	if !r.Repeated && level.Has(level.Fifth) || r.Cut.WithKept {
		kept, err := view.loadKept(ctx)
		if err != nil && !ruined(err) { // which must not keep the live tenants from coming back
			return err
		}
		view.kept, r.Cut.WithKept = kept, r.Cut.WithKept || err == nil
	}
	last, err := lastState(ctx, r.place, r.Snapshot)
	if err != nil {
		return err
	}
	later, err := recordOf(last.Cluster)
	if err != nil {
		return err
	}
	without, err := givenUp(ctx, r.place, r.by)
	if err != nil {
		return err
	}
	without = slices.Compact(slices.Sorted(slices.Values(append(without, r.without...))))
	plan, err := view.restoration(ctx, later, without)
	r.Earlier = last.ID != r.Snapshot.ID && r.Cut.Tips == nil
	if err == nil && later.Encrypts() && (r.Earlier || len(r.Snapshot.Missed) > 0) {
		err = view.upholdKeys(ctx, keyed, without, &plan)
	}
	if err == nil && later.Encrypts() && r.Earlier && view.lacksTagsOf(ctx, last, later) {
		plan.record.TagsLeftBefore = time.Now().UTC()
	}
	if err != nil {
		return err
	}
	if later.Encrypts() && !plan.record.Encrypts() { // the restore brings all the keys
		plan.record.KeyChanges.Note(storage.RecordName)
	}
	plan.record.InheritKeyBackups(later)
	r.LeftBehind, r.awaitedKeys = plan.leftBehind, plan.record.AwaitedKeys
	order.StoredCluster, order.Without = r.Snapshot.Cluster, slices.Concat(order.Without, plan.shredded)
	order.Record, err = json.Marshal(plan.record)
	return err
}

// Encrypt gives their master keys back to the tenants that got one after the snapshot. It returns their names.
func (r *Restore) Encrypt(ctx context.Context) ([]string, error) {
	const atOnce = 4
	names := slices.Sorted(maps.Keys(r.awaitedKeys))
	failures := make([]error, len(names))
	err := parallel.Times(ctx, atOnce, len(names), func(ctx context.Context, i int) error {
		if err := r.cluster.encryptIfPlain(ctx, names[i], r.awaitedKeys[names[i]]); err != nil {
			failures[i] = fmt.Errorf("%s takes no SQL until `paddock tenant key set %[1]s %s` has run: %w", names[i], r.awaitedKeys[names[i]].KMS, err)
		}
		return nil
	})
	return names, errors.Join(append(failures, err)...)
}

// encryptIfPlain leaves alone a tenant that has got any key meanwhile, and a later one of its name.
func (c *Cluster) encryptIfPlain(ctx context.Context, name string, order cluster.OwnKey) error {
	stored, err := get[api.Stored](ctx, c, namePath(name))
	if api.CodeOf(err) == api.TenantNotFound {
		return nil
	} else if err != nil {
		return err
	}
	e, err := newEntry(row{Name: name, Head: stored.Head})
	if err != nil || e.head.Tenant.String() != order.Tenant || e.manifest().Encrypted() {
		return err
	}
	if order.Namesakes {
		return errors.New("that key was given to a later tenant of the name. If that was another one, delete and undelete this one, which then stays plain")
	}
	body, err := json.Marshal(api.MasterKey{KMS: order.KMS})
	if err == nil {
		_, err = c.sender.Send(ctx, &delivery.Request{Method: http.MethodPut, Path: "/v1/tenants/" + name + "/key", Token: c.token, Body: body, Repeatable: true})
	}
	return err
}

// freeze chooses the cut. It fences the place only for a cluster that will take the restore, and so never for the one that is backed up there.
func (r *Restore) freeze(ctx context.Context, o RestoreOptions, order api.Rebuild) error {
	s, err := Load(ctx, r.place, o.Snapshot)
	if err != nil {
		return err
	}
	if len(s.Aside) > 0 {
		return fmt.Errorf("snapshot %s has only some tenants that were set aside: bring those back with `paddock backup restore`", s.ID)
	}
	order.StoredCluster, order.DryRun = s.Cluster, true
	if _, err := r.send(ctx, s.Cut(), order); err != nil {
		return err
	}
	view, err := viewOf(ctx, r.place, s)
	if err == nil {
		err = view.checkWithout(ctx, o.Without)
	}
	if err != nil {
		return err
	}
	if by, err := fencedBy(ctx, r.place); err == nil && by != r.by {
		r.Rival = by
	}
	// Of two runs at once only one begins the restore, and the other must not replace its hold.
	switch r.Cut, err = Freeze(ctx, r.place, o.Snapshot, r.by+"_"+rand.Text(), !o.NoFence); {
	case err != nil && !o.NoFence:
		return unfenced(err)
	case r.Cut.Snapshot != "":
		r.Fenced, r.Unheld, err = !o.NoFence, err, nil
	}
	return err
}

func unfenced(err error) error {
	return fmt.Errorf("can't fence the place against the old cluster (if it is read-only, add --no-fence): %w", err)
}

// fenceLate fences a place that has no fence, for a restore that has begun.
func (r *Restore) fenceLate(ctx context.Context) error {
	if by, err := fencedBy(ctx, r.place); err != nil || by != "" {
		return err
	}
	r.Fenced = true
	if err := save(ctx, r.place, holdKey(r.Cut.By), hold{Cut: r.Cut, Snapshot: r.Snapshot}); err != nil { // the first run may have left none
		return err
	}
	return r.place.Put(ctx, fenceKey, []byte(r.Cut.By))
}

// renewFence makes the fence name the hold that the cluster goes by, if any run for this cluster has put it there.
func (r *Restore) renewFence(ctx context.Context) (ours bool, _ error) {
	if by, err := fencedBy(ctx, r.place); err != nil || by != r.by {
		return false, err
	}
	if named, err := r.place.Get(ctx, fenceKey); err != nil || string(named) == r.Cut.By {
		return true, err
	}
	return true, r.place.Put(ctx, fenceKey, []byte(r.Cut.By))
}

// judge looks for the damage that an earlier release may have copied into the backup. The workers find only what has come since.
func (r *Restore) judge(ctx context.Context) ([]Problem, error) {
	if r.Snapshot.verified() && !slices.ContainsFunc(r.Snapshot.Tips, func(t *tip) bool { return t.Unjudged > 0 }) {
		return nil, nil
	}
	without, err := givenUp(ctx, r.place, r.by)
	if err != nil {
		return nil, err
	}
	view, err := viewOf(ctx, r.place, r.Snapshot)
	if err != nil {
		return nil, err
	}
	return view.unsound(ctx, append(without, r.without...))
}

// release lets the place be pruned again, unless this restore has fenced it. [Missing] then needs the hold.
func (r *Restore) release(ctx context.Context) error {
	if fenced, err := r.renewFence(ctx); fenced || err != nil {
		return err
	}
	return Release(ctx, r.place, r.by)
}

func (o RestoreOptions) order(ctx context.Context, place Place) (order api.Rebuild, err error) {
	order = api.Rebuild{Place: o.Location, Without: o.Without, KeepTokens: o.KeepTokens}
	bucket, isBucket := place.(s3.Bucket)
	switch {
	case o.LendKeys && !isBucket:
		err = errors.New("--lend-keys is for a bucket")
	case o.LendKeys:
		order.Place = bucket.Location()
		order.Keys, err = bucket.Keys(ctx)
	case !isBucket:
		order.Place, err = filepath.Abs(o.Location)
	}
	return order, err
}

func (r *Restore) send(ctx context.Context, cut Cut, order api.Rebuild) (_ api.Token, err error) {
	order.Unconfirmed = false // a restored record always is, and release 0.6.0 refuses the field
	if order.Cut, err = json.Marshal(cut); err != nil {
		return api.Token{}, err
	}
	return exchange[api.Token](ctx, r.cluster, http.MethodPut, "restores/"+cut.Snapshot, order)
}

// Await returns once the workers have copied everything, or all but what is damaged. It passes show their progress.
func (r *Restore) Await(ctx context.Context, show func(api.RestoreProgress)) (p api.RestoreProgress, err error) {
	for range progressPolls.Tries(ctx) {
		if p, err = get[api.RestoreProgress](ctx, r.cluster, "restores"); err != nil {
			return p, fmt.Errorf("the workers go on copying, but can't be asked how far they are, so run this again: %w", err)
		}
		switch show(p); {
		case p.Snapshot == "":
			return p, errors.New("the restore has finished, and another run of the command has reported it")
		case p.Stuck:
			return p, fmt.Errorf("all but %d names are restored; mend these and run it again, or give each up with --without NAME:\n%s", p.Failed, strings.Join(p.SomeProblems, "\n"))
		case p.Done:
			if r.Unsound, err = r.judge(ctx); err != nil {
				return p, fmt.Errorf("all is copied, but the backup can't be checked, so run this again: %w", err)
			}
			if err := r.release(ctx); err != nil {
				return p, fmt.Errorf("all is restored, but the place can't be told so: %w", err)
			}
			_, err = r.cluster.send(ctx, http.MethodPost, "restores/finish", nil)
			return p, err
		}
	}
	return p, ctx.Err()
}
