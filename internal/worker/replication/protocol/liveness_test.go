package protocol

import (
	"fmt"
	"testing"
	"time"
)

type quietNetwork struct{ Network }

func (quietNetwork) Beat(string, Heartbeat) {}

// noticed returns how long it takes to notice that some of 18 peers have fallen silent.
func noticed(silent int, domainOf func(string) string) time.Duration {
	d := detector{network: quietNetwork{}, domainOf: domainOf, byName: map[string]*peer{}}
	for now := time.Duration(0); ; now += TickInterval {
		d.tick(now, true, false)
		for i := range 18 {
			if name := fmt.Sprint(i); d.watch(name).down {
				return now
			} else if i >= silent {
				d.hear(name, &Heartbeat{Able: true})
			}
		}
	}
}

func TestAStandbyWithAFullLogStillReplacesASilentWriter(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	a, b := s.open("a"), s.workers["b"]
	for range 100 {
		a.append("x")
	}
	s.run()
	a.held, b.log.limit = true, 64
	s.tick(int(3 * silence / TickInterval))
	if got := b.counts[Failover] + s.workers["c"].counts[Failover]; got == 0 {
		t.Error("nobody took over, so the log stays full for good")
	}
}

func TestManySilentPeersAreGivenLonger(t *testing.T) {
	for silent, want := range map[int]time.Duration{1: silence, 5: silence, 6: stormSilence, 18: stormSilence} {
		if got := noticed(silent, func(peer string) string { return peer }); got != want+TickInterval {
			t.Errorf("%d silent peers were taken for down after %v, want just over %v", silent, got, want)
		}
	}
	if got := noticed(9, func(string) string { return "one host" }); got != silence+TickInterval {
		t.Errorf("the peers of one silent host were taken for down after %v", got)
	}
}

// beatsTo delivers heartbeats at once, while hears says so.
type beatsTo struct {
	Network
	from  string
	to    *detector
	hears func() bool
	sent  []Heartbeat
}

func (b *beatsTo) Beat(_ string, h Heartbeat) { b.sent = append(b.sent, h) }

func (b *beatsTo) deliver() {
	sent := b.sent
	b.sent = nil
	for _, h := range sent {
		if b.hears() {
			b.to.hear(b.from, &h)
		}
	}
}

func TestADeafPeerIsNoticedAlmostAsSoonAsASilentOne(t *testing.T) {
	const deafFrom = 3 * time.Second
	var now time.Duration
	same := func(peer string) string { return peer }
	a, b := &detector{domainOf: same, byName: map[string]*peer{}}, &detector{domainOf: same, byName: map[string]*peer{}}
	ab := &beatsTo{from: "a", to: b, hears: func() bool { return now < deafFrom }}
	ba := &beatsTo{from: "b", to: a, hears: func() bool { return true }}
	for a.network, b.network = ab, ba; !a.watch("b").down; now += TickInterval {
		b.watch("a")
		a.tick(now, true, false)
		b.tick(now, true, false)
		ab.deliver()
		ba.deliver()
	}
	if took := now - deafFrom; took < silence-heartbeatInterval || took > silence+heartbeatInterval {
		t.Errorf("it was taken for down after %v", took)
	}
}
