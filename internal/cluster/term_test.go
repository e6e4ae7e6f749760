package cluster

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

const testTerm = 2 * time.Second

// A site has a coordinator, and a worker whose link to storage can be cut. It has no etcd: the test passes announcements on.
type site struct {
	t           *testing.T
	coordinator *Node
	worker      *Node
	records     *Records
	cut, ended  atomic.Bool
}

func newSite(t *testing.T, name string, s storage.Storage, outlast time.Duration) *site {
	return newSiteWith(t, name, s, outlast, "c")
}

// newSiteWith configures these coordinators, of which only c runs. With none, it is as with the operator's own etcd.
func newSiteWith(t *testing.T, name string, s storage.Storage, outlast time.Duration, coordinators ...string) *site {
	c := config(name, t.TempDir())
	c.Coordinators, c.OutlastStorage = coordinators, outlast
	n, err := Join(c)
	must(t, err)
	t.Cleanup(func() { n.Close() })
	at := &site{t: t, worker: n}
	n.exit, n.term.length = func(int) { at.ended.Store(true) }, testTerm
	at.startCoordinator(t.TempDir()) // which also tells the time
	n.FollowTime()
	n.followedAt.Store(new(time.Now().Add(time.Hour))) // it has etcd's word that the record hasn't changed
	at.records = open(t, n, storage.Intercept(s, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		if at.cut.Load() {
			return errors.New("no route to storage")
		}
		return run(ctx)
	}))
	at.await("a permit and a first term", func() bool { return n.term.permit.Load() != nil && n.InTerm() })
	return at
}

func TestAWorkerHasAPermitAsSoonAsItHasEnrolled(t *testing.T) {
	t.Parallel()
	c, shared := config("new", t.TempDir()), memory.New()
	c.Coordinators = []string{"c"}
	n, err := Join(c)
	must(t, err)
	t.Cleanup(func() { n.Close() })
	s := &site{t: t, worker: n}
	s.startCoordinator(t.TempDir())
	n.FollowTime()
	s.await("the time", func() bool { return !n.clock.Latest().IsZero() })
	records := open(t, n, storage.Intercept(shared, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		if n.Start() != 0 {
			return errors.New("storage has failed")
		}
		return run(ctx)
	}))
	<-records.Enrolled()
	if held := n.term.permit.Load(); held == nil || held.Start != n.Start() || !s.stands(shared, nil) {
		t.Errorf("it holds %+v", held)
	}
}

func (s *site) startCoordinator(dir string) {
	c := config("c", dir)
	c.Role = Coordinator
	n, err := Join(c)
	must(s.t, err)
	s.t.Cleanup(func() { n.Close() })
	s.coordinator = n
	s.hearOf(n.member())
}

func (s *site) await(what string, done func() bool) {
	s.t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			s.t.Fatal("still waiting for", what)
		}
	}
}

func (s *site) lapsed() bool { return !s.worker.InTerm() }

// serves waits until a term that began before the call can no longer be the reason.
func (s *site) serves() {
	s.t.Helper()
	time.Sleep(testTerm)
	s.await("a term", s.worker.InTerm)
}

// operator returns the records of another worker, which has the site's coordinator.
func (s *site) operator(shared storage.Storage) *Records {
	other := newSite(s.t, "operator", shared, 0)
	other.hearOf(s.coordinator.member())
	must(s.t, other.coordinator.Close())
	other.await("the coordinator", func() bool { return len(other.worker.askNonces(s.t.Context(), false)) == 1 })
	return other.records
}

var wholly = map[string]lease.Number{"old": 0}

func TestATermEndsOnlyWithoutBothStorageAndTheCoordinators(t *testing.T) {
	t.Parallel()
	s := newSite(t, "old", memory.New(), 0)
	s.cut.Store(true)
	s.serves()
	must(t, s.coordinator.Close())
	s.await("the term's end", s.lapsed)
	s.cut.Store(false)
	if s.serves(); s.ended.Load() {
		t.Error("the worker has exited")
	}
}

