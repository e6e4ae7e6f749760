// Package fleet is the load of a large bookkeeping service, made by many machines at once. Each
// shard owns every nth tenant, so it can audit their books alone, and the shards share nothing but
// a start time.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// A Shard is one of the generators.
type Shard struct{ Index, Count int }

// Set lets a Shard be a flag.
func (s *Shard) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &s.Index, &s.Count); err != nil || s.Index < 0 || s.Index >= s.Count {
		return errors.New("write it like 0/8, from 0/8 to 7/8")
	}
	return nil
}

func (s *Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// Type names the flag's value in help.
func (s *Shard) Type() string { return "i/n" }

// share returns how many of the first n tenants are the shard's.
func (s *Shard) share(n int) int { return (n + s.Count - 1 - s.Index) / s.Count }

// number returns the place of the shard's ith tenant among all.
func (s *Shard) number(i int) int { return i*s.Count + s.Index }

func (s *Shard) name(i int) string { return fmt.Sprintf("tally-%d", s.number(i)) }

// A Population is the tenants that exist, over all shards.
type Population struct {
	Tenants     int
	Grown       int // the first so many get data of their own
	MeanEntries int // how much: an entry takes about 180 bytes
	LargestMB   int64
	Layout      ledger.Layout // only the grown have lived through its migrations; the others are pristine
	RandomKeys  int           // one in so many of the grown also gets payments, with each kind of key in turn; 0 for none
}

// Created says what one shard stored.
type Created struct {
	Tenants      int     `json:"tenants"`
	PerSecond    float64 `json:"created_per_s"`
	Grown        int     `json:"grown"`
	GrownEntries int64   `json:"grown_entries"`
}

// Create makes the shard's tenants from the template, gives some of them data of their own, and
// leaves them all cold. If it is run again, it does only what is missing.
func Create(ctx context.Context, site *bench.Site, shard Shard, p Population) (Created, error) {
	if p.Tenants < 1 || p.Grown < 0 || p.RandomKeys < 0 || p.MeanEntries < 2 || p.LargestMB < 1 {
		return Created{}, errors.New("--tenants and --largest-mb must be at least 1, --grown and --random-keys at least 0, and --mean-entries at least 2")
	}
	created := Created{Tenants: shard.share(p.Tenants), Grown: shard.share(min(p.Grown, p.Tenants))}
	idle := p.Layout
	if idle.Migrates() {
		idle = ledger.Pristine
	}
	template, err := site.Template(ctx, bench.SmallLedger, p.Layout.Template())
	if err != nil {
		return created, err
	}
	idleTemplate, err := site.Template(ctx, bench.SmallLedger, idle.Template())
	if err != nil {
		return created, err
	}
	took, err := site.Step(ctx, "creating tenants", created.Tenants, func(ctx context.Context, i int) error {
		if i >= created.Grown {
			return site.Create(ctx, shard.name(i), idleTemplate)
		}
		return site.Create(ctx, shard.name(i), template)
	})
	if err != nil {
		return created, err
	}
	created.PerSecond = float64(created.Tenants) / took.Seconds()
	var entries atomic.Int64
	_, err = site.Step(ctx, "growing tenants", created.Grown, func(ctx context.Context, i int) error {
		if p.Layout.Migrates() {
			if err := site.Live(ctx, shard.name(i), p.Layout, shard.number(i)); err != nil {
				return err
			}
		}
		n := p.entries(shard.number(i))
		entries.Add(n)
		return grow(ctx, site, shard.name(i), template.History+n, p.payments(shard.number(i)))
	})
	created.GrownEntries = entries.Load()
	return created, err
}

// entries returns how many the nth tenant gets of its own. The sizes follow Zipf's law down from the
// largest, so the hot tenants are large too. Below that they are log-normal, and the same each time.
func (p Population) entries(n int) int64 {
	const sigma = 1.5
	usual := float64(p.MeanEntries) * math.Exp(sigma*rand.New(rand.NewPCG(uint64(n), 0)).NormFloat64()-sigma*sigma/2)
	largest := ledger.EntriesIn(p.LargestMB * 1e6)
	return (2 + min(max(int64(usual), largest/int64(n+1)), largest)) &^ 1
}

// payments returns the SQL that gives the nth tenant its payments, if it gets any. Their sizes follow Zipf's law too.
func (p Population) payments(n int) string {
	if p.RandomKeys == 0 || n%p.RandomKeys != 0 {
		return ""
	}
	keys := ledger.KeyKinds[n/p.RandomKeys%len(ledger.KeyKinds)]
	return ledger.Payments{Size: p.LargestMB * 1e6 / int64(n+1), Keys: keys}.SQL("lines")
}

// grow adds past entries to a tenant until it has so many, runs the extra SQL, and puts it to sleep.
func grow(ctx context.Context, site *bench.Site, name string, entries int64, extra string) error {
	const inOneTransaction = 100_000
	db := site.Admin.Tenant(name)
	var has int64
	if err := db.QueryRow(ctx, "SELECT max(id) FROM entries").Scan(&has); err != nil {
		return err
	}
	for missing := (entries - has) &^ 1; missing > 0; missing -= inOneTransaction {
		if err := db.Script(ctx, "BEGIN;"+ledger.History(min(missing, inOneTransaction))+"COMMIT;"); err != nil {
			return err
		}
	}
	for statement := range strings.SplitSeq(extra, ";\n") { // one at a time, since a request's time is limited
		if statement == "" {
			continue
		}
		if err := db.Script(ctx, statement); err != nil {
			return err
		}
	}
	_, err := site.Admin.SleepTenant(ctx, name)
	return err
}
