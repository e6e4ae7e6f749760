package feed_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/feed"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/record"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is one tenant on the real engine and pages, with no replication, and another worker's feeds of it.
type rig struct {
	storage.Storage
	t           testing.TB
	tenant      *pagestest.Tenant
	sql         *engine.Database
	feeds       *feed.Feeds
	resultBytes int64
	era         string
	// unpublished, if set, is the tenant before a checkpoint that readers can't see yet.
	unpublished *lease.Head
}

func newRig(t testing.TB, file []byte) *rig {
	s := memory.New()
	r := &rig{Storage: s, t: t, tenant: pagestest.Open(t, pagestest.NewCache(t, s), s, "acme"), resultBytes: 1 << 40}
	if file != nil {
		must(0, r.tenant.Write(t.Context(), file, 0))
	}
	e := must(engine.New(engine.Config{BatonKey: []byte("k"), TempDir: t.TempDir()}))
	r.sql = e.Open("acme", lease.TenantID{1}, r.tenant.DB, engine.Limits{})
	t.Cleanup(func() { r.sql.Close(); e.Close() })
	era := func(context.Context, string, lease.Head) (string, error) { return r.era, nil }
	r.feeds = feed.New(feed.Config{Engine: e, Era: era, Cores: 2, Memory: admit.NewPool("memory", 1<<30), History: &commits.History{
		Pages: pagestest.NewCache(t, s), Storage: r, Router: r,
		Settled: func(context.Context, string) (lease.Head, error) { return r.head(), nil },
		Due:     func(string, lease.Head) bool { return false },
		Facts:   func(lease.Head) (commits.Facts, error) { return commits.Facts{ResultBytes: r.resultBytes}, nil },
	}})
	return r
}

// loseLog gives the tenant a new writer, which has only its last checkpoint.
func (r *rig) loseLog() {
	r.sql.Close()
	r.tenant.Close()
	r.tenant = pagestest.Open(r.t, pagestest.NewCache(r.t, r.Storage), r.Storage, "acme")
	r.sql = r.feeds.Engine.Open("acme", lease.TenantID{1}, r.tenant.DB, engine.Limits{})
}

// head has a writer while the log goes beyond it.
func (r *rig) head() lease.Head {
	source := r.tenant.Source()
	if r.unpublished != nil {
		source.Head = *r.unpublished
	}
	if source.Last > source.Head.TXID {
		source.Head.Members = []lease.Member{{Node: "writer"}}
		source.Head.Lease++
	}
	return source.Head
}

func (r *rig) Read(context.Context, string, ...storage.ReadOption) (storage.State, error) {
	return storage.State{Head: r.head()}, nil
}

// Serve gives short tails, so that a reader needs many.
func (r *rig) Serve(_ context.Context, req *call.Request) (call.Answer, error) {
	source := r.tenant.Source()
	t := commits.Tail{Name: req.Tenant, Head: r.head(), Last: source.Last, Facts: commits.Facts{ResultBytes: r.resultBytes}}
	if t.After = max(lease.TXID(wire.NewReader(req.Body).Uint()), t.Head.TXID); t.After < t.Last {
		must(0, source.Log(t.After, min(t.After+3, t.Last), func(_ lease.TXID, change []byte) error {
			t.Records = append(t.Records, commits.Record{Bytes: record.Encode(record.Record{Change: change}, nil), Change: change})
			return nil
		}))
	}
	return call.Answer{Body: t.Append(nil)}, nil
}

// try commits what the statements change as one record, and returns the last one's error.
func (r *rig) try(statements ...string) (last error) {
	must(r.sql.Update(r.t.Context(), func(s *engine.Script) error {
		for _, sql := range statements {
			_, last = s.Query(sql)
		}
		return nil
	}, func(*pages.Writer) (lease.TXID, error) {
		_, err := r.tenant.Record(r.t.Context())
		return r.tenant.TXID(), err
	}))
	return last
}

func (r *rig) exec(statements ...string) { must(0, r.try(statements...)) }

func (r *rig) checkpoint(retention time.Duration) {
	must(r.tenant.Save(r.t.Context(), pages.CheckpointOptions{Retention: retention}))
}

func (r *rig) send(after string, to io.Writer) error {
	stream, err := r.feeds.Rows(r.t.Context(), "acme", call.Grant{Admin: true}, after)
	if err != nil {
		return err
	}
	return stream.Run(r.t.Context(), to, feed.Terms{InForce: func(context.Context) error { return nil }})
}

// poll returns one answer's events, and the position that ends it.
func (r *rig) poll(after string) (events []api.Change, end api.Change) {
	var answer bytes.Buffer
	must(0, r.send(after, &answer))
	for line := range bytes.Lines(answer.Bytes()) {
		end = api.Change{}
		must(0, json.Unmarshal(line, &end))
		events = append(events, end)
	}
	if end.Type != api.ChangePosition {
		r.t.Fatalf("after %s, the answer ends with %+v", after, end)
	}
	return events[:len(events)-1], end
}
