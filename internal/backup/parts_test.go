package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/lease"
)

func TestARestartedPartKeepsTheTimeOfItsOwnShare(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.divide(2)
	first, second := c.followers[0], c.followers[1]
	c.followers = []*chaser{second}
	c.catchUp()
	second.kill()
	again := c.follow(second.Share)
	again.listAfter = time.Now().Add(time.Hour) // so it proves nothing by itself
	reported := make(chan api.BackupMark, 1)
	c.rig.follow.Store(func(req *http.Request, path []string) (any, error) {
		if path[0] != "mark" {
			return c.answer(req, path)
		}
		var mark api.BackupMark
		err := json.NewDecoder(req.Body).Decode(&mark)
		reported <- mark
		return mark, err
	})
	c.must(again.step(again.ctx))
	c.rig.follow.Store(c.answer)
	if len(reported) == 0 {
		t.Fatal("it reported nothing")
	}
	c.locked(func() {
		if mark, had := <-reported, c.marks[second.Share]; mark.Part != 2 || mark.Parts != 2 || !mark.Until.Equal(had) {
			t.Errorf("it reported %+v, and had reached %v", mark, had)
		}
	})
	c.followers = []*chaser{first}
	c.catchUp()
	_, err := Load(t.Context(), c.place, "")
	c.must(err)
}

func TestARunOutwaitsPartsThatStoppedOneAfterAnother(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for part, ago := range []time.Duration{2 * stoppedAfter, stoppedAfter - time.Second} {
		stopped := claim{r.now().Add(-ago).UTC().Format(idLayout) + "00000000", Share{Part: part, Parts: 2}}
		r.must(r.place.Put(t.Context(), stopped.key(), nil))
	}
	r.mustRun()
}

func TestTenantsThatKeepFailingHoldUpNoOther(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	for i := range fetchesAtOnce + 8 {
		c.locked(func() { c.create(fmt.Sprint("waits", i), c.worker()) })
	}
	var asked sync.Map
	f := c.followers[0]
	c.rig.follow.Store(func(req *http.Request, path []string) (any, error) {
		if path[0] != "names" || len(path) < 2 || !strings.HasPrefix(path[1], "waits") {
			return c.answer(req, path)
		}
		if _, again := asked.LoadOrStore(path[1], true); again {
			<-req.Context().Done()
		} else {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.needs[path[1]].slow = 4 // so that its next fetch never gives up
		}
		return nil, api.Errorf(api.BadRequest, "it waits")
	})
	c.roundsUntil(func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		needs := slices.Collect(maps.Values(f.needs))
		return f.allListed > 0 && !slices.ContainsFunc(needs, func(n *need) bool { return !n.failed || n.resting })
	})
	c.commits("healthy", 1)
	c.roundsUntil(func() bool {
		found, err := surveyPlace(t.Context(), c.place)
		c.must(err)
		_, err = found.newest.find(t.Context(), c.place, "healthy")
		return err == nil
	})
}

func TestACutThatThePlaceDoesntHoldOutlastsItsTips(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.commits("a", 2)
	c.catchUp()
	c.place.before.Store(new(func(key string) error { return map[bool]error{true: errFull}[strings.HasPrefix(key, restoresFolder)] }))
	cut, _ := Freeze(t.Context(), c.place, "", "drill", false)
	want := maps.Clone(c.tenants)
	for range tipsKept + 1 {
		c.commits("a", 1)
		c.round()
	}
	c.viewHas(cut, want)
}

func TestTenantsThatWaitHoldUpNoOtherInAPass(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const waiting = namesAtOnce + 8
	for i := range waiting {
		r.touch(fmt.Sprint("waits", i))
	}
	var asked, copying, most atomic.Int64
	wait, end := context.WithTimeout(t.Context(), 30*time.Second)
	defer end()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		switch {
		case req.FormValue("of") == "tenants": // all open, and on one page
			list, _ := r.admin.ListStored(req.Context(), false, req.FormValue("after"), 0, false)
			for i, stored := range list.Names {
				e, _ := newEntry(row{Head: stored.Head})
				e.head.Members = []lease.Member{{Node: "w"}}
				list.Names[i].Head = e.head.Append(nil)
			}
			_ = json.NewEncoder(w).Encode(list)
			return
		case strings.HasSuffix(req.URL.Path, "/ready"):
			if asked.Add(1) == waiting {
				end()
			}
			<-wait.Done()
		case strings.Contains(req.URL.Path, "/waits") && !strings.Contains(req.URL.Path, "/files/"): // a slow checkpoint
			if n := copying.Add(1); n > namesAtOnce {
				most.Store(n)
			}
			time.Sleep(1200 * time.Millisecond)
			copying.Add(-1)
		}
		r.ServeHTTP(w, req)
	}))
	defer server.Close()
	r.cluster.Close()
	r.cluster, _ = Connect(client.Config{URLs: []string{server.URL}})
	if r.must(r.holds(r.mustRun().Snapshot, r.tenants)); !errors.Is(wait.Err(), context.Canceled) {
		t.Error("some tenants weren't asked for while others waited")
	}
	if most.Load() > 0 {
		t.Errorf("it asked for %d checkpoints at once", most.Load())
	}
}

func TestASnapshotWaitsForOneMoreTryAtAMissedTenantThatHasChanged(t *testing.T) {
	tr := newTracker()
	tr.want("a", backlog{true, true}, time.Time{})
	for range missedAfter {
		tr.fail("a", true)
	}
	waits := func() bool {
		tr.retryChanged()
		_, r := tr.cut("run")
		return r.unjudged > 0
	}
	if waits() {
		t.Error("it waits, though nothing has changed")
	}
	tr.listed("a", lease.Head{Version: lease.Version{Lease: 2, Seq: 1}, Tenant: lease.NewTenantID(), Born: 2}, 1)
	if !waits() || tr.begin(&tr.failed, "run") != "a" {
		t.Error("it doesn't wait for a try")
	}
	if tr.fail("a", true); waits() {
		t.Error("it waits for a second try")
	}
}
