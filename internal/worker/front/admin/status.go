package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/store"
	"paddock/internal/worker/tenant/migrate"
)

const (
	probeWait = 3 * time.Second
	maxNamed  = 5 // nodes or tenants in one problem
	// fullLog is the share of its limit at which a worker's log is worth a warning.
	fullLog = 0.8
)

// A survey is what was found out about the cluster at one moment.
type survey struct {
	self         string
	view         *cluster.View
	loads        map[string]cluster.Load // of the nodes that answered
	stores       []store.NodeStatus
	storage      error
	unlisted     error    // why the stores are unknown
	coordinators []string // that are configured
	drains       []string // the workers that the operator has drained
	unannounced  []string // the workers that only storage knows
	unregistered error    // why those are unknown

	repairs  repairs
	stranded repairs // tenants whose members are all down
	unsure   bool    // the search for those didn't finish
	losses   losses
	damage   damage
	record   cluster.Record
	lag      *api.BackupLag
	now      time.Time
}

// Status says whether any one more node may fail, what is wrong, and what to do about it.
func (f *Fleet) Status(ctx context.Context) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	lag := make(chan *api.BackupLag, 1)
	go func() { lag <- f.lag(ctx) }() // the survey may use up all the time
	s := f.survey(ctx, f.loads)
	s.findRepairs(ctx, f.askAll)
	s.findStranded(ctx, f.Storage)
	s.losses = f.findLosses(ctx, s)
	s.damage = f.findDamage(ctx, s.stores)
	s.lag = <-lag
	status := s.judge()
	status.BackupLag = s.lag
	status.Encryption, status.KeyBackups = encryptionOf(&s.record, s.now), keyBackups(&s.record)
	if s.storage == nil { // or else a key may have gone back under one that this record calls free
		status.EarlierKeys = earlierKeys(&s.record)
	}
	status.LastBackup = s.record.Backup.Time
	return status, nil
}

// survey asks every node, and storage. It looks at no tenant.
func (f *Fleet) survey(ctx context.Context, loads func(context.Context) map[string]cluster.Load) survey {
	s := survey{self: f.Node.Peers().Name(), view: f.Node.View(), coordinators: f.Node.Coordinators()}
	var wg sync.WaitGroup
	wg.Go(func() { s.loads = loads(ctx) })
	wg.Go(func() { _, s.storage = f.Records.Refresh(ctx) })
	wg.Go(func() {
		s.unannounced, s.unregistered = f.register.unannounced(ctx, s.view, f.Records.Current().Removed)
	})
	if f.Stores != nil {
		s.stores, s.unlisted = f.Stores.Status(ctx)
	}
	wg.Wait()
	s.drains = f.Records.Current().Draining
	s.record, s.now = *f.Records.Current(), fault.Now()
	return s
}

// findStranded looks for the tenants that no running worker knows of. That takes a scan of all leases,
// but there can be some only if workers of several failure domains are down. One that is merely late
// with its answer doesn't count, nor does a lease without standbys, whose commits are all in storage.
// Within one of several zones there are none unless its tenants hadn't spread yet, which is worth only a short look.
func (s *survey) findStranded(ctx context.Context, heads storage.Storage) {
	domains, zones, allZones := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, m := range s.view.Workers() {
		if allZones[zoneOf(m)] = true; s.out(m.Name) {
			domains[m.Domain], zones[zoneOf(m)] = true, true
		}
	}
	if len(domains) < 2 {
		return
	}
	unlikely := len(zones) == 1 && len(allZones) > 1
	if unlikely {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, probeWait/6)
		defer cancel()
	}
	s.stranded = repairs{}
	unreadable, err := eachLease(ctx, heads, s.out, func(e storage.Entry) {
		if len(e.Head.Members) > 1 && !slices.ContainsFunc(e.Head.Members, func(m lease.Member) bool { return !s.out(m.Node) }) {
			s.stranded.add(e.Name, nodesOf(e.Head.Members), true)
		}
	})
	s.unsure = (err != nil || len(unreadable) > 0) && !unlikely
}

func (s survey) gone(worker string) bool {
	m, known := s.view.Member(worker)
	return !s.answered(worker) && (!known || !m.Up())
}

