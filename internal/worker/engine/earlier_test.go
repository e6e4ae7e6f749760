package engine_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"paddock/internal/base/lease"
)

// A horizon is a txid that the test moves.
type horizon lease.TXID

func (h *horizon) Earliest() lease.TXID { return lease.TXID(*h) }

func TestAReadSeesExactlyTheEarliestVersionThatWillDo(t *testing.T) {
	t.Parallel()
	const all = "SELECT * FROM (SELECT count(*), total(length(b)), total(n) FROM t), (SELECT * FROM wide)"
	tn, random := newTenant(t, newEngine(t), "CREATE TABLE t (n, b); CREATE TABLE wide AS SELECT 0 AS c"), rand.New(rand.NewPCG(1, 2))
	committed := horizon(tn.pages.TXID())
	contents := map[horizon]string{committed: tn.stream().run(all).String()}
	tn.WantEarlier()
	for i := range 400 {
		tn.stream().script([]string{
			"INSERT INTO t VALUES (1, randomblob(9000))", "INSERT INTO t VALUES (2, 'b')", "UPDATE t SET n = n + 1", "DELETE FROM t WHERE n % 3 = 0",
			"UPDATE t SET n = 0 WHERE 0", fmt.Sprintf("ALTER TABLE wide ADD c%d DEFAULT %[1]d", i),
		}[random.IntN(6)])
		latest := horizon(tn.pages.TXID())
		contents[latest] = tn.stream().run(all).String()
		if random.IntN(3) == 0 {
			committed += horizon(random.IntN(int(latest-committed) + 1))
		}
		reader := &stream{tn: tn, horizon: &committed}
		reader.want(all, contents[committed])
		equal(t, reader.basis.TXID, committed.Earliest())
	}
}

func TestOnlyPlainReadsLookBehindOnlyPlainCommits(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for name, test := range map[string]struct {
		before func(*tenant, *stream)
		want   string
	}{
		"a plain read":   {func(*tenant, *stream) {}, "0"},
		"a transaction":  {func(_ *tenant, s *stream) { s.script("BEGIN") }, "1"},
		"another record": {func(tn *tenant, _ *stream) { tn.pages.Advance(tn.pages.TXID() + 1) }, "1"},
		"a drop":         {func(tn *tenant, _ *stream) { tn.DropEarlier() }, "1"},
		"a record in the place of a failed commit": {func(tn *tenant, _ *stream) {
			tn.commitErr = errors.New("no room")
			_, _ = tn.stream().try(execute("UPDATE t SET n = 2"))
			tn.pages.Advance(tn.pages.TXID() + 1)
		}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			tn := newTenant(t, e, "CREATE TABLE t AS SELECT 0 AS n")
			reader := &stream{tn: tn, horizon: new(horizon(tn.pages.TXID()))}
			tn.WantEarlier()
			reader.want("UPDATE t SET n = n + 1 RETURNING n", "1")
			test.before(tn, reader)
			reader.want("SELECT n FROM t", test.want)
			tn.commitErr = nil
			equal(t, reader.send(execute("SELECT n FROM t"), execute("UPDATE t SET n = 5"))[0].String(), "1")
		})
	}
}

// A pipeline takes a new snapshot after a concurrent transaction.
func TestAPipelineNeverGoesBackInTime(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), "CREATE TABLE t AS SELECT 1000000 AS n")
	var clients sync.WaitGroup
	var over atomic.Bool
	for range 8 {
		clients.Go(func() {
			for !over.Load() {
				reader := &stream{tn: tn, horizon: new(horizon), concurrent: true}
				got, err := reader.try(execute("BEGIN"), execute("SELECT n FROM t"), execute("COMMIT"), execute("SELECT n FROM t"))
				if err != nil || got[3].String() < got[1].String() {
					t.Errorf("one pipeline read %v (%v)", got, err)
					over.Store(true)
				}
			}
		})
	}
	for i := 0; i < 6000 && !over.Load(); i++ {
		tn.DropEarlier()
		tn.WantEarlier()
		tn.stream().run("UPDATE t SET n = n + 1")
	}
	over.Store(true)
	clients.Wait()
}
