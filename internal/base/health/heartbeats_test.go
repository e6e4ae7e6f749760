package health

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/timing"
)

const beatTick = 25 * time.Millisecond

// noticed returns how long it takes to notice that some of 18 partners have fallen silent.
func noticed(silent int, domainOf func(string) string) time.Duration {
	table := New("self", domainOf)
	for now := time.Duration(0); ; now += beatTick {
		table.Beats(1, false, now)
		for i := range 18 {
			name := fmt.Sprint(i)
			if table.Watch(name).Down {
				return now
			}
			if i >= silent {
				table.Hear(name, Heartbeat{Able: true})
			}
		}
	}
}

func TestManySilentPartnersAreGivenLonger(t *testing.T) {
	for silent, want := range map[int]time.Duration{1: timing.Silence, 5: timing.Silence, 6: timing.StormSilence, 18: timing.StormSilence} {
		if got := noticed(silent, nil); got != want+beatTick {
			t.Errorf("%d silent partners were taken for down after %v, want just over %v", silent, got, want)
		}
	}
	if got := noticed(9, func(string) string { return "one host" }); got != timing.Silence+beatTick {
		t.Errorf("the partners on one silent host were taken for down after %v", got)
	}
}

func TestADeafPartnerIsNoticedAlmostAsSoonAsASilentOne(t *testing.T) {
	const deafFrom = 3 * time.Second
	a, b := New("a", nil), New("b", nil)
	var now time.Duration
	for ; !a.Watch("b").Down; now += beatTick {
		b.Watch("a")
		fromA, _ := a.Beats(1, false, now)
		fromB, _ := b.Beats(2, false, now)
		if len(fromA) > 0 && now < deafFrom {
			b.Hear("a", fromA[0].Heartbeat)
		}
		if len(fromB) > 0 {
			a.Hear("b", fromB[0].Heartbeat)
		}
	}
	if took := now - deafFrom; took < timing.Silence-timing.Heartbeat || took > timing.Silence+timing.Heartbeat {
		t.Errorf("it was taken for down after %v", took)
	}
}

func FuzzHeartbeat(f *testing.F) {
	f.Add((&Heartbeat{Start: 5, Able: true, Accuses: []string{"w"}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var h, again Heartbeat
		if h.Decode(b) != nil {
			return
		}
		if err := again.Decode(h.Append(nil)); err != nil || !bytes.Equal(again.Append(nil), h.Append(nil)) {
			t.Fatalf("%+v came back as %+v, %v", h, again, err)
		}
	})
}

func TestCommitsThatQueueExcuseASilentPartnerOnlyIfMostOthersAreLateToo(t *testing.T) {
	for silent, down := range map[string]bool{"b/1 c/1": true, "b/1 b/2 c/1 c/2": false} {
		m := newMesh()
		m.run(Window, func(_, _ string) bool { return false })
		m.tables["a/1"].CommitsQueue(time.Second)
		m.run(2*timing.Silence, func(from, _ string) bool { return strings.Contains(silent, from) })
		if got := m.tables["a/1"].Watch("b/1").Down; got != down {
			t.Errorf("with %s silent, b/1 is down: %v", silent, got)
		}
	}
}
