package sqlite

import (
	"bytes"
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine/sqlite/core"
)

// A shared statement is first prepared with no statistics and no arguments. Where those could change its plan, a tenant
// has it planned once for each class of arguments, and remembers only a hash of the result. Connections keep the
// programs, of which tenants have few between them. A wrong class or hash costs time, but never a right answer:
// a program that is right only for some arguments has guards.
//
// Classes only approximate the planner's estimates. So once a run has been long, the statement is planned anew
// for all arguments of its class. That costs little beside such a run, and a search for a few rows never inherits a scan.

const (
	maxPlans         = 8   // of one statement, on a connection
	maxClasses       = 48  // of one statement, for a tenant
	maxPlannedByEach = 512 // statements, for a tenant
	longRun          = 16  // thousands of steps, which take about half a millisecond
)

// choices are the plans that one database's statements have got.
type choices struct {
	mu     sync.Mutex
	byText map[uint64]*choice
}

type choice struct {
	hints  []core.Hint
	gauges []gauge
	plans  []chosen
}

type chosen struct {
	class, plan uint64
	long        bool // a run with arguments of this class was
}

// planned returns s or another plan of it, as suits the database and the arguments, and makes that the running statement.
func (c *Conn) planned(s *stmt, args []sqlcall.Arg) (*stmt, error) {
	if !s.Planned || !c.schema.catalog.Analyzed && classOf(s.Hints, args) == 0 {
		return s, nil
	}
	var best *stmt
	if plan, known := c.knownPlan(s, args); known {
		best = c.withPlan(s, plan, args)
	}
	if best == nil {
		var err error
		if best, err = c.replan(s, args); err != nil {
			return nil, err
		}
	}
	c.on.Plans.note(best.Plan)
	c.stmts.touch(best)
	c.guard.running = best
	return best, nil
}

// Plans make two runs of the same statements on the same pages give their rows in one order. What a tenant remembers of a
// class depends on which arguments came first. So the first run has each statement planned for its very arguments, and lists
// the results. The second finds those programs, or else gets them by planning likewise.
type Plans struct {
	List []uint64
	used int
}

func (c *Conn) knownPlan(s *stmt, args []sqlcall.Arg) (plan uint64, known bool) {
	switch p := c.on.Plans; {
	case p == nil:
		return c.schema.choices.recall(s.text.sum, args)
	case p.used < len(p.List):
		return p.List[p.used], true
	}
	return 0, false
}

func (p *Plans) note(plan uint64) {
	if p == nil {
		return
	}
	if p.used == len(p.List) {
		p.List = append(p.List, plan)
	}
	p.used++
}

// withPlan returns the program of s that has a plan and is right for the arguments, or nil.
func (c *Conn) withPlan(s *stmt, plan uint64, args []sqlcall.Arg) *stmt {
	if s.Plan == plan {
		return s
	}
	for _, other := range s.others {
		if other.Plan == plan && (other.owner == 0 || other.owner == c.on.Owner) && other.Admits(args) && !other.Stale() {
			return other
		}
	}
	return nil
}

func (c *Conn) replan(s *stmt, args []sqlcall.Arg) (*stmt, error) {
	made, heap := &stmt{facts: s.facts}, c.db.HeapUsed()
	c.guard.running = made
	c.pool.prepares.Add(1)
	err := c.killable(func() (err error) {
		made.Stmt, err = s.Replan(args)
		return err
	})
	if err != nil || c.broken {
		return nil, cmp.Or(err, c.cause, error(errBug))
	}
	c.schema.choices.note(s.text.sum, args, &made.Compiled)
	if same := c.withPlan(s, made.Plan, args); same != nil {
		c.finish()
		return same, nil
	}
	// One that has an argument built in serves only its tenant, and takes the place of the last such.
	if slices.ContainsFunc(made.Guards, func(g core.Guard) bool { return !g.Literal }) {
		made.owner = c.on.Owner
	}
	out := slices.IndexFunc(s.others, func(other *stmt) bool { return other.owner != 0 && made.owner != 0 })
	if out < 0 && len(s.others) >= maxPlans {
		out = slices.Index(s.others, slices.MinFunc(s.others, func(a, b *stmt) int { return cmp.Compare(a.lastUse, b.lastUse) }))
	}
	if made.bytes = max(0, c.db.HeapUsed()-heap); out >= 0 {
		c.stmts.close(s.others[out])
		s.others = slices.Delete(s.others, out, out+1)
	}
	c.stmts.admit(made)
	s.others = append(s.others, made)
	return made, nil
}

