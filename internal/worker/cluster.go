package worker

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/health"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/placement"
	"paddock/internal/base/room"
	"paddock/internal/cluster"
	"paddock/internal/storage/isolation"
)

// followCluster keeps the worker's parts told of the membership, of removed nodes, and of whether it is isolated.
func (w *worker) followCluster() {
	var mu sync.Mutex // so that the last to tell has read the latest
	tell := func() {
		mu.Lock()
		defer mu.Unlock()
		var homes []placement.Worker
		var slow []string
		view := w.node.View()
		fleet := view.Fleet()
		for i, m := range view.Workers() {
			fleet[i].Isolated = m.Name == w.Node.Name && w.withoutStorage() != nil
			switch {
			case fleet[i].Slow:
				slow = append(slow, m.Name)
			case fleet[i].Up && m.State == cluster.Up:
				homes = append(homes, fleet[i])
			}
		}
		removed := w.records.Current().Removed
		if slices.Contains(removed, w.Node.Name) {
			w.fail(cluster.ErrRemoved)
		}
		w.node.Peers().Health().SetTrouble(health.WrongStorage, w.binding.Wrong() != nil)
		w.replicator.SetFullHeads(w.records.Current().FullHeads)
		w.replicator.SetFleet(fleet, removed)
		w.host.SetFleet(fleet)
		w.router.SetHomes(homes)
		w.locality.homes.Store(&homes)
		w.router.SetSlow(slow)
	}
	w.node.OnView(func(*cluster.View) { tell() })
	w.records.OnChange(func(*cluster.Record) { tell() })
	w.binding.OnChange(tell)
	w.tasks.Go(func() { w.isolation.Run(w.ctx, tell) })
}

// withoutStorage says why this worker should leave its tenants to others, if it should.
func (w *worker) withoutStorage() error {
	if err := w.binding.Wrong(); err != nil {
		return err
	}
	if w.isolation.Isolated() {
		return isolation.ErrIsolated
	}
	return nil
}

// witnesses returns the workers that can say whether storage answers. Those near this worker may share
// its trouble, so they count only if there are no others.
func (w *worker) witnesses() (names []string) {
	others := slices.DeleteFunc(w.node.View().Workers(), func(m cluster.Member) bool { return m.Name == w.Node.Name || !m.Up() })
	for _, m := range placement.Farthest(w.Node.Domain, others, cluster.DomainOf) {
		names = append(names, m.Name)
	}
	return names
}

// elected returns a function that is true on about one worker at a time, for chores that are safe
// but wasteful to do twice.
func (w *worker) elected(chore string) func() bool {
	return func() bool { return w.router.Home(chore) == w.Node.Name }
}

// atWork returns the workers that may be given chores.
func (w *worker) atWork() (names []string) {
	for _, home := range *w.locality.homes.Load() {
		names = append(names, home.Name)
	}
	return names
}

func (w *worker) urlOf(node string) string {
	m, _ := w.node.View().Member(node)
	return m.URL
}

func (w *worker) crawls(url string) bool {
	return slices.ContainsFunc(w.node.View().Members, func(m cluster.Member) bool {
		return m.State == cluster.Slow && m.Crawls && strings.TrimSuffix(m.URL, "/") == url
	})
}

func (w *worker) ready() error {
	select {
	case <-w.node.Ready():
	default:
		return errors.New("this worker hasn't heard from the coordinators yet")
	}
	if err := w.disk.err(); err != nil && (!errors.Is(err, room.ErrFull) || w.disk.leaving.Load()) {
		return err // but if all disks are full, small requests are better served than not
	}
	if self, _ := w.node.View().Member(w.Node.Name); self.State != cluster.Up {
		return fmt.Errorf("this worker is %s", self.State)
	}
	return cmp.Or(w.withoutStorage(), w.node.Lapsed())
}

func (w *worker) watchCertificate(clientTLS *tls.Config) {
	w.Node.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_client_certificate_due",
		Help: "1 if this worker's certificate for clients, or its issuer's, is out of date or soon will be.",
	}, func() float64 {
		if served, now := httpconn.Served(clientTLS), w.clock.Now(); served.OutOfDate(now)+served.Expiring(now) != "" {
			return 1
		}
		return 0
	}))
}

// maxWaitingNamed keeps a load small when every tenant waits.
const maxWaitingNamed = 100

func (w *worker) load(clientTLS *tls.Config) cluster.Load {
	replicas, tenants := w.replicator.Status(), w.host.Load()
	load := cluster.Load{
		OpenTenants: replicas.Writing, StandingBy: replicas.StandingBy, Beside: replicas.Beside, OnTwoDisks: replicas.LongOnTwo,
		Repairing: replicas.Repairing, Unprotected: replicas.Unprotected, Start: replicas.Start, Needs: replicas.Needs, Unheard: replicas.Unheard,
		LogUsed: float64(replicas.LogBytes) / float64(max(replicas.LogLimit, 1)), // a closed log has no limit
		Moving:  tenants.Moving, Unsaved: tenants.FailingCheckpoints, CommitsPerS: tenants.CommitsPerS,
		Contended: tenants.Contended, Isolated: w.withoutStorage() != nil, WrongStorage: w.binding.Reason(),
		Unchecked: !w.binding.Serves(), FailedMigrations: w.host.Failures(),
		Directory: w.node.Directory(), Waiting: replicas.Waiting[:min(len(replicas.Waiting), maxWaitingNamed)],
		Drawn: tenants.Drawn, KeyTroubles: w.ring.Troubles(), Damaged: w.damage.Found(), Loans: w.engine.Loans(),
	}
	served, now := httpconn.Served(clientTLS), w.clock.Now()
	load.Certificate, load.CertificateExpiring = served.OutOfDate(now), served.Expiring(now)
	if err := w.disk.err(); err != nil {
		load.Disk = err.Error()
	}
	if err := w.replicator.Unwitnessed(); err != nil {
		load.Unwitnessed = err.Error()
	}
	load.P50Ms, load.P99Ms = w.server.SQL.Latency()
	for _, hot := range tenants.Hottest {
		load.Hottest = append(load.Hottest, cluster.TenantLoad{Name: hot.Name, CommitsPerS: hot.CommitsPerS})
	}
	return load
}
