package migrate

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"paddock/api"
)

func TestWhichTenantsAreBehind(t *testing.T) {
	t.Parallel()
	p := newPolled(t)
	p.reports(func() int { return 0 })
	one := Progress{Standing: Standing{Level: 1, digest: digested(planOf("one", "SELECT 1")).digestOf(Standing{Level: 1})}}
	states := []Progress{one, one.Fail(Step{}, "no"), one.held(api.HeldRestore, 2), one.held(api.HeldUnclear, 2), one.held(api.HeldStay, 2), {}}
	expect := func(_ api.Rollout, err error) func(string) {
		return func(want string) {
			t.Helper()
			plan, _ := ReadPlan(p.Records.Current().Migrations)
			got := ""
			for _, at := range states {
				got += map[bool]string{true: "B", false: "-"}[plan.Behind("a", at)]
			}
			if err != nil || got != want {
				t.Errorf("waiting, stuck, restored, unclear, staying and new tenants are %s, want %s (%v)", got, want, err)
			}
		}
	}
	ctx := t.Context()
	if _, err := p.Add(ctx, api.AddMigrations{Migration: api.Migration{Name: "one", SQL: "SELECT 1"}}); err != nil {
		t.Fatal(err)
	}
	expect(p.Add(ctx, api.AddMigrations{Migration: api.Migration{Name: "two", SQL: "SELECT 2", Paused: true}}))("-BB--B")
	p.reports(func() int { return 1 })
	expect(p.Resume(ctx, "two"))("-BBB-B")
	expect(p.Pause(ctx, "two"))("-BB--B") // before its rollout had ended
	p.reports(func() int { return 0 })
	expect(p.Resume(ctx, "two"))("-BBB-B")
	expect(p.Pause(ctx, "two"))("BBBB-B")
	expect(p.Add(ctx, api.AddMigrations{Migration: api.Migration{Name: "three", SQL: "SELECT 3"}}))("BBBB-B")
	expect(p.Stay(ctx, "two"))("-----B")
	expect(p.Retry(ctx, "two"))("-----B")
	expect(p.Resume(ctx, "two"))("-BBBBB") // the third is more than it stays behind
	expect(p.SetAudience(ctx, "two", api.Audience{Tenants: []string{"b"}}))("BBBBBB")
}

func TestAPauseThatOvertakesAPromiseForgetsNothing(t *testing.T) {
	t.Parallel()
	p := newPolled(t)
	p.reports(func() int { return 1 })
	_, err := p.Add(t.Context(), api.AddMigrations{Migration: api.Migration{Name: "one", SQL: "SELECT 1"}})
	told, _ := ReadPlan(p.Records.Current().Migrations)
	if err == nil {
		_, err = p.Pause(t.Context(), "one")
	}
	if err == nil {
		_, _, err = p.promise(t.Context(), told, trial{})
	}
	if now, _ := ReadPlan(p.Records.Current().Migrations); err != nil || !now.Behind("a", Progress{}) || now.Revision != told.Revision+2 {
		t.Errorf("the plan is %+v (%v)", now, err)
	}
}

func TestAStepIsExpectedOfJustThoseThatItEverReached(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		plan, reached := &Plan{Steps: make([]Step, 4)}, map[string]int{}
		for range 12 {
			s := &plan.Steps[random.IntN(len(plan.Steps))]
			if s.Paused, s.Only = random.IntN(4) == 0, nil; random.IntN(4) > 0 {
				s.Only = &api.Audience{Percent: float64(random.IntN(3) * 30), Tenants: []string{strconv.Itoa(random.IntN(8)), strconv.Itoa(random.IntN(8))}}
			}
			plan.expect(plan)
			for n := range 8 {
				tenant := strconv.Itoa(n)
				reached[tenant] = max(reached[tenant], len(plan.For(tenant).Released()))
				for level := range len(plan.Steps) + 1 {
					if plan.Behind(tenant, Progress{Standing: Standing{Level: level}}) != (level < reached[tenant]) {
						t.Fatalf("seed %d: tenant %s was promised %d steps, and is misjudged with %d", seed, tenant, reached[tenant], level)
					}
				}
			}
		}
	}
}

func TestATenantThatAToolHasTakenPastAPausedStepIsBehind(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t(n)")
	db.catchUp(planOf("a", first))
	db.must(db.Exec("CREATE TABLE gorp_migrations(id); INSERT INTO gorp_migrations VALUES ('a.sql'), ('b.sql')"))
	p := planOf("a", first, "b", second)
	p.Steps[1].Paused = true
	if db.catchUp(p); !p.Behind("acme", db.at) {
		t.Errorf("it takes writes, at %+v", db.at)
	}
	if released, err := p.Release(db.at, "b"); err != nil || p.Behind("acme", released) {
		t.Errorf("it refuses writes after its release, at %+v (%v)", released, err)
	}
	if db.must(p.stay("b")); p.Behind("acme", db.at) {
		t.Error("it refuses writes after pause --stay")
	}
}