func TestNoCoordinatorRenewsAWorkerThatWasOusted(t *testing.T) {
	t.Parallel()
	shared := memory.New()
	s := newSite(t, "old", shared, 0)
	operator := s.operator(shared)
	s.cut.Store(true)
	s.serves()
	must(t, operator.Oust(t.Context(), wholly))
	for _, dir := range []string{s.coordinator.config.Dir, t.TempDir(), ""} { // as it is, restarted, and wiped
		s.await("the coordinator", func() bool { return len(s.worker.askNonces(t.Context(), false)) == 1 })
		if s.records.renewByCoordinators(); !s.lapsed() {
			t.Fatal("the worker has a term")
		}
		if must(t, s.coordinator.Close()); dir != "" {
			s.startCoordinator(dir)
		}
	}
	s.cut.Store(false)
	s.await("its exit", s.ended.Load)
}

func TestOustingRefusesUntilThePermitOfAWorkerWithOtherCoordinatorsHasExpired(t *testing.T) {
	t.Parallel()
	shared := memory.New()
	operator, s := newSite(t, "operator", shared, 0).records, newSite(t, "old", shared, 4*testTerm)
	s.cut.Store(true)
	if err := operator.Oust(t.Context(), wholly); err == nil || !strings.Contains(err.Error(), "stops by itself") {
		t.Fatalf("while its own coordinator renews it: %v", err)
	}
	s.await("consent", func() bool { return operator.Oust(t.Context(), wholly) == nil })
	if s.records.renewByCoordinators(); !s.lapsed() {
		t.Error("the worker has a term")
	}
}

func TestAnOustedWorkerThatReachesStorageEndsAndWithdrawsItsPermit(t *testing.T) {
	t.Parallel()
	shared := memory.New()
	s, operator := newSite(t, "old", shared, 0), newSite(t, "operator", shared, 0)
	spared := map[string]lease.Number{"old": 0, "operator": operator.worker.Start()}
	s.await("consent", func() bool { return operator.records.Oust(t.Context(), spared) == nil })
	if operator.serves(); !s.ended.Load() || !s.lapsed() || operator.ended.Load() {
		t.Errorf("the ousted start has ended: %v, and the spared one: %v", s.ended.Load(), operator.ended.Load())
	}
}

func TestAStartThatWasBarredIsNeverSpared(t *testing.T) {
	var e enrolment
	e.bar(5, 0, time.Time{})
	if e.bar(6, 3, time.Time{}); !e.bars(start{3, true}) {
		t.Error("a second bar has lifted the first")
	}
}

func TestPermitsStayFewAndExpire(t *testing.T) {
	var e enrolment
	now := time.Now()
	for i := range lease.Number(100) {
		e.Permits = append(condense(e.Permits), permit{i + 1, []uint64{7}, time.Hour, now.AddDate(100-int(i), 0, 0)})
	}
	if len(e.Permits) != 2 || e.Permits[0].Start != 0 || !e.Permits[0].Expires.Equal(now.AddDate(100, 0, 0)) {
		t.Fatalf("after 100 starts: %+v", e.Permits)
	}
	if e.bar(101, 0, now); len(withdraw(e.Permits, 101, now.Add(2*time.Hour))) != 0 {
		t.Error("a permit that a wrong clock has dated outlasts its bar")
	}
}

func TestCoordinatorsBeginNoNewTermForAWorkerThatHasMissedAChangeOfTheRecord(t *testing.T) {
	t.Parallel()
	s := newSite(t, "old", memory.New(), 0)
	s.cut.Store(true)
	s.coordinator.change(func() { s.coordinator.self.Nonce.Number++ }) // as if it gave no answer
	s.await("the term's end", s.lapsed)
	s.worker.announcedRecord.Store(7)
	s.coordinator.change(func() { s.coordinator.self.Nonce.Number-- })
	if s.records.renewByCoordinators(); !s.lapsed() {
		t.Fatal("the worker has a term, and would take revoked tokens")
	}
	s.records.Learn(&Record{Version: 7})
	s.serves()
}

