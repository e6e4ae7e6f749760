package sim

import (
	"slices"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/worker/replication/protocol"
)

// This file has the workers' judging of each other, and the machines that limp. It leaves out a slow worker's own
// moves and trials, so tenants leave one only by a pull.

// judging is a worker's part in that.
type judging struct {
	complaints []health.Complaint // as the coordinator has them
	syncDelay  time.Duration      // of each fsync
	linkDelay  time.Duration      // of all that it sends and receives
}

// keepVitals stands in for package cluster.
func (k *worker) keepVitals() {
	w := k.world
	if k.complaints = nil; !w.Judged {
		return
	}
	const sampleEvery = 100 * time.Millisecond
	due, windowFrom := k.clock()+sampleEvery, k.clock()
	k.every(sampleEvery, func() {
		now := k.clock()
		k.health.Waited(health.CPU, now-due+w.upTo(w.Jitter))
		if due = now + sampleEvery; now-windowFrom >= health.Window {
			k.health.EndWindow(health.Vitals{Busy: w.Busy, Cores: w.Busy}, now-windowFrom)
			k.health.JudgePartners(k.fleet, now)
			windowFrom = now
		}
		if complaints := k.health.Complaints(k.epoch); !slices.Equal(complaints, k.complaints) {
			w.logf("%s complains of %+v", k.name, complaints)
			k.complaints = complaints
			for _, o := range w.workers {
				o.after(w.upTo(20*time.Millisecond), o.readFleet)
			}
		}
	})
}

// timeRoundTrip stands in for the ping that rides with a heartbeat.
func (k *worker) timeRoundTrip(to string) {
	if k.world.Judged {
		k.ping(to)
	}
}

// verdicts adds up the complaints, as each view does.
func (w *world) verdicts() map[string]health.Verdict {
	var running []health.Announcement
	for _, k := range w.workers {
		if k.up && w.Judged {
			running = append(running, health.Announcement{Name: k.name, Domain: k.domain, AtWork: !k.draining, Complaints: k.complaints})
		}
	}
	return health.Verdicts(running)
}

func (w *world) markSlow(fleet []protocol.Worker) {
	verdicts := w.verdicts()
	for i := range fleet {
		v := verdicts[fleet[i].Name]
		if fleet[i].Slow, fleet[i].Crawls = v.Out, v.Out && v.Crawls; v.Out {
			w.convicted[fleet[i].Name] = true
		}
	}
}

// misjudge has some workers believe, for a while, that others crawl. They needn't agree.
func (w *world) misjudge(d time.Duration) {
	w.logf("FAULT wrong verdicts")
	for _, k := range w.workers {
		k.run(func() {
			for i := range k.fleet {
				k.fleet[i].Slow = w.chance(0.4)
				k.fleet[i].Crawls = k.fleet[i].Slow && w.chance(0.8)
			}
			k.tellFleet()
		})
	}
	w.after(d, w.announceFleet)
}

// stall has a worker run for only a moment after each standstill.
func (w *world) stall(k *worker, standstill, d time.Duration) {
	w.logf("FAULT %s stalls for %v at a time", k.name, standstill)
	w.victims = append(w.victims, k.name)
	const moment = 10 * time.Millisecond
	for at := time.Duration(0); at < d; at += standstill + moment {
		w.after(at, func() {
			if !w.calm {
				k.pause()
				w.after(standstill, k.resume)
			}
		})
	}
}

// delay sets one of a worker's delays for a while.
func (w *world) delay(k *worker, which *time.Duration, by, d time.Duration) {
	w.logf("FAULT the disk or the links of %s take %v", k.name, by)
	w.victims = append(w.victims, k.name)
	*which = by
	w.after(d, func() { *which = 0 })
}

func (w *world) linkDelayOf(name string) time.Duration {
	if name == "" || name[0] != 'w' {
		return 0
	}
	return w.worker(name).linkDelay
}

// limp makes one or two workers sick, in some way.
func (w *world) limp(d time.Duration) {
	for range 1 + w.rand.IntN(2) {
		switch k := oneOf(w.rand, w.workers...); w.rand.IntN(3) {
		case 0:
			w.stall(k, 200*time.Millisecond+w.upTo(3*time.Second), 2*d)
		case 1:
			w.delay(k, &k.syncDelay, w.upTo(time.Second), 2*d)
		default:
			w.delay(k, &k.linkDelay, w.upTo(500*time.Millisecond), 2*d)
		}
	}
}
