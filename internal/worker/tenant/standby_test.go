package tenant

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/standby"
)

func (f *fleet) worker(node string) *worker {
	return f.workers[slices.IndexFunc(f.workers, func(w *worker) bool { return w.cfg.Node == node })]
}

// warm waits until a standby has a copy of the idle tenant "a", which must then have the writer's pages.
func (f *fleet) warm(node string) (hold *standby.Hold) {
	f.Helper()
	copies := f.worker(node).standbys
	f.eventually(node+" has a copy", func() bool {
		t := f.worker(f.head("a").Route().Writer).lookup("a")
		if !copies.Want("a", true) || t == nil {
			return false
		}
		d := must(t.open(f.Context()))
		v := standby.Version{Tenant: t.id}
		v.Pos, _ = t.tenure.End()
		v.Sum, _ = d.db.Version()
		var err error
		if hold, err = copies.Hold(f.Context(), "a", v); err != nil {
			return false
		}
		defer hold.Release()
		if !slices.Equal(must(pagestest.Bytes(f.Context(), hold.Pages)), must(pagestest.Bytes(f.Context(), d.db))) {
			f.Fatalf("%s has other pages than the writer", node)
		}
		return true
	})
	return hold
}

func TestAFailoverAdoptsTheCopyWithAllThatCameAfter(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	must(f.workers[0].lookup("a").saver.checkpoint(f.Context()))
	holds := map[string]*standby.Hold{"w1": f.warm("w1"), "w2": f.warm("w2")}
	insert := keyed(request("a", call.PipelineV2, pipeline("", true, "INSERT INTO t VALUES (1)")), "once")
	must(f.send(insert))
	f.expect("a", "ALTER TABLE t ADD COLUMN m DEFAULT 7", "")
	f.admin("a", call.SetLimits, `{"result_bytes":123456}`)

	f.kill(0)
	must(f.send(insert))
	f.expect("a", "SELECT sum(m) FROM t", "7")
	writer := f.head("a").Route().Writer
	if t := f.worker(writer).lookup("a"); t.data.Load().db != holds[writer].Pages || t.settings.Load().Limits.ResultBytes != 123456 {
		f.Errorf("%s didn't adopt its copy, or has the limits %+v", writer, t.settings.Load().Limits)
	}
}

func TestCopiesFollowRandomHistories(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, dice := newFleet(t, 4, Config{}), rand.New(rand.NewPCG(seed, 0))
			f.create("a")
			rows, killed := 0, false
			type point struct {
				txid uint64
				rows int
			}
			var past []point
			for range 14 {
				for range dice.IntN(4) {
					f.expect("a", fmt.Sprintf("INSERT INTO t VALUES (randomblob(%d))", []int{10, 5000, 5000, 1200000}[dice.IntN(4)]), "")
					rows++
				}
				past = append(past, point{f.admin("a", call.Show, "").TXID, rows})
				route := f.head("a").Route()
				switch dice.IntN(6) {
				case 0:
					must(f.worker(route.Writer).lookup("a").saver.checkpoint(f.Context()))
				case 1:
					back := past[dice.IntN(len(past))]
					f.admin("a", call.Restore, fmt.Sprintf(`{"at_txid":%d}`, back.txid))
					rows = back.rows
				case 2:
					f.admin("a", call.Move, `{"to":"`+route.Standbys[0]+`"}`)
				case 3:
					f.admin("a", call.Sleep, "")
				case 4:
					if i := slices.Index(f.workers, f.worker(route.Writer)); i < 3 && !killed {
						f.kill(i)
						killed = true
					}
				case 5:
					f.worker(route.Standbys[0]).cfg.Pages.Lend(1 << 40)
					f.worker(route.Standbys[0]).cfg.Pages.Lend(0)
				}
				f.expect("a", "SELECT count(*) FROM t", fmt.Sprint(rows))
				f.expect("a", "PRAGMA integrity_check", "ok")
				f.settle("a")
				f.warm(f.head("a").Route().Standbys[0])
			}
		})
	}
}

func TestACopyNoticesARepair(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.createStale("a", staleIndexes)
	f.admin("a", call.Move, `{"to":"w0"}`)
	f.settle("a")
	first := f.head("a").Route().Standbys[0]
	f.warm(first)
	f.expect("a", "SELECT n FROM u WHERE sign(n) = -1", "-6")
	f.expect("a", "INSERT INTO u VALUES (-7)", "")
	f.warm(first)
	repaired := f.admin("a", call.Show, "").TXID
	f.kill(0)
	f.expect("a", "SELECT count(*) FROM u WHERE sign(n) = -1", "2")
	f.expect("a", "PRAGMA integrity_check", "ok")
	if txid := f.admin("a", call.Show, "").TXID; txid != repaired {
		t.Errorf("it was repaired again: txid %d became %d", repaired, txid)
	}
}
