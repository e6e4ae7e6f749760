package cluster

import (
	"net/netip"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"paddock/internal/base/health"
	"paddock/internal/base/peer"
	"paddock/internal/base/pulse"
	"paddock/internal/base/threads"
)

const (
	// A timer's lateness shows every way of losing the CPU: to other processes, to the machine's host, or to a quota.
	sampleEvery = 25 * time.Millisecond
	// fewestPackets is how many a window needs for its losses to mean anything.
	fewestPackets = 200
)

// usage is what the process has used since it started.
type usage struct {
	at        time.Time
	cpu       time.Duration
	diskBytes int64
	machine   procfs.CPUStat
	peer.Traffic
}

func (n *Node) usage() usage {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // fails only for a bad argument
	return usage{time.Now(), time.Duration(r.Utime.Nano() + r.Stime.Nano()), 512 * (r.Inblock + r.Oublock), n.machineCPU(), n.peers.Traffic()}
}

// machineCPU returns how the machine has spent its time, or zeros if that says nothing of the room for
// more tenants: in a cluster on one machine, moving them adds no load to it.
func (n *Node) machineCPU() procfs.CPUStat {
	if addr, err := netip.ParseAddrPort(n.member().Addr); err == nil && addr.Addr().IsLoopback() {
		return procfs.CPUStat{}
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := fs.Stat() // zeros if it is hidden
	return stat.CPUTotal
}

// machineBusy counts time that the machine's host took, but not that of processes which yield to all others.
func (u usage) machineBusy(before usage) float64 {
	used := func(s procfs.CPUStat) float64 { return s.User + s.System + s.IRQ + s.SoftIRQ + s.Steal }
	free := func(s procfs.CPUStat) float64 { return s.Idle + s.Iowait + s.Nice }
	busy, idle := used(u.machine)-used(before.machine), free(u.machine)-free(before.machine)
	if busy <= 0 {
		return 0
	}
	return busy / (busy + max(idle, 0))
}

// stolen returns the share of the machine's time that its host took.
func (u usage) stolen(before usage) float64 {
	all := func(s procfs.CPUStat) float64 {
		return s.User + s.Nice + s.System + s.Idle + s.Iowait + s.IRQ + s.SoftIRQ + s.Steal
	}
	taken := u.machine.Steal - before.machine.Steal
	if taken <= 0 {
		return 0
	}
	return taken / max(all(u.machine)-all(before.machine), taken)
}

func (u usage) since(before usage) health.Vitals {
	seconds := u.at.Sub(before.at).Seconds()
	cores := (u.cpu - before.cpu).Seconds() / seconds
	return health.Vitals{
		Busy:      max(u.machineBusy(before), cores/float64(threads.Cores())),
		Cores:     cores,
		DiskBytes: float64(u.diskBytes-before.diskBytes) / seconds,
		NetBytes:  float64(u.Bytes-before.Bytes) / seconds,
		Loss:      float64(max(u.Lost-before.Lost, 0)) / float64(max(u.Packets-before.Packets, fewestPackets)),
	}
}

// takeVitals tells the health table how long the process waits for a core, and what it uses.
func (n *Node) takeVitals() {
	table, before := n.peers.Health(), n.usage()
	judge, origin := health.Judge{Wary: n.config.Role == Worker}, time.Now().Add(-n.peers.Now())
	samples := threads.Samples(n.ctx)
	if n.config.Role == Worker { // which wakes this often anyway, and is judged even while it is out of service
		samples = pulse.Every(n.ctx, sampleEvery)
	}
	for due := range samples {
		table.Waited(health.CPU, time.Since(due))
		if length := time.Since(before.at); length >= health.Window {
			now := n.usage()
			table.EndWindow(now.since(before), length)
			n.loads.noteStolen(now.stolen(before))
			before = now
			n.judge(&judge)
		}
		n.complain(origin)
	}
}

func (n *Node) domainOf(node string) string {
	m, _ := n.View().Member(node)
	return m.Domain
}

func (n *Node) registerVitals() {
	table := n.peers.Health()
	for _, r := range health.Resources {
		n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "paddock_health_wait_seconds", ConstLabels: prometheus.Labels{"resource": r.String()},
			Help: "How long this node waited, in the last second, for a core, an fsync or a round trip: a root mean square, or 0 if unmeasured.",
		}, func() float64 { return table.Vitals().Wait[r].Seconds() }))
	}
	if n.config.Role == Worker {
		n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "paddock_health_complaints", Help: "How many other workers this one finds slow. A worker goes out of service once several find it so.",
		}, func() float64 { return float64(len(n.member().Complaints)) }))
	}
	n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_health_packet_loss_ratio", Help: "The share of its packets to other nodes that this node lost, in the last second.",
	}, func() float64 { return table.Vitals().Loss }))
	n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_health_busy_ratio", Help: "The share of this node's machine that was in use in the last second.",
	}, func() float64 { return table.Vitals().Busy }))
}