// out says whether a worker is gone, or hasn't opened its log yet.
func (s survey) out(worker string) bool { return s.gone(worker) || s.loads[worker].Starting }

func (s survey) serves(worker string) bool { return s.answered(worker) && !s.loads[worker].Starting }

func (s survey) answered(node string) bool {
	_, ok := s.loads[node]
	return ok
}

// findings collects problems. A risk is one that makes the cluster not redundant.
type findings struct{ risks, notes []api.Problem }

func (f *findings) risk(do, format string, args ...any) {
	f.riskFor(nil, do, format, args...)
}

func (f *findings) riskFor(tenants []string, do, format string, args ...any) {
	f.risks = append(f.risks, api.Problem{What: fmt.Sprintf(format, args...), Do: do, Tenants: tenants})
}

func (f *findings) note(do, format string, args ...any) {
	f.notes = append(f.notes, api.Problem{What: fmt.Sprintf(format, args...), Do: do})
}

func (s survey) judge() api.Status {
	var f findings
	s.judgeIdentities(&f)
	s.judgeEditions(&f)
	s.judgeStorage(&f)
	s.losses.judge(&f)
	s.damage.judge(&f)
	s.judgeHeads(&f)
	s.judgeWorkers(&f)
	s.judgeCertificates(&f)
	s.judgePeerCertificates(&f)
	s.judgeWitnesses(&f)
	s.judgeTenants(&f)
	s.judgeLinks(&f)
	s.judgeCoordinators(&f)
	s.judgeDomains(&f)
	s.judgeSpeed(&f)
	s.judgeBackup(&f)
	s.judgeEncryption(&f)
	s.judgeKeys(&f)
	s.judgeKeeping(&f)
	judgeLag(s.lag, &f)
	s.judgeMigrations(&f)
	status := api.Status{Redundant: len(f.risks) == 0, Problems: append(append([]api.Problem{}, f.risks...), f.notes...)}
	status.Hints = append(s.unconfirmed(), s.hints()...)
	status.ZoneRedundant, status.ZoneSummary = s.judgeZones(status.Redundant)
	switch {
	case !status.Redundant:
		status.Summary = "Not redundant: don't stop another node now."
	case len(f.notes) > 0:
		status.Summary = "Redundant: any one more node may fail, but something needs a look."
	default:
		status.Summary = "All is well: any one node may fail."
	}
	return status
}

func (s survey) judgeStorage(f *findings) {
	if s.storage != nil && !errors.Is(s.storage, storage.ErrWrongStorage) {
		f.risk("Bring it back. Open tenants keep committing until their workers' logs fill or --outlast-storage has passed, but cold ones can't open and none can fail over.",
			"Storage doesn't answer (%v).", s.storage)
	}
	if s.unlisted != nil && s.storage == nil {
		f.risk("Try again. If it lasts, check the first group of stores.", "The stores couldn't be checked (%v).", s.unlisted)
	}
	var catchingUp []string
	explained := s.judgeStoresInNeed(f)
	for _, node := range s.stores {
		if node.State != api.NodeDown && behind(node, s.stores, s.view) && !explained[node.Name] {
			catchingUp = append(catchingUp, fmt.Sprintf("%s (%s)", node.Name, node.Detail))
		}
	}
	s.judgeStoresDown(f)
	if len(catchingUp) > 0 {
		f.risk("Wait. A store catches up by itself, once all the others of its group are running.", "Stores that are catching up: %s.", names(catchingUp))
	}
	s.judgeMoves(f)
}

// behind says whether a store is no whole copy of its group's data. A sound one also says so while a peer is down, which doesn't count.
func behind(node store.NodeStatus, all []store.NodeStatus, view *cluster.View) bool {
	m, _ := view.Member(node.Name)
	onlyWaiting := m.State == cluster.Up && node.Remedy == "" && slices.ContainsFunc(all, func(peer store.NodeStatus) bool {
		return peer.Group == node.Group && peer.State == api.NodeDown
	})
	return node.State == api.NodeCatchingUp && !onlyWaiting
}

