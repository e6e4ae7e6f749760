package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/store"
)

func slowAs(state cluster.State) func(*cluster.Member) {
	return func(m *cluster.Member) { m.Slow, m.State = "its disk", state }
}

func (s *survey) backedUp(ago, due time.Duration) {
	s.now = time.Unix(1e9, 0)
	s.record.Backup = cluster.Backup{Time: s.now.Add(-ago), Due: due}
}

func (s *survey) expire(workers ...string) {
	for _, name := range workers {
		s.loads[name] = cluster.Load{Certificate: "it expired"}
	}
}

func TestWhichProblemsPutDataAtRisk(t *testing.T) {
	for _, c := range []struct {
		change    func(*survey)
		redundant bool
		says      string
	}{
		{func(s *survey) { s.loads["w1"] = cluster.Load{WrongStorage: "it is empty"} }, false, "wrong storage: w1 (it is empty)"},
		{func(s *survey) { s.self, s.storage = "w0", storage.ErrWrongStorage }, false, "wrong storage: w0"},
		{func(s *survey) { s.stores[1].State = store.Misplaced }, false, "empty in their whole group: s1"},
		{func(s *survey) { s.losses.waiting = []string{"acme"} }, false, "their heads: acme"},
		{func(s *survey) { s.losses.searching = true }, false, "hasn't finished"},
		{func(s *survey) { s.change("w0", slowAs(cluster.Slow)) }, true, "Workers that are slow: w0 (its disk)"},
		{func(s *survey) { s.change("w0", slowAs(cluster.Up)) }, true, "too few others are at work: w0 (its disk)"},
		{func(s *survey) { s.change("s0", slowAs(cluster.Up)) }, true, "Stores that are slow: s0 (its disk)"},
		{func(s *survey) { s.loads["c1"] = cluster.Load{PeerCertificate: "it expired"} }, false, "no longer good: c1 (it expired)"},
		{func(s *survey) { s.loads["s1"] = cluster.Load{PeerCertificateExpiring: "at noon"} }, true, "other nodes expires soon: s1 (at noon)"},
		{func(s *survey) { s.loads["w1"] = cluster.Load{CertificateExpiring: "at noon"} }, true, "clients expires soon: w1 (at noon)"},
		{func(s *survey) { s.expire("w0", "w1") }, true, "out of date: w0 (it expired), w1 (it expired)"},
		{func(s *survey) { s.expire("w0", "w1"); s.lose("w2") }, false, "out of date: w0"},
		{func(s *survey) { s.expire("w0"); s.change("w1 w2 w3", func(m *cluster.Member) { m.Domain = "one" }) }, false, "out of date: w0"},
		{func(s *survey) { s.unannounced = []string{"w9"} }, true, "Workers that are down: w9"},
		{func(s *survey) { s.unregistered = context.DeadlineExceeded }, true, "couldn't be listed"},
		{func(s *survey) { s.backedUp(time.Hour, 2*time.Hour) }, true, "All is well"},
		{func(s *survey) { s.backedUp(1000*time.Hour, 0) }, true, "All is well"},
		{func(s *survey) { s.backedUp(3*time.Hour, 2*time.Hour) }, true, "3h0m0s old, and overdue"},
		{func(s *survey) { s.record.Restoring = "a snapshot" }, true, "restore from a backup has not finished"},
	} {
		s := healthy()
		c.change(s)
		if got := s.judge(); got.Redundant != c.redundant || !strings.Contains(fmt.Sprint(got), c.says) {
			t.Errorf("got %+v; want redundant = %v, and %q", got, c.redundant, c.says)
		}
	}
}
