package health

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

var well = Vitals{Wait: [resources]time.Duration{ms / 2, ms / 2, 2 * ms}, Cores: 0.25, Syncs: 300, DiskBytes: 2e6, NetBytes: 1e6}

func (v Vitals) with(change func(*Vitals)) Vitals {
	change(&v)
	return v
}

var slowDisk = well.with(func(v *Vitals) { v.Wait[Disk], v.Syncs = 10*ms, 100 })

func TestDiagnosis(t *testing.T) {
	for name, c := range map[string]struct {
		own, typical Vitals
		want         string
	}{
		"well":                          {well, well, ""},
		"a slow disk":                   {slowDisk, well, "its fsyncs take 10ms against its peers' 500µs"},
		"a slow link":                   {well.with(func(v *Vitals) { v.Wait[Links] = 22 * ms }), well, "round trips"},
		"a lossy link":                  {well.with(func(v *Vitals) { v.Loss = 0.03 }), well, "loses 3.0%"},
		"half its CPU":                  {well.with(func(v *Vitals) { v.Wait = [resources]time.Duration{9 * ms, 9 * ms, 9 * ms} }), well, "for a core"},
		"all are slow":                  {slowDisk, slowDisk, ""},
		"all are lossy":                 {well.with(func(v *Vitals) { v.Loss = 0.05 }), well.with(func(v *Vitals) { v.Loss = 0.02 }), ""},
		"nobody to compare with":        {slowDisk.with(func(v *Vitals) { v.Loss = 0.5 }), Typical([]Vitals{well}), ""},
		"the others are busy":           {slowDisk, well.with(func(v *Vitals) { v.Cores = 0.7 }), ""},
		"a tenant takes its CPU":        {slowDisk.with(func(v *Vitals) { v.Cores, v.Wait[CPU] = 0.6, 20*ms }), well, ""},
		"a tenant fills its disk":       {slowDisk.with(func(v *Vitals) { v.DiskBytes = 80e6 }), well, ""},
		"a tenant takes all its fsyncs": {slowDisk, well.with(func(v *Vitals) { v.Syncs = 40 }), ""},
		"a tenant fills its link":       {well.with(func(v *Vitals) { v.Wait[Links], v.Loss, v.NetBytes = 50*ms, 0.05, 100e6 }), well, ""},
	} {
		if got := diagnose(c.own, c.typical, selfInflicted(c.own, c.typical)); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// changes returns the seconds at which a worker goes out or comes back.
func changes(seconds int, limps func(second int) bool) (at []int) {
	j, out := Judge{Probation: true}, false
	for second := range seconds {
		own := well
		if limps(second) {
			own = slowDisk
		}
		if slow := j.Observe(own, well, time.Duration(second)*time.Second) != ""; slow != out {
			out, at = slow, append(at, second)
		}
	}
	return at
}

func TestAWorkerGoesOutSoonAndComesBackAfterItsProbation(t *testing.T) {
	at := changes(600, func(s int) bool { return s >= 10 && s < 100 || s >= 300 && s < 310 })
	if len(at) != 4 || at[0] > 10+5 || at[1] < 100+30 || at[1] > 100+50 || at[3]-310 <= at[1]-100 || at[3] > 310+90 {
		t.Errorf("it changed at %v", at)
	}
}

func TestAMachineThatComesAndGoesStaysOut(t *testing.T) {
	for _, period := range []int{10, 20, 40, 70} {
		if at := changes(3600, func(s int) bool { return s%period < 5 }); len(at) > 3 || len(at)%2 == 0 {
			t.Errorf("slow for 5 s in every %d, it changed at %v", period, at)
		}
	}
}

func TestHiccupsEvictNobody(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// One second in a hundred by chance, and three in a row every minute.
	if at := changes(1800, func(s int) bool { return s%60 < 3 || s%60 > 8 && s%60 < 55 && random.IntN(100) == 0 }); len(at) > 0 {
		t.Errorf("it changed at %v", at)
	}
}

func TestAMachineOnTheEdgeStaysOut(t *testing.T) {
	j := Judge{Probation: true}
	for second := range 300 {
		own := well.with(func(v *Vitals) { v.Wait[Disk] += slowExcess * 9 / 10 })
		if second < 5 {
			own = slowDisk
		}
		if j.Observe(own, well, time.Duration(second)*time.Second) == "" && second >= 5 {
			t.Fatalf("it came back after %d s", second)
		}
	}
}

func TestOneSlowPeerIsNotOurSlowLink(t *testing.T) {
	table := New("a", func(node string) string { return node[:1] })
	for _, c := range []struct{ b, c, want time.Duration }{{ms, 30 * ms, ms}, {20 * ms, 30 * ms, 20 * ms}} {
		for range fewestSamples {
			table.Answered("a2", 0, 0) // on the same machine
			table.Answered("b", c.b, 0)
			table.Answered("c", c.c, 0)
		}
		table.EndWindow(Vitals{}, Window)
		if got := table.Vitals().Wait[Links]; got != c.want {
			t.Errorf("with round trips of %v and %v: %v", c.b, c.c, got)
		}
	}
}

func TestLinksToOverloadedNodesSayNothingOfOurs(t *testing.T) {
	table := New("a", nil)
	for _, node := range []string{"b", "c", "d"} {
		table.Told(node, Vitals{Cores: 1}, 0)
		for range fewestSamples {
			table.Answered(node, 30*ms, 0)
		}
	}
	table.EndWindow(Vitals{}, Window)
	if got := table.Vitals().Wait[Links]; got != 0 {
		t.Error(got)
	}
}

func FuzzVitals(f *testing.F) {
	f.Add(well.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		v, err := ReadVitals(b)
		if err != nil {
			return
		}
		if again, err := ReadVitals(v.Append(nil)); err != nil || again.Wait != v.Wait {
			t.Errorf("%+v came back as %+v, %v", v, again, err)
		}
	})
}
