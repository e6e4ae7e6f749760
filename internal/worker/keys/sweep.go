package keys

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys/kms"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/settings"
)

const (
	// DisksForget is how long workers' disks may keep what storage has deleted.
	DisksForget = time.Hour

	sweepEvery, longestRest = time.Second, 6 * time.Hour
	// The rests after passes that change nothing double, up to so many times as long as a pass takes.
	restFactor = 100
	// A conversion keeps a core busy, so each worker has about two.
	sweptPerWorker, fewestSwept, mostSwept = 2, 4, 128

	convertWait  = 2 * time.Hour
	mostExamples = 5
)

// A Sweeper takes the groups that are to be encrypted through all their tenants and keys, until nothing is left to do.
// It says in the cluster record how far each has come. Several at once are safe, but get in each other's way.
type Sweeper struct {
	Ring  *Ring
	Files storage.Files
	// Convert has a tenant's writer encrypt it.
	Convert func(ctx context.Context, name string, id lease.TenantID) error
	// Unready gives every worker the cluster record. It returns those that didn't answer, and those that may yet make a plain
	// tenant, by group. A worker that it misses reads the record before it serves.
	Unready func(context.Context) (silent []string, creating map[string][]string, _ error)
	// Active says whether this worker should do the work now.
	Active func() bool
}

// Run works until ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	ctx = pace.WithRank(ctx, pace.Background)
	var next time.Time
	var rest time.Duration
	var last *cluster.Record
	for ctxtime.Sleep(ctx, sweepEvery) {
		record := s.Ring.cfg.Records.Current()
		// A new order or a shorter retention may let the work go on.
		news := last == nil || ordered(record, last) || record.Lowerings != last.Lowerings
		if len(s.due(record)) == 0 || record.Copying() || !news && time.Now().Before(next) || !s.Active() {
			continue
		}
		began := time.Now()
		busy, err := s.Sweep(ctx)
		if err != nil && ctx.Err() == nil {
			s.Ring.cfg.Logger.Warn("can't go through the tenants that are to be encrypted; will try again", "err", err)
		}
		if busy || news {
			rest = 0
		}
		rest = max(min(2*rest, restFactor*time.Since(began), longestRest), 2*sweepEvery)
		last, next = record, time.Now().Add(rest)
	}
}

func ordered(now, before *cluster.Record) bool {
	return now.KeyNews().Era != before.KeyNews().Era || !maps.EqualFunc(now.Encryption, before.Encryption, func(a, b cluster.Encryption) bool { return a.Round == b.Round })
}

// due returns the groups that need a sweep. One that is clear gets a last one, for a head that reached storage after its creation had failed.
func (s *Sweeper) due(record *cluster.Record) map[string]cluster.Encryption {
	groups, now := maps.Clone(record.Encryption), s.Ring.cfg.Clock.Now()
	maps.DeleteFunc(groups, func(_ string, g cluster.Encryption) bool {
		return g.Wrapped == g.Round && (g.Confirmed || !g.ClearAt.IsZero() && now.Before(g.Since.Add(DisksForget)))
	})
	return groups
}

// A sweep is one pass.
type sweep struct {
	*Sweeper
	groups map[string]cluster.Encryption
	era    uint32
	work   errgroup.Group
	moved  atomic.Bool // some key has gone to its group's master key

	mu      sync.Mutex
	left    map[string]*api.EncryptionLeft
	needing map[string][]string // for [cluster.Encryption.Needing]
	later   map[string]Wrapping // of a group's key that has a later round than the record, which has gone back
	worked  map[string]bool     // some of the group's tenants or keys were changed, so only the next pass knows what is left
}

// Sweep makes one pass, and says whether it has changed anything.
func (s *Sweeper) Sweep(ctx context.Context) (busy bool, _ error) {
	record, err := s.Ring.cfg.Records.Refresh(ctx)
	if err != nil {
		return false, err
	}
	p := &sweep{Sweeper: s, groups: s.due(record), era: record.KeyNews().Era, left: map[string]*api.EncryptionLeft{}, needing: map[string][]string{}, later: map[string]Wrapping{}, worked: map[string]bool{}}
	p.work.SetLimit(min(max(sweptPerWorker*s.Ring.cfg.Workers(), fewestSwept), mostSwept))
	for group := range p.groups {
		p.left[group] = new(api.EncryptionLeft)
	}
	began := s.Ring.cfg.Clock.Now()
	if err := p.countWorkers(ctx); err != nil {
		return false, err
	}
	err = cmp.Or(p.rotate(ctx), p.convert(ctx, false), p.countDeleted(ctx))
	_ = p.work.Wait() // failures are counted
	if err == nil {
		err = p.convert(ctx, true)
		_ = p.work.Wait()
	}
	if err != nil {
		return false, err
	}
	return len(p.worked) > 0, p.report(ctx, began)
}