func TestAWorkerKeepsItsPermitIfStorageFailsAsTheCoordinatorsChange(t *testing.T) {
	t.Parallel()
	for _, takesEffect := range []bool{false, true} {
		var failing atomic.Bool
		shared, failed := memory.New(), make(chan struct{}, 1)
		s := newSiteWith(t, "old", storage.Intercept(shared, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
			if !failing.Load() || call.Kind != "publish" {
				return run(ctx)
			}
			if takesEffect {
				_ = run(ctx)
			}
			parallel.Signal(failed)
			return errors.New("no answer")
		}), 0, "c", "d")
		failing.Store(true)
		s.hearOf(Member{Name: "d", Role: Coordinator, State: Up, Nonce: nonce{7, 7}})
		<-failed
		s.cut.Store(true)
		s.serves()
		if !s.stands(shared, nonces{7: 8}) {
			t.Error("storage lacks the permit that the worker goes by")
		}
	}
}

func TestAPermitThatWasReplacedSoonHoldsUpNothing(t *testing.T) {
	t.Parallel()
	shared := memory.New()
	s := newSiteWith(t, "old", shared, 0, "c", "d")
	s.hearOf(Member{Name: "d", Role: Coordinator, State: Up, Nonce: nonce{7, 7}})
	s.await("the new permit alone", func() bool { w := s.worker.term.permit.Load(); return len(w.Coordinators) == 2 && w.alone })
	if s.stands(shared, nonces{7: 8}) {
		t.Error("c alone could still renew it")
	}
}

func (s *site) hearOf(m Member) { s.worker.change(func() { s.worker.nodeTable.announced(m) }) }

// stands says whether storage has a permit of the worker that would outlast these new nonces.
func (s *site) stands(shared storage.Storage, redrawn nonces) bool {
	state, err := shared.Read(s.t.Context(), enrolmentName(s.worker.config.Name))
	must(s.t, err)
	e, err := readEnrolment(state.Head)
	must(s.t, err)
	return slices.ContainsFunc(e.Permits, func(w permit) bool { return w.stands(func(d uint64) bool { return redrawn[d] == 0 }) })
}

func TestACopyOfACoordinatorDoesNotSpeakForTheOriginal(t *testing.T) {
	t.Parallel()
	shared, copied := memory.New(), t.TempDir()
	s, operator := newSite(t, "old", shared, 0), newSite(t, "operator", shared, 0)
	s.cut.Store(true)
	must(t, os.CopyFS(copied, os.DirFS(s.coordinator.config.Dir)))
	must(t, operator.coordinator.Close())
	operator.startCoordinator(copied)
	operator.await("the copy", func() bool { return len(operator.worker.askNonces(t.Context(), false)) == 1 })
	if err := operator.records.Oust(t.Context(), wholly); err == nil {
		t.Errorf("the loss was accepted, and the old worker has a term: %v", s.worker.InTerm())
	}
}

func TestWithItsOwnEtcdAWorkerServesUntilItsPermitExpiresAndOustingWaitsForThat(t *testing.T) {
	t.Parallel()
	shared := memory.New()
	operator, s := newSiteWith(t, "operator", shared, 0).records, newSiteWith(t, "old", shared, 5*testTerm)
	s.cut.Store(true)
	s.serves()
	if err := operator.Oust(t.Context(), wholly); err == nil || !strings.Contains(err.Error(), "stops by itself") {
		t.Fatalf("while its permit lasts: %v", err)
	}
	s.await("consent", func() bool { return operator.Oust(t.Context(), wholly) == nil })
	if s.records.renewByCoordinators(); !s.lapsed() {
		t.Error("the worker has a term")
	}
}

func TestAReadOfStorageThatHangsHoldsUpNoRenewalByTheCoordinators(t *testing.T) {
	t.Parallel()
	var hangs atomic.Bool
	s := newSite(t, "old", storage.Intercept(memory.New(), func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if hangs.Load() && call.Name == enrolmentName("old") {
			<-t.Context().Done()
		}
		return run(ctx)
	}), 0)
	hangs.Store(true)
	time.Sleep(testTerm)
	s.serves()
}

func TestAPermitRenewsNothingBeforeTheWorkersFirstTerm(t *testing.T) {
	t.Parallel()
	s := newSite(t, "old", memory.New(), 0)
	s.cut.Store(true)
	s.await("the term's end", func() bool {
		s.worker.term.pinned.Store(nil) // each time, since a read may have been under way
		s.records.renewByCoordinators()
		return s.lapsed()
	})
}
