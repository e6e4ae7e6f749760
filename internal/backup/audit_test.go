package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/provision"
)

// flipping is storage from which one bit of one file reads wrong, so many times.
type flipping struct {
	storage.Storage
	file  string
	at    int
	times *atomic.Int64
}

func (s flipping) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	err := s.Storage.ReadFile(ctx, name, file, offset, dst, parts...)
	if file == s.file && s.times.Add(-1) >= 0 {
		dst[s.at%len(dst)] ^= 1
	}
	return err
}

func TestNoWrongBitGetsIntoASnapshotThatIsCalledGood(t *testing.T) {
	t.Parallel()
	r, dice, refused := newRig(t), rand.New(rand.NewPCG(1, 2)), 0
	r.commit("a", 0, 6*pages.PageSize, false)
	r.mustRun()
	for step := range 40 {
		old := r.files("a")
		for i := range 1 + dice.IntN(3) {
			r.commit("a", dice.IntN(6), []int{16, 2 * pages.PageSize}[dice.IntN(2)], i == 0 && step%4 == 0) // a patch, or whole pages
		}
		added := slices.DeleteFunc(r.files("a"), func(file string) bool { return slices.Contains(old, file) })
		var times atomic.Int64
		once := step%3 == 0
		times.Store(map[bool]int64{true: 1, false: 100}[once])
		r.admin.Storage = flipping{r.storage, added[dice.IntN(len(added))], dice.Int(), &times}
		if _, err := r.run(); err != nil && !once {
			refused++
			times.Store(0)
			r.mustRun()
		} else {
			r.must(err)
		}
		r.must(r.holds("", r.tenants))
	}
	if refused == 0 {
		t.Error("no run met any damage")
	}
}

// damageAsCopied makes the latest snapshot one of release 0.4.0, which has copied a wrong bit of its only tenant.
func (r *rig) damageAsCopied() {
	s := r.reader("").snapshot
	e, err := s.find(r.Context(), r.place, "a")
	r.must(err)
	data, err := e.readFile(r.Context(), r.place, e.Files[0])
	r.must(err)
	data = bytes.Clone(data)
	data[len(data)*3/4] ^= 1
	e.Files[0].Hash = xxh3.Hash(data)
	r.place.objects.Store(e.fileKey(e.Files[0]), data)
	s.Verified = false
	r.must(errors.Join(save(r.Context(), r.place, s.Tenants[0].key(), []row{e.row}), save(r.Context(), r.place, snapshotKey(s.ID), s)))
}

func TestDamageThatAnEarlierReleaseCopiedIsFoundAndCopiedAgain(t *testing.T) {
	t.Parallel()
	for followers := range 2 {
		c := newChase(t, 0)
		c.commit("a", 0, 8*pages.PageSize, false)
		c.passInstead()
		c.damageAsCopied()
		if problems, err := c.reader("").Check(t.Context(), false); err != nil || len(problems) != 1 {
			t.Errorf("the check gave %v, %v", problems, err)
		}
		if problems, err := (&Restore{Snapshot: c.reader("").snapshot, place: c.place}).judge(t.Context()); err != nil || len(problems) != 1 {
			t.Errorf("a restore finds %v, %v", problems, err)
		}
		c.divide(followers)
		_, err := c.trySnapshot()
		c.must(errors.Join(err, c.holds("", c.tenants)))
	}
}

func TestACopyThatLacksALargeCommitsFileReplacesNoSoundOne(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.commits("a", 1)
	c.sleep("a")
	between := time.Now().Truncate(time.Microsecond)
	c.commits("a", 1)
	c.catchUp()
	c.divide(0)
	had, old := maps.Clone(c.tenants), c.files("a")
	c.locked(func() { c.write(c.writer("a"), 0, 300*pages.PageSize) })
	var back atomic.Bool
	c.admin.Storage = unsure{c.storage, map[string][]string{"a": slices.DeleteFunc(c.files("a"), func(f string) bool { return slices.Contains(old, f) })}, &back}
	c.divide(1)
	if result, err := c.trySnapshot(); err == nil || !slices.Equal(result.Missed, []string{"a"}) {
		t.Errorf("the run gave %+v, %v", result, err)
	}
	c.must(c.holds("", had))
	if e, err := c.reader("").snapshot.find(t.Context(), c.place, "a"); err != nil || e.asOf().Before(between) {
		t.Errorf("the copy has a commit from after %s, and is dated %s: %v", between, e.asOf(), err)
	}
	back.Store(true)
	c.catchUp()
	c.must(c.holds("", c.tenants))
}