// countWorkers comes before the listings (K4).
func (p *sweep) countWorkers(ctx context.Context) error {
	unclear := maps.Clone(p.groups)
	if maps.DeleteFunc(unclear, func(_ string, g cluster.Encryption) bool { return !g.ClearAt.IsZero() }); len(unclear) == 0 {
		return nil
	}
	silent, creating, err := p.Unready(ctx)
	for group := range unclear {
		for _, worker := range slices.Concat(silent, creating[group]) {
			p.left[group].Workers = withExample(p.left[group].Workers, worker)
		}
	}
	return err
}

func (p *sweep) count(group, name string, which func(*api.EncryptionLeft) *int, trouble error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	left := p.left[group]
	if *which(left)++; trouble != nil {
		left.Trouble = cmp.Or(left.Trouble, fmt.Sprintf("%s: %.300v", name, trouble))
	}
	left.Examples = withExample(left.Examples, name)
}

func withExample(names []string, name string) []string {
	names = slices.Compact(slices.Sorted(slices.Values(append(names, name))))
	return names[:min(len(names), mostExamples)]
}

func (p *sweep) noteWork(group string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.worked[group] = true
}

func unwrapped(l *api.EncryptionLeft) *int { return &l.Keys }
func plain(l *api.EncryptionLeft) *int     { return &l.Plain }
func history(l *api.EncryptionLeft) *int   { return &l.History }

// rotate wraps again the keys from before their groups' rounds, those of deleted tenants too.
func (p *sweep) rotate(ctx context.Context) error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(p.groups)), func(g cluster.Encryption) bool { return g.Wrapped != g.Round }) {
		return nil
	}
	for record, err := range Scan(ctx, p.Ring.cfg.Storage, storage.KeyPrefix) {
		if err != nil {
			return err
		}
		for group, g := range p.groups {
			if record.Live() && g.Wrapped != g.Round {
				p.rotateOne(ctx, group, g, record)
			}
		}
	}
	return nil
}

// rotateOne also looks at tenants' own master keys, since an operator may have given the group's to a tenant before the group, or to one outside it.
func (p *sweep) rotateOne(ctx context.Context, group string, g cluster.Encryption, record Record) {
	is := func(master string) bool { return kms.Same(master, record.KMS) }
	to, member := Wrapping{KMS: g.KMS, Group: group, Round: g.Round}, record.Group == group
	switch {
	case record.Damage != nil && g.Rotated:
		p.count(group, record.TenantName(), unwrapped, fmt.Errorf("its wrapped key is damaged, and may be of this group, so restore it under another name, and shred it: %w", record.Damage))
		return
	case record.Damage != nil:
		return
	case !record.Own:
		if member && record.Round > max(g.Round, p.later[group].Round) {
			p.later[group] = record.Wrapping
		}
		if !member || record.Round >= g.Round {
			return
		}
	case !is(g.KMS) && !slices.ContainsFunc(g.Earlier, is):
		return
	case member:
	case !is(g.KMS):
		p.needing[group] = withExample(p.needing[group], record.TenantName())
		return
	case g.Rotated: // only to the latest version of the same
		to = record.Wrapping
	default:
		return
	}
	p.work.Go(func() error {
		if err := p.Ring.rotate(ctx, record, to); err != nil {
			p.count(group, record.TenantName(), unwrapped, err)
		} else if !record.Own || member {
			p.moved.Store(true)
		}
		return nil
	})
}

// convert goes through the tenants. Once their heads show that a group has nothing plain, a second time looks at their files.
func (p *sweep) convert(ctx context.Context, files bool) error {
	wanted := map[string]bool{}
	p.mu.Lock()
	for group, g := range p.groups {
		if looksClear := g.HadPlain && !p.left[group].AnyPlain(); !g.Confirmed && (!files || looksClear) {
			wanted[group] = true
		}
	}
	p.mu.Unlock()
	if len(wanted) == 0 {
		return nil
	}
	for page, err := range storage.Pages(ctx, p.Ring.cfg.Storage, storage.Query{Limit: pageSize, KeepUnreadable: true}) {
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			p.visit(ctx, e, wanted, files)
		}
	}
	return nil
}

var errUnreadable = errors.New("its head can't be read, so it may be of this group")

func (p *sweep) visit(ctx context.Context, e storage.Entry, wanted map[string]bool, files bool) {
	switch group, m, err := readHead(e.Name, e.Head); {
	case e.Unreadable || err != nil && e.Head.Exists(): // which keeps no other from being converted
		for group := range wanted {
			p.count(group, e.Name, plain, errUnreadable)
		}
	case !e.Head.Exists() || !wanted[group]:
	case files:
		p.work.Go(func() error { p.lookAtFiles(ctx, group, e.Name, m); return nil })
	case !m.Encrypted() || m.EncryptedFrom == pagefile.Converting:
		p.work.Go(func() error { p.convertOne(ctx, group, e); return nil })
	case m.Tags.Plain(): // its writer or the janitor is at them
		p.count(group, e.Name, plain, nil)
	case !m.AllEncrypted():
		p.count(group, e.Name, history, nil)
	}
}