func (s survey) judgeWorkers(f *findings) {
	var down, silent, starting, stopping, isolated, disks, full []string
	domains := map[string]bool{}
	for _, m := range s.view.Workers() {
		load, answered := s.loads[m.Name]
		switch {
		case load.WrongStorage != "" || m.OtherEdition(): // said already
		case !answered && m.Up():
			silent = append(silent, m.Name)
		case !answered:
			down = append(down, m.Name)
		case load.Starting:
			starting = append(starting, m.Name)
		case load.Isolated:
			isolated = append(isolated, m.Name)
		case load.Unchecked:
			starting = append(starting, m.Name)
		case load.Disk != "":
			disks = append(disks, fmt.Sprintf("%s (%s)", m.Name, load.Disk))
		case !m.Draining():
			domains[m.Domain] = true
		case !slices.Contains(s.drains, m.Name):
			stopping = append(stopping, m.Name)
		}
		if load.LogUsed > fullLog {
			full = append(full, m.Name)
		}
	}
	if len(silent) > 0 {
		f.risk("Standbys take over by themselves. Check the machines and their network.", "Workers that have just stopped answering: %s.", names(silent))
	}
	if len(domains) < 2 {
		f.risk("Start or undrain a worker on another machine. Until then each commit waits for storage.",
			"The workers that take tenants are in %s, so tenants can have no standby.", count(len(domains), "failure domain"))
	}
	if s.unregistered != nil && s.storage == nil {
		f.note("Try again. If it lasts, check storage.", "The workers that have run on this storage couldn't be listed (%v).", s.unregistered)
	}
	if down = append(down, s.unannounced...); len(down) > 0 {
		f.note("Start each again, or `paddock node remove` one that is gone for good.", "Workers that are down: %s.", names(down))
	}
	if len(starting) > 0 {
		f.note("Wait. If it lasts, read their logs, and check that they reach storage.", "Workers that are still starting: %s.", names(starting))
	}
	if len(stopping) > 0 {
		f.note("Wait until they have handed their tenants over, and start them again.", "Workers that are stopping: %s.", names(stopping))
	}
	if len(isolated) > 0 {
		f.note("Check their network, and their keys if storage is S3. Others have their tenants until then.",
			"Workers that can't reach storage, though others can: %s.", names(isolated))
	}
	if len(disks) > 0 {
		f.note("Free some room, or mend the disk. Others take their tenants until then, if they can.", "Workers whose disks are in trouble: %s.", names(disks))
	}
	if len(full) > 0 {
		f.note("Check that storage keeps up. A worker whose log is full refuses writes.", "Workers whose logs are nearly full: %s.", names(full))
	}
}

func (s survey) judgeWitnesses(f *findings) {
	lacking := map[string]string{}
	for name, load := range s.loads {
		lacking[name] = load.Unwitnessed
	}
	for _, node := range s.stores {
		lacking[node.Name] = node.Unwitnessed
	}
	maps.DeleteFunc(lacking, func(_, why string) bool { return why == "" })
	if nodes := slices.Sorted(maps.Keys(lacking)); len(nodes) > 0 {
		f.note("Give each a tmpfs at /dev/shm that outlasts its process, and restart it.",
			"Nodes that couldn't prove their disks after a crash, and would wait for all their peers: %s (%s).", names(nodes), lacking[nodes[0]])
	}
}