const template = storage.TemplatePrefix + "ledger"

// fromNewTemplate makes the template, and a tenant that has patched one of its pages.
func (r *rig) fromNewTemplate(name string) {
	r.commit(template, 0, 4*pages.PageSize, true)
	delete(r.tenants, template)
	r.fromTemplate(name)
}

func (r *rig) fromTemplate(name string) {
	state, err := r.storage.Read(r.Context(), template)
	r.must(err)
	head, err := storage.Update(r.Context(), r.storage, name, func(n lease.Number, _ lease.Head) (lease.Head, error) {
		m := entry{head: state.Head}.manifest().Instance(pagefile.Owner{Name: template, ID: state.Head.Tenant}, r.cache.Clock().Date())
		return lease.Head{Tenant: lease.NewTenantID(), Born: n, Content: lease.Content{Size: state.Head.Size, Manifest: m.Bytes()}}, nil
	})
	r.must(err)
	r.tenants[name] = books{id: head.Tenant, past: map[lease.TXID][]byte{}}
	r.commit(name, 1, 16, false)
}

func TestTheTenantsOfALostTemplateAndOfItsNamesakeAreAllKept(t *testing.T) {
	t.Parallel()
	for followers := range 3 {
		c := newChase(t, 0)
		c.fromNewTemplate("early")
		c.passInstead()
		c.storage = memory.New()
		c.admin.Storage, c.cache = c.storage, pagestest.NewCache(t, c.storage)
		c.admin.Provisioner = provision.New(c.storage, c.cache, "", nil)
		c.fromNewTemplate("late")
		c.divide(followers)
		for range 2 {
			if result, err := c.trySnapshot(); !slices.Equal(result.Missed, []string{"early"}) {
				t.Errorf("the run gave %+v, %v", result, err)
			}
			c.prune()
			c.must(c.holds("", c.tenants))
		}
		view, err := viewOf(t.Context(), c.place, c.reader("").snapshot)
		c.must(err)
		for listed, err := range view.After(t.Context(), false, "") {
			found, _, findErr := view.Find(t.Context(), listed.Name)
			c.must(errors.Join(err, findErr))
			wanted := entry{head: found.Head}.manifest().Template
			if has, _, err := view.Find(t.Context(), wanted.Name); has.Head.Tenant != wanted.ID || has.Name != wanted.Name || !bytes.Equal(found.Head.Manifest, listed.Head.Manifest) {
				t.Errorf("a restore gives %s the template %+v: %v", listed.Name, has, err)
			}
		}
	}
}

func TestATenantIsNotCalledWholeWithoutItsTemplate(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.fromNewTemplate("a")
	r.unlisted.Store(template)
	if result, err := r.run(); err == nil {
		t.Errorf("the run gave %+v", result)
	}
	r.unlisted.Store("")
	r.must(r.holds(r.mustRun().Snapshot, r.tenants))

	s := r.reader("").snapshot
	s.Templates = nil
	r.must(save(t.Context(), r.place, snapshotKey(s.ID), s))
	if problems, err := r.reader("").Check(t.Context(), false); err != nil || !bytes.Contains(fmt.Append(nil, problems), []byte(template)) {
		t.Errorf("without the template the check gave %v, %v", problems, err)
	}
}

func TestASnapshotBesideAFollowerReportsDamagedHistory(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.touch("a")
	var times atomic.Int64
	times.Store(1 << 60)
	c.admin.Storage = flipping{c.storage, c.files("a")[0], 100, &times}
	c.touch("a", "a")
	if result, err := c.trySnapshot(); err == nil || !slices.Equal(result.Gaps, []string{"a"}) {
		t.Errorf("the run gave %+v, %v", result, err)
	}
	times.Store(0)
	c.roundsUntil(func() bool { return c.holds("", c.tenants) == nil })
}

func TestWhateverASweepLeavesIsBackedUpWhole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		r, dice := newRig(t), rand.New(rand.NewPCG(seed, 0))
		for range 8 {
			r.commit("a", dice.IntN(50), []int{1, 100, 100, 300}[dice.IntN(4)]*pages.PageSize, dice.IntN(2) == 0)
			state, err := r.storage.Read(t.Context(), "a")
			r.must(err)
			files, m, err := r.cache.Files("a", state.Head)
			r.must(errors.Join(err, pages.SweepCold(t.Context(), files, state.Head.Lease+1, m)))
			if dice.IntN(2) == 0 {
				r.place = new(memoryPlace)
			}
			r.mustRun()
			r.must(r.holds("", r.tenants))
		}
	}
}
