package cluster

import (
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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
	peer.Traffic
}

func (n *Node) usage() usage {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // fails only for a bad argument
	return usage{time.Now(), time.Duration(r.Utime.Nano() + r.Stime.Nano()), 512 * (r.Inblock + r.Oublock), n.peers.Traffic()}
}

func (u usage) since(before usage) health.Vitals {
	seconds := u.at.Sub(before.at).Seconds()
	return health.Vitals{
		Cores:     (u.cpu - before.cpu).Seconds() / seconds / float64(threads.Cores()),
		DiskBytes: float64(u.diskBytes-before.diskBytes) / seconds,
		NetBytes:  float64(u.Bytes-before.Bytes) / seconds,
		Loss:      float64(u.Resent-before.Resent) / float64(max(u.Packets-before.Packets, fewestPackets)),
	}
}

// NoteOverload says that the node is asked for more than it can serve. Its waits are then no sign of a slow machine.
func (n *Node) NoteOverload() { n.overloaded.Store(true) }

// takeVitals tells the health table how long the process waits for a core, and what it uses.
func (n *Node) takeVitals() {
	table, before := n.peers.Health(), n.usage()
	judge := health.Judge{Probation: n.config.Role == Worker}
	for due := range pulse.Every(n.ctx, sampleEvery) {
		table.Waited(health.CPU, time.Since(due))
		if length := time.Since(before.at); length >= health.Window {
			now := n.usage()
			vitals := now.since(before)
			if n.overloaded.Swap(false) {
				vitals.Cores = 1 // all that it can get, which on a shared machine may be less than it counts
			}
			table.EndWindow(vitals, length)
			before = now
			n.judgeSelf(&judge)
		}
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
	n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_health_packet_loss_ratio", Help: "The share of its packets to other nodes that this node sent again, in the last second.",
	}, func() float64 { return table.Vitals().Loss }))
}
