package cluster

import (
	"net/netip"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"paddock/internal/base/health"
	"paddock/internal/base/loop"
	"paddock/internal/base/peer"
	"paddock/internal/base/pulse"
	"paddock/internal/base/threads"
)

const (
	// A timer's lateness shows every way of losing the CPU: to other processes, to the machine's host, or to a quota.
	sampleEvery = 25 * time.Millisecond
	// fewestPackets is how many a window needs for its losses to mean anything.
	fewestPackets = 200
	// Requests wait for the cores, and not for a disk or a link, if those are full, or the loop's work waits so long.
	shortOfCores = 5 * time.Millisecond
)

// usage is what the process has used since it started.
type usage struct {
	at        time.Time
	cpu       time.Duration
	diskBytes int64
	machine   procfs.CPUStat
	loop      loop.Totals
	gateWait  time.Duration
	peer.Traffic
}

func (n *Node) usage() usage {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // fails only for a bad argument
	return usage{time.Now(), time.Duration(r.Utime.Nano() + r.Stime.Nano()), 512 * (r.Inblock + r.Oublock), n.machineCPU(), loop.Measure(), n.peers.Health().GateWait(), n.peers.Traffic()}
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

// machineTime returns the seconds of all cores. Time that the machine's host took is busy, but not that of processes which yield to all others.
func (u usage) machineTime(before usage) (busy, idle float64) {
	used := func(s procfs.CPUStat) float64 { return s.User + s.System + s.IRQ + s.SoftIRQ + s.Steal }
	free := func(s procfs.CPUStat) float64 { return s.Idle + s.Iowait + s.Nice }
	return used(u.machine) - used(before.machine), max(free(u.machine)-free(before.machine), 0)
}

func (u usage) machineBusy(before usage) float64 {
	busy, idle := u.machineTime(before)
	if busy <= 0 {
		return 0
	}
	return busy / (busy + idle)
}

// taken returns how many of its cores the process didn't use, and couldn't have: the kernel, other programs or the machine's host had them.
func (u usage) taken(before usage, cores float64) float64 {
	busy, idle := u.machineTime(before)
	if busy <= 0 {
		return 0
	}
	return max(cores-((u.cpu-before.cpu).Seconds()+idle)/u.at.Sub(before.at).Seconds(), 0)
}

// queue returns the mean wait of the loop's work. While the cores are what requests wait for, that includes their wait at the gates.
func (u usage) queue(before usage) time.Duration {
	runs := time.Duration(max(u.loop.Runs-before.loop.Runs, 1))
	queue := (u.loop.Waited - before.loop.Waited) / runs
	if queue >= shortOfCores || u.since(before).Busy >= health.FullCores {
		queue += (u.gateWait - before.gateWait) / runs
	}
	return queue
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
		table.Waited(health.CPU, table.Vitals().CoreWait(time.Since(due), loop.Behind(), threads.Cores()))
		if length := time.Since(before.at); length >= health.Window {
			now := n.usage()
			table.EndWindow(now.since(before), length)
			n.loads.endWindow(now.taken(before, float64(threads.Cores())), now.queue(before))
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