// recall returns the plan that a statement got for such arguments.
func (all *choices) recall(text uint64, args []sqlcall.Arg) (plan uint64, known bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.byText[text].find(args); p != nil {
		return p.plan, !p.long
	}
	return 0, false
}

// noteLong follows a long run.
func (all *choices) noteLong(text uint64, args []sqlcall.Arg) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.byText[text].find(args); p != nil {
		p.long = true
	}
}

// find returns what was chosen for such arguments, or nil. c may be nil too.
func (c *choice) find(args []sqlcall.Arg) *chosen {
	if c == nil {
		return nil
	}
	class := c.classOf(args)
	for i := range c.plans {
		if c.plans[i].class == class {
			return &c.plans[i]
		}
	}
	return nil
}

func (all *choices) note(text uint64, args []sqlcall.Arg, compiled *core.Compiled) {
	all.mu.Lock()
	defer all.mu.Unlock()
	c := all.byText[text]
	if c == nil {
		if all.byText == nil || len(all.byText) >= maxPlannedByEach {
			all.byText = map[uint64]*choice{}
		}
		c = new(choice)
		all.byText[text] = c
	}
	c.learn(&compiled.Weighed)
	made := chosen{class: c.classOf(args), plan: compiled.Plan}
	switch known := c.find(args); {
	case known != nil:
		known.plan = made.plan
	case len(c.plans) < maxClasses:
		c.plans = append(c.plans, made)
	default:
		c.plans[rand.IntN(maxClasses)] = made
	}
}

// learn adds what the planner has looked at this time. If any of that is new, the classes are others than before.
func (c *choice) learn(w *core.Weighed) {
	for _, h := range w.Hints {
		if !slices.ContainsFunc(c.hints, h.Same) {
			c.hints, c.plans = append(c.hints, h), c.plans[:0]
		}
	}
	for _, p := range w.Probes {
		if g := newGauge(&p); !slices.ContainsFunc(c.gauges, g.same) {
			c.gauges, c.plans = append(c.gauges, g), c.plans[:0]
		}
	}
}

func (c *choice) classOf(args []sqlcall.Arg) uint64 {
	class := classOf(c.hints, args)
	for i := range c.gauges {
		class = mix(class, c.gauges[i].read(args))
	}
	return class
}

// classOf is 0 if the planner would make nothing of the arguments.
func classOf(hints []core.Hint, args []sqlcall.Arg) (class uint64) {
	for i := range hints {
		h, kind := &hints[i], 0
		switch v := &args[h.Param].Value; {
		case h.Kind == core.Limit:
			kind = bits.Len64(uint64(max(v.Int, 0)))
		case h.Kind == core.Pattern && v.Type == sqlcall.Text && len(v.Bytes) > 0:
			kind = prefixClass(v.Bytes)
		case h.Kind == core.Flag && v.Type == sqlcall.Integer && uint64(v.Int) <= 1,
			h.Kind == core.Compared && core.Equal(v, &h.Literal):
			kind = 1
		}
		class = mix(class, uint64(kind))
	}
	return class
}

// prefixClass keeps the patterns for which SQLite may refuse an index apart from the plain ones, whose plan those would spoil.
func prefixClass(pattern []byte) int {
	const wildcards = "%*_?["
	end := bytes.IndexAny(pattern, wildcards)
	if end == 0 {
		return max(0, strings.IndexByte(wildcards, pattern[0])-1)
	}
	if end > 0 {
		pattern = pattern[:end]
	}
	class := len(wildcards)
	if len(bytes.Trim(pattern, "0123456789+-./dDeE ")) == 0 { // it or its successor may pass for a number
		class++
	}
	if pattern[len(pattern)-1]-' ' >= 0x7f-' ' || pattern[0] < ' ' || pattern[0] == '\\' {
		class += 2
	}
	return class
}

func mix(class, more uint64) uint64 { return bits.RotateLeft64((class+more)*0x9e3779b97f4a7c15, 29) }
