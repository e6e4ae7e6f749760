package health

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

var well = Vitals{Wait: [resources]time.Duration{ms / 2, ms / 2, 2 * ms}, Busy: 0.3, Cores: 0.4, Syncs: 300, DiskBytes: 2e6, NetBytes: 1e6}

func (v Vitals) with(change func(*Vitals)) Vitals {
	change(&v)
	return v
}

var slowDisk = well.with(func(v *Vitals) { v.Wait[Disk], v.Syncs = 10*ms, 100 })

var crawling = well.with(func(v *Vitals) { v.Wait[Disk], v.Syncs = 100*ms, 2 })

func all(v Vitals) Peers { return Peers{Typical: v, Upper: v} }

func TestDiagnosis(t *testing.T) {
	farAway := well.with(func(v *Vitals) { v.Wait[Links] = 22 * ms })
	hot := func(v *Vitals) { v.Cores, v.Wait[CPU] = 1.2, 3*ms }
	full := well.with(func(v *Vitals) { v.Busy = 0.85 })
	busy := well.with(func(v *Vitals) { v.Busy = 0.7 })
	badLink := well.with(func(v *Vitals) { v.Wait[Links] = 90 * ms })
	overworked := crawling.with(func(v *Vitals) { v.Busy, v.Wait[CPU] = 1, 30*ms })
	halfFull := well.with(func(v *Vitals) { v.Busy = 0.6 })
	for name, c := range map[string]struct {
		own   Vitals
		peers Peers
		want  string
	}{
		"well":                             {well, all(well), ""},
		"a slow disk":                      {slowDisk, all(well), "its fsyncs take 10ms against its peers' 500µs"},
		"a slow link":                      {farAway, all(well), "round trips"},
		"a lossy link":                     {well.with(func(v *Vitals) { v.Loss = 0.03 }), all(well), "loses 3.0%"},
		"half its CPU":                     {well.with(func(v *Vitals) { v.Busy, v.Wait = 0.9, [resources]time.Duration{9 * ms, 9 * ms, 9 * ms} }), all(well), "for a core"},
		"a slow link, and a queue":         {farAway.with(func(v *Vitals) { v.Busy = 1 }), all(well), "round trips"},
		"a slow link, and a hot tenant":    {farAway.with(hot).with(func(v *Vitals) { v.Wait[Links] *= 2 }), all(well), "round trips"},
		"all are slow":                     {slowDisk, all(slowDisk), ""},
		"over a quarter are slow":          {slowDisk, Summarize([]Vitals{well, well, well, well, slowDisk, slowDisk}), ""},
		"a third crawl":                    {crawling, Summarize([]Vitals{well, well, well, well, crawling, crawling}), "fsyncs"},
		"a quarter crawl in a busy fleet":  {crawling, Summarize([]Vitals{busy, busy, busy, crawling}), "fsyncs"},
		"a third share its bad link":       {badLink, Summarize([]Vitals{well, well, badLink}), ""},
		"half crawl":                       {crawling, Summarize([]Vitals{well, well, crawling, crawling}), ""},
		"two thirds would be full":         {slowDisk, Summarize([]Vitals{halfFull, halfFull, crawling}), ""},
		"all are lossy":                    {well.with(func(v *Vitals) { v.Loss = 0.05 }), all(well.with(func(v *Vitals) { v.Loss = 0.02 })), ""},
		"commits wait longer for others":   {slowDisk, all(farAway), ""},
		"nobody to compare with":           {slowDisk.with(func(v *Vitals) { v.Loss = 0.5 }), Summarize([]Vitals{well}), ""},
		"the others are full":              {slowDisk, all(well.with(func(v *Vitals) { v.Busy = 0.85 })), ""},
		"it crawls in a large, full fleet": {crawling, Peers{full, full, 0.012, false}, "fsyncs"},
		"it limps in a large, full fleet":  {slowDisk, Peers{full, full, 0.012, false}, ""},
		"it crawls in a small, full fleet": {crawling, Peers{full, full, 0.11, false}, "fsyncs"},
		"its disk crawls in a full fleet":  {crawling.with(func(v *Vitals) { v.Busy = 0.85 }), Peers{full, full, 0.11, false}, "fsyncs"},
		"it is the fullest of a small one": {overworked, Peers{full, full, 0.11, false}, ""},
		"it is the fullest of a large one": {overworked, Peers{full, full, 0.012, false}, "fsyncs"},
		"two others would be full":         {slowDisk, Peers{halfFull, halfFull, 0.5, false}, ""},
		"nine others wouldn't":             {slowDisk, Peers{halfFull, halfFull, 0.11, false}, "fsyncs"},
		"its load fills its machine":       {slowDisk.with(func(v *Vitals) { v.Busy, v.Cores, v.Wait[CPU] = 0.9, 0.55, 20*ms }), all(well), ""},
		"a tenant takes its threads":       {slowDisk.with(hot).with(func(v *Vitals) { v.Wait[CPU] = 20 * ms }), all(well), ""},
		"a tenant fills its disk":          {slowDisk.with(func(v *Vitals) { v.DiskBytes = 80e6 }), all(well), ""},
		"a tenant takes all its fsyncs":    {slowDisk, all(well.with(func(v *Vitals) { v.Syncs = 40 })), ""},
		"a tenant fills its link":          {well.with(func(v *Vitals) { v.Wait[Links], v.Loss, v.NetBytes = 50*ms, 0.05, 100e6 }), all(well), ""},
	} {
		var j Judge
		got := ""
		for second := 0; second < 60 && got == ""; second++ {
			got = j.Observe(c.own, c.peers, time.Duration(second)*time.Second)
		}
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// follow returns the seconds at which a worker goes out or comes back. A capped disk limps only under load.
func follow(seconds int, capped bool, limps func(second int) bool) (changes []int) {
	j, out := Judge{Wary: true}, false
	for second := range seconds {
		own, loaded := well, true
		if out {
			loaded = time.Duration(second-changes[len(changes)-1])*time.Second%TrialEvery >= TrialEvery-TrialLength+Window // less one that it only partly covers
		}
		if (loaded || !capped) && limps(second) {
			own = slowDisk
		}
		if slow := j.Observe(own, all(well), time.Duration(second)*time.Second) != ""; slow != out {
			out, changes = slow, append(changes, second)
		}
	}
	return changes
}

func TestAWorkerGoesOutSoonAndComesBackAfterItsProbation(t *testing.T) {
	for _, length := range []int{5, 30, 95, 600} {
		at := follow(3000, true, func(s int) bool { return s >= 10 && s%1500 < 10+length && s%1500 >= 10 })
		if len(at) != 4 || at[0] > 10+4 || at[1] < 10+length+25 || at[1] > 10+length+45 || at[3]-at[2] != at[1]-at[0] {
			t.Errorf("slow for %d s, twice, it changed at %v", length, at)
		}
	}
}

func TestTrialsKeepACappedDiskOutAndSpinOnlyIfTheCoresWereSuspect(t *testing.T) {
	if at := follow(1300, true, func(int) bool { return true }); len(at) != 1 {
		t.Errorf("with a capped disk it changed at %v", at)
	}
	starved := well.with(func(v *Vitals) { v.Wait[CPU] = 9 * ms })
	if disk, cores := all(well).Trial(slowDisk), all(well).Trial(starved); disk != (Trial{Syncs: well.Syncs}) || cores != (Trial{well.Syncs, well.Cores}) {
		t.Errorf("a slow disk is given %+v, and a lack of cores %+v", disk, cores)
	}
}

func TestAWorkerThatStallsIsSlowAfterTwoWindowsButNotAfterOnePause(t *testing.T) {
	stalled := well.with(func(v *Vitals) { v.Wait[CPU], v.Wait[Links] = 700*ms, 700*ms })
	toldLate := well.with(func(v *Vitals) { v.Wait[CPU] = 700 * ms })
	for want, windows := range map[bool][]Vitals{true: {stalled, stalled}, false: {stalled, toldLate, slowDisk, well, well, stalled}} {
		var j Judge
		for i, v := range windows {
			j.Observe(v, all(well), time.Duration(i)*Window)
		}
		if j.Crawling() != want || (j.why != "") != want {
			t.Errorf("after %v: %+v", windows, j)
		}
	}
}

func TestAMachineThatComesAndGoesStaysOut(t *testing.T) {
	for _, period := range []int{10, 11, 20, 22, 40, 70, 300} {
		brief := func(s int) bool { return s%period < 5 }
		if at := follow(3600, false, brief); len(at) > 3 || len(at)%2 == 0 {
			t.Errorf("slow for 5 s in every %d, it changed at %v", period, at)
		}
		// Trials can miss such short spells of a cap, so it is the longer probations that end the churn.
		if at := follow(3600, true, brief); len(at) > 9 {
			t.Errorf("capped for 5 s in every %d, it changed at %v", period, at)
		}
	}
	for period := 25; period < 640; period += 17 {
		if at := follow(4*3600, true, func(s int) bool { return s%period < 15 }); len(at) > 3 || len(at)%2 == 0 {
			t.Errorf("slow for 15 s in every %d, it changed at %v", period, at)
		}
	}
}

func TestRandomSpellsCauseLittleChurn(t *testing.T) {
	for seed := range uint64(100) {
		random, until := rand.New(rand.NewPCG(seed, 1)), 0
		gap := 30 + random.IntN(300)
		at := follow(3600, true, func(s int) bool {
			if random.IntN(gap) == 0 {
				until = s + 5 + random.IntN(40)
			}
			return s < until
		})
		if evictions := (len(at) + 1) / 2; evictions > 5 {
			t.Errorf("seed %d: with a spell every %d s or so, it changed at %v", seed, gap, at)
		}
	}
}

func TestOverloadedPeersCutALongProbationShort(t *testing.T) {
	j := Judge{Wary: true, why: "slow", term: time.Hour}
	if j.Observe(well, all(well), time.Minute) == "" || j.Observe(well, all(well.with(func(v *Vitals) { v.Busy = 0.9 })), time.Minute) != "" {
		t.Error("it came back with no need, or not when needed")
	}
}

func TestAQuarterOfFullPeersCallBackOnlyAWorkerThatIsWell(t *testing.T) {
	busy, full := well.with(func(v *Vitals) { v.Busy = 0.74 }), well.with(func(v *Vitals) { v.Busy = 0.89 })
	peers := Summarize([]Vitals{busy, busy, busy, busy, busy, full, full, full})
	for own, stays := range map[Vitals]bool{well: false, slowDisk: true} {
		j := Judge{Wary: true, why: "slow", term: time.Hour}
		for now := Window; now <= firstProbation; now += Window {
			j.Observe(own, peers, now)
		}
		if (j.why != "") != stays {
			t.Errorf("with %+v: %+v", own, j)
		}
	}
}

func TestHiccupsEvictNobody(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// One second in a hundred by chance, and three in a row every minute.
	if at := follow(1800, false, func(s int) bool { return s%60 < 3 || s%60 > 8 && s%60 < 55 && random.IntN(100) == 0 }); len(at) > 0 {
		t.Errorf("it changed at %v", at)
	}
}

func TestAMachineOnTheEdgeStaysOut(t *testing.T) {
	j := Judge{Wary: true}
	for second := range 300 {
		own := well.with(func(v *Vitals) { v.Wait[Disk] += slowExcess * 9 / 10 })
		if second < 5 {
			own = slowDisk
		}
		if j.Observe(own, all(well), time.Duration(second)*time.Second) == "" && second >= 5 {
			t.Fatalf("it came back after %d s", second)
		}
	}
}

func TestASlowNodeThatBeginsToCrawlSaysSoUntilItIsWell(t *testing.T) {
	var (
		j   Judge
		now time.Duration
	)
	for i, spell := range []struct {
		own     Vitals
		seconds int
		want    bool
	}{{slowDisk, 20, false}, {crawling, 1, false}, {slowDisk, 5, false}, {crawling, 5, true}, {slowDisk, 20, true}, {well, 60, false}, {slowDisk, 20, false}} {
		for range spell.seconds {
			now += time.Second
			j.Observe(spell.own, all(well), now)
		}
		if j.Crawling() != spell.want {
			t.Errorf("after spell %d it crawls: %v", i, j.Crawling())
		}
	}
}

func TestFsyncsThatAreFewForBeingSlowAreMeasured(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{50 * ms: 0, 450 * ms: 450 * ms} {
		table := New("a", nil)
		table.Waited(Disk, took)
		table.Waited(Disk, took)
		if table.EndWindow(Vitals{}, Window); table.Vitals().Wait[Disk] != want {
			t.Errorf("two fsyncs of %v give %v, want %v", took, table.Vitals().Wait[Disk], want)
		}
	}
}