func readHead(name string, head lease.Head) (group string, m pagefile.Manifest, err error) {
	its, settingsErr := settings.Read(head.Settings)
	m, err = pagefile.ParseManifest(head.Manifest)
	if err = errors.Join(settingsErr, err); err != nil {
		err = fmt.Errorf("the head of %s: %w", name, err)
	}
	return its.Group, m, err
}

func (p *sweep) convertOne(ctx context.Context, group string, e storage.Entry) {
	ctx, cancel := context.WithTimeout(ctx, convertWait)
	defer cancel()
	if err := p.Convert(ctx, e.Name, e.Head.Tenant); err != nil && api.CodeOf(err) != api.TenantNotFound {
		p.count(group, e.Name, plain, err)
		return
	}
	p.count(group, e.Name, history, nil)
	p.noteWork(group)
}

// lookAtFiles finds those that a sweep of expired history has yet to delete, and those of namesakes that were purged.
func (p *sweep) lookAtFiles(ctx context.Context, group, name string, m pagefile.Manifest) {
	if m.EncryptedFrom == 0 {
		return
	}
	files, err := p.Files.ListFiles(ctx, name)
	if err != nil || slices.ContainsFunc(files, func(f storage.File) bool { return pagefile.IsPlain(f.Name) }) {
		p.count(group, name, history, err)
	}
}

// countDeleted counts the deleted tenants that are kept with plain files. Nothing converts those.
func (p *sweep) countDeleted(ctx context.Context) error {
	for page, err := range storage.Pages(ctx, p.Ring.cfg.Storage, storage.Query{Prefix: deleted.Prefix, Limit: pageSize, KeepUnreadable: true}) {
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if e.Unreadable || e.Head.Exists() {
				p.visitDeleted(e)
			}
		}
	}
	return nil
}

func (p *sweep) visitDeleted(e storage.Entry) {
	kept, err := deleted.Read(e.Name, e.Head)
	group, m, headErr := readHead(e.Name, kept.Head)
	for due, g := range p.groups {
		if e.Unreadable || err != nil || headErr != nil {
			if g.ClearAt.IsZero() { // or else it was found not to be plain
				p.count(due, deleted.NameIn(e.Name), keptPlain, errUnreadable)
			}
		} else if due == group && !m.AllEncrypted() && (!kept.OnlyTags || !m.Converted()) {
			p.count(group, kept.Name, keptPlain, nil)
		}
	}
}

func keptPlain(l *api.EncryptionLeft) *int { return &l.Deleted }

// after returns a group's state, given a pass that began at that time.
func after(g cluster.Encryption, left api.EncryptionLeft, began, now time.Time) cluster.Encryption {
	if g.Left, g.Swept = left, true; left.Keys == 0 {
		g.Wrapped = g.Round
	}
	switch {
	case left.AnyPlain():
		g.HadPlain, g.ClearAt, g.Confirmed = true, time.Time{}, false
	case len(left.Workers) > 0:
	case g.ClearAt.IsZero() && g.HadPlain:
		g.ClearAt = now.Add(DisksForget).UTC()
	case g.ClearAt.IsZero():
		g.ClearAt = now.UTC()
	}
	g.Confirmed = g.Confirmed || !g.ClearAt.IsZero() && began.After(g.Since.Add(DisksForget))
	return g
}

func (p *sweep) report(ctx context.Context, began time.Time) error {
	now, changed := p.Ring.cfg.Clock.Now(), map[string]cluster.Encryption{}
	for group, g := range p.groups {
		next := after(g, *p.left[group], began, now)
		if g.Wrapped != g.Round {
			if next.Needing = p.needing[group]; next.Wrapped == g.Round && next.Needing == nil {
				next.Earlier = nil
			}
		}
		if later, found := p.later[group]; found { // the earlier master key may have been destroyed
			next = next.Under(later.KMS, later.Round)
		}
		if !next.Equal(g) {
			changed[group] = next
		}
	}
	if len(changed) == 0 && !p.moved.Load() {
		return nil
	}
	_, err := p.Ring.cfg.Records.Update(ctx, func(r *cluster.Record) error {
		noted := p.moved.Load() // so that a key which holds up the rotation doesn't keep the others from their backup
		for group, next := range changed {
			was := r.Encryption[group]
			if was.Round != p.groups[group].Round || r.KeyNews().Era != p.era { // the next pass is for that
				was.HadPlain = was.HadPlain || next.HadPlain
				next = was
			} else if was.Wrapped != next.Wrapped && next.Rotated {
				noted = true
			}
			r.Encryption[group] = next
		}
		if noted {
			r.KeyChanges.Note("")
		}
		return nil
	})
	return err
}