func (s survey) judgeTenants(f *findings) {
	var total cluster.Load
	missed := map[string]bool{}
	for _, load := range s.loads {
		for worker, start := range load.Needs {
			if start == 0 || s.loads[worker].Start != start {
				missed[worker] = true
			}
		}
		total.OnTwoDisks += load.OnTwoDisks
		total.Unprotected += load.Unprotected
		total.Unsaved += load.Unsaved
	}
	s.judgeRepairs(f)
	if s.unsure && len(s.stranded) == 0 {
		f.risk("Start them with their disks, or `paddock node remove` those that are gone for good. That says first whether it would lose anything.",
			"Workers of several failure domains are down, and the search for tenants that had only those didn't finish.")
	}
	if len(missed) > 0 && s.leastRepairs() == 0 {
		f.risk("Wait. The other workers notice within seconds, and replace them.",
			"Workers that held tenants when they stopped or restarted: %s.", names(slices.Sorted(maps.Keys(missed))))
	}
	if total.Unprotected > 0 {
		do := "Start a worker in another failure domain."
		if len(s.drains) > 0 { // whose zones still keep standbys out of the writer's own
			do = fmt.Sprintf("Start a worker in another failure domain, or `paddock node undrain` one. Drained workers (%s) still count as zones, "+
				"so `paddock node remove` those that are to go for good.", names(s.drains))
		}
		f.risk(do+" Nothing is lost meanwhile, but each commit waits for storage.",
			"There is no standby for %s.", count(total.Unprotected, "open tenant"))
	}
	if total.OnTwoDisks > 0 {
		f.note("Mend or drain any worker that is slow, and run workers in three failure domains. Until then, those tenants would need all their workers after a power cut.",
			"Commits are set to wait for three disks, but have only two for %s.", count(total.OnTwoDisks, "open tenant"))
	}
	if total.Unsaved > 0 {
		f.note("Check storage, and the workers' logs. The commits are safe on the workers meanwhile.",
			"Checkpoints are failing for %s.", count(total.Unsaved, "tenant"))
	}
}

// judgeLinks goes by those who run. A standby that is down is its writer's to report.
func (s survey) judgeLinks(f *findings) {
	apart := map[string]bool{}
	for worker, load := range s.loads {
		for other := range load.Unheard {
			if s.serves(other) {
				apart[min(worker, other)+" and "+max(worker, other)] = true
			}
		}
	}
	if len(apart) > 0 {
		f.risk("Check the network between them. Until then those tenants can fail over only through a third worker that reaches both.",
			"Workers that stand by for the same tenants, and can't work with each other: %s.", names(slices.Sorted(maps.Keys(apart))))
	}
}

func (s survey) judgeMigrations(f *findings) {
	var unnoted []map[string]uint64
	for _, load := range s.loads {
		unnoted = append(unnoted, load.FailedMigrations)
	}
	plans := migrate.Plans(&s.record)
	if slices.ContainsFunc(plans, func(p *migrate.Plan) bool { return p.Unconfirmed }) {
		f.note("Repeat any amendment, rollback or pause that they lack, in each group, and then run `paddock migrate confirm`.",
			"The migrations may have gone back with storage. No tenant takes one, and those that lack one refuse their applications.")
	}
	if slices.ContainsFunc(plans, func(p *migrate.Plan) bool { return p.Halted }) {
		f.note("Add each group's latest migrations, and then run `paddock migrate confirm`.", "The tenants of groups with migrations refuse their applications' writes.")
	}
	for _, plan := range plans {
		if stuck := plan.Stuck(unnoted...); len(stuck) > 0 {
			f.note("`"+plan.Command()+" status` names the tenants, and says what to do. Once they are mended, `"+plan.Command()+" retry "+stuck[0]+"` clears this.",
				"Migrations that have failed on some tenants, which may refuse writes: %s.", names(stuck))
		}
	}
}

func (s survey) judgeCoordinators(f *findings) {
	if !s.view.Live {
		f.risk("Start a majority of them. Commits, cold opens and failovers go on, but new workers can't join and nothing is rebalanced.",
			"This worker can't reach the coordinators.")
		return
	}
	all := slices.Clone(s.coordinators)
	for _, m := range s.view.WithRole(cluster.Coordinator) {
		all = append(all, m.Name)
	}
	all = slices.Compact(slices.Sorted(slices.Values(all)))
	out := slices.DeleteFunc(slices.Clone(all), func(name string) bool {
		m, _ := s.view.Member(name)
		return s.answered(name) && m.State == cluster.Up
	})
	report := f.note
	if len(all)-len(out)-1 <= len(all)/2 {
		report = f.risk
	}
	if len(out) > 0 {
		report("Start each again, or start a replacement under the same name with an empty directory.",
			"Coordinators that are down or catching up: %s.", names(out))
	}
}

func names(all []string) string {
	if len(all) > maxNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(all[:maxNamed], ", "), len(all)-maxNamed)
	}
	return strings.Join(all, ", ")
}
