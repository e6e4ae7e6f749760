package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"paddock/internal/lab/verify/history"
)

const tenant = "acme"

// book returns a sound book with these marks.
func book(marks ...history.Mark) history.Book {
	return history.Book{Tenant: tenant, Marks: marks, Last: sight(marks...), Integrity: "ok"}
}

func sight(marks ...history.Mark) history.Sight {
	s := history.Sight{Owner: tenant, Length: len(marks), Chain: history.FirstChain(tenant)}
	for _, m := range marks {
		s.Chain = history.NextChain(s.Chain, m)
	}
	return s
}

// ok returns a send that succeeded in the given second.
func ok(step history.Step, second int, saw ...history.Sight) history.Send {
	start := time.Duration(second) * time.Second
	return history.Send{Step: step, Worker: "w", Start: start, End: start + time.Second/2, Status: 200, Writer: "w", Lease: 1, TXID: uint64(second), Saw: saw}
}

func refuse(s *history.Send, status int, code string) {
	s.Status, s.Code, s.Saw, s.Writer = status, code, nil, ""
}

// addUnread adds a transaction whose statement gets OUTCOME_UNKNOWN inside a 200.
func addUnread(h *history.History, via string) *history.Op {
	during(h, history.Fault{Victims: []string{"w"}})
	add(h, ok(history.Begin, 40, sight(4, 12, 13, 16)))
	op, stage := &h.Ops[len(h.Ops)-1], ok(history.Stage, 41)
	refuse(&stage, 200, "OUTCOME_UNKNOWN")
	stage.Worker = via
	op.Sends = append(op.Sends, stage)
	return op
}

// The ops of the sound history, by index. Op i has the id i+1.
const (
	keyed = iota
	read
	transaction
	last
)

// sound returns a history that keeps every promise.
func sound() *history.History {
	op := func(id uint64, parts int, sends ...history.Send) history.Op {
		return history.Op{ID: id, Tenant: tenant, Parts: parts, Sends: sends}
	}
	again := ok(history.Write, 2, sight(4))
	again.TXID = 1
	return &history.History{
		Ops: []history.Op{
			op(1, 1, ok(history.Write, 1, sight(4)), again),
			op(2, 0, ok(history.Read, 3, sight(4))),
			op(3, 2, ok(history.Begin, 4, sight(4)), ok(history.Stage, 5, sight(4, 12)), ok(history.Stage, 6, sight(4, 12, 13)), ok(history.Commit, 7)),
			op(4, 1, ok(history.Write, 30, sight(4, 12, 13, 16))),
		},
		Books: []history.Book{book(4, 12, 13, 16)},
	}
}

// add appends an op with one send.
func add(h *history.History, s history.Send) *history.Send {
	h.Ops = append(h.Ops, history.Op{ID: uint64(len(h.Ops) + 1), Tenant: tenant, Parts: 1, Sends: []history.Send{s}})
	return &h.Ops[len(h.Ops)-1].Sends[0]
}

// reread makes the read the start of a transaction, which reads again after another has committed.
func reread(h *history.History, txid uint64) {
	op := &h.Ops[read]
	op.Sends = append(op.Sends, ok(history.Reread, 9, sight(4)))
	op.Sends[0].Step, op.Sends[1].TXID = history.Begin, txid
}

func during(h *history.History, f history.Fault) {
	f.End = time.Minute
	h.Faults = append(h.Faults, f)
}

// migrated adds a request that shows so many migrations in place.
func migrated(h *history.History, step history.Step, second, count int) {
	add(h, ok(step, second)).Migrated = count
	if op := &h.Ops[len(h.Ops)-1]; step == history.Migrate {
		op.Tenant, op.Migration = "", count
	}
}

func listed(h *history.History, names ...string) {
	s := add(h, ok(history.List, 40))
	s.Names, s.Last = names, true
}

func streamed(h *history.History, names ...string) {
	listed(h, names...)
	h.Ops[len(h.Ops)-1].Sends[0].Step = history.Stream
}

func forkedAtThree(h *history.History, content history.Sight) {
	add(h, ok(history.Timed, 40, content))
	h.Ops[len(h.Ops)-1].At = 3 * time.Second
}

// moveFindsNoNode adds a move to a worker that the cluster says it doesn't have.
func moveFindsNoNode(h *history.History, to string) {
	refuse(add(h, ok(history.Admin, 40)), 404, "NODE_NOT_FOUND")
	h.Ops[len(h.Ops)-1].To = to
}

func moveIsRefused(h *history.History, to string, second int) {
	refuse(add(h, ok(history.Admin, second)), 409, "CONFLICT")
	h.Ops[len(h.Ops)-1].To = to
}

func wantBroken(t *testing.T, h *history.History, want ...Promise) {
	t.Helper()
	r := History(h)
	if got := slices.Sorted(maps.Keys(r.Broken)); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("want broken %q, got:\n%s", want, r)
	}
}

func TestEachBrokenPromiseIsNamed(t *testing.T) {
	type H = *history.History
	victim := []string{"w"}
	cases := map[string]struct {
		change func(H)
		want   []Promise
	}{
		"sound":                       {func(H) {}, nil},
		"lost write":                  {func(h H) { h.Books[0] = book(4, 12, 13) }, []Promise{Durable, Stable}},
		"unreadable book":             {func(h H) { h.Books[0].Error = "503" }, []Promise{Durable}},
		"missing book":                {func(h H) { h.Books = nil }, []Promise{Durable}},
		"doubled write":               {func(h H) { h.Books[0] = book(4, 12, 13, 16, 4) }, []Promise{Once}},
		"foreign mark":                {func(h H) { h.Books[0] = book(4, 12, 13, 16, 400) }, []Promise{OwnData}},
		"foreign read":                {func(h H) { h.Ops[read].Sends[0].Saw[0].Owner = "other" }, []Promise{OwnData}},
		"damaged read":                {func(h H) { h.Ops[read].Sends[0].Saw[0].Damaged = true }, []Promise{Whole}},
		"corrupt database":            {func(h H) { h.Books[0].Integrity = "page 3 is never used" }, []Promise{Whole}},
		"query":                       {func(h H) { add(h, ok(history.Queried, 3, sight(4))) }, nil},
		"stale query":                 {func(h H) { add(h, ok(history.Queried, 9, sight(4))) }, []Promise{Linearizable}},
		"query that misses a tenant":  {func(h H) { streamed(h, "other") }, []Promise{Reaches}},
		"query that repeats a tenant": {func(h H) { streamed(h, tenant, tenant) }, []Promise{Reaches}},
		"query that gives up": {func(h H) {
			s := add(h, ok(history.Queried, 9))
			s.Across = true
			refuse(s, 503, "UNAVAILABLE")
		}, []Promise{Served}},
		"lost fix": {func(h H) { add(h, ok(history.Fixed, 40)) }, []Promise{Durable}},
		"doubled fix": {func(h H) {
			add(h, ok(history.Fixed, 40))
			h.Books[0] = book(4, 12, 13, 16, 20, 20)
		}, []Promise{Once}},
		"dry run that applies": {func(h H) {
			add(h, ok(history.Queried, 40))
			h.Books[0] = book(4, 12, 13, 16, 20)
		}, []Promise{NotApplied}},
		"stale read": {func(h H) { h.Ops[read].Sends[0].Saw[0] = sight() }, []Promise{Linearizable}},
		"read of the future": {func(h H) {
			h.Ops[read].Sends[0].Saw[0] = sight(4, 12, 13, 16)
		}, []Promise{Linearizable}},
		"vanished read":                    {func(h H) { h.Ops[read].Sends[0].Saw[0] = sight(4, 99) }, []Promise{Stable}},
		"read of half":                     {func(h H) { add(h, ok(history.Read, 7, sight(4, 12))) }, []Promise{Atomic}},
		"different replay":                 {func(h H) { h.Ops[keyed].Sends[1].Digest++ }, []Promise{SameAnswer}},
		"reused key accepted":              {func(h H) { add(h, ok(history.Reuse, 40)) }, []Promise{SameAnswer}},
		"trespass accepted":                {func(h H) { add(h, ok(history.Trespass, 40)) }, []Promise{OwnData}},
		"deleted tenant read":              {func(h H) { add(h, ok(history.Ghost, 40)) }, []Promise{StaysDeleted}},
		"txid goes down":                   {func(h H) { h.Ops[read].Sends[0].TXID = 0 }, []Promise{TXIDRises}},
		"txid goes down in the write turn": {func(h H) { h.Ops[transaction].Sends[2].TXID = 4 }, []Promise{TXIDRises}},
		"txid goes down in a deferred transaction": {func(h H) {
			h.Ops[transaction].Deferred, h.Ops[transaction].Sends[2].TXID = true, 4
		}, []Promise{TXIDRises}},
		"txid goes down in a concurrent transaction": {func(h H) {
			h.Ops[transaction].Concurrent, h.Ops[transaction].Sends[1].TXID = true, 3
		}, []Promise{TXIDRises}},
		"replay names a later txid": {func(h H) { h.Ops[keyed].Sends[1].TXID = 2 }, []Promise{TXIDExact}},
		"one txid for two states": {func(h H) {
			add(h, ok(history.Read, 7, sight(4, 12, 13))).TXID = 6
			add(h, ok(history.Read, 7, sight(4))).TXID = 6
		}, []Promise{TXIDExact}},
		"snapshot keeps its txid":     {func(h H) { reread(h, 3) }, nil},
		"hot read catches up":         {func(h H) { reread(h, 9); h.Ops[read].BySetting = true }, nil},
		"snapshot names a later txid": {func(h H) { reread(h, 9) }, []Promise{TXIDExact}},
		"two writers":                 {func(h H) { h.Ops[read].Sends[0].Writer = "v" }, []Promise{OneWriter}},
		"old lease answers":           {func(h H) { h.Ops[last].Sends[0].Lease = 2; add(h, ok(history.Read, 40, h.Books[0].Last)) }, []Promise{Fenced}},
		"status 500":                  {func(h H) { refuse(&h.Ops[read].Sends[0], 500, "") }, []Promise{Documented, NoError}},
		"refused write applies": {func(h H) {
			during(h, history.Fault{Compound: true})
			refuse(&h.Ops[last].Sends[0], 503, "UNAVAILABLE")
		}, []Promise{NotApplied}},
		"interrupted write applies, although refused": {func(h H) {
			refuse(&h.Ops[last].Sends[0], 503, "UNAVAILABLE")
			h.Ops[last].Sends[0].Impatient = true
		}, []Promise{NotApplied}},
		"unknown write applies": {func(h H) {
			during(h, history.Fault{Victims: victim})
			refuse(&h.Ops[last].Sends[0], 504, "OUTCOME_UNKNOWN")
		}, nil},
		"unknown write doesn't apply": {func(h H) {
			during(h, history.Fault{Victims: victim})
			refuse(add(h, ok(history.Write, 40)), history.Broken, "")
		}, nil},
		"lost transaction commits": {func(h H) {
			refuse(&h.Ops[transaction].Sends[3], 200, streamExpired)
		}, []Promise{NotApplied}},
		"overtaken transaction writes on": {func(h H) {
			h.Ops[transaction].Deferred = true
			refuse(&h.Ops[transaction].Sends[1], 200, busy)
		}, []Promise{NotApplied, Isolated}},
		"quick transaction is overtaken": {func(h H) {
			op := &h.Ops[transaction]
			op.Deferred, op.Sends[0].Start = true, op.Sends[1].End-time.Millisecond
			refuse(&op.Sends[1], 200, busy)
		}, []Promise{Atomic, Isolated}},
		"immediate transaction is overtaken": {func(h H) {
			refuse(&h.Ops[transaction].Sends[1], 200, busy)
		}, []Promise{Atomic, Isolated}},
		"rollback commits": {func(h H) { h.Ops[transaction].Sends[3].Step = history.Rollback }, []Promise{NotApplied}},
		"half commits":     {func(h H) { h.Ops, h.Books[0] = h.Ops[:last], book(4, 12) }, []Promise{Atomic, Isolated}},
		"goes on after loss": {func(h H) {
			refuse(&h.Ops[transaction].Sends[1], 200, streamExpired)
		}, []Promise{Atomic, Isolated}},
		"keyed statement is refused unread": {func(h H) { addUnread(h, history.Proxy) }, nil},
		"statement with no key is in doubt": {func(h H) { addUnread(h, "w") }, []Promise{Atomic}},
		"goes on after an unread statement": {func(h H) {
			op := addUnread(h, history.Proxy)
			op.Sends = append(op.Sends, ok(history.Commit, 42))
		}, []Promise{Atomic, Durable}},
		"503 in a transaction": {func(h H) { refuse(add(h, ok(history.Stage, 40)), 503, "UNAVAILABLE") }, []Promise{Atomic}},
		"snapshot moves": {func(h H) {
			h.Ops[read].Sends = []history.Send{ok(history.Begin, 3, sight(4)), ok(history.Reread, 8, sight(4, 12, 13))}
		}, []Promise{Isolated, TXIDExact}},
		"wrong fork of the past": {func(h H) {
			h.Ops[read].Sends = append(h.Ops[read].Sends, ok(history.Past, 40, sight()))
		}, []Promise{Stable}},
		"slow answer": {func(h H) {
			during(h, history.Fault{Victims: victim})
			h.Ops[read].Sends[0].End += patience
		}, []Promise{Answers}},
		"slow answer of a paused worker": {func(h H) {
			during(h, history.Fault{Victims: victim, Silences: true})
			h.Ops[read].Sends[0].End += patience
		}, nil},
		"slow sleep in a storm": {func(h H) {
			during(h, history.Fault{Compound: true})
			add(h, ok(history.Admin, 40)).End += patience
		}, []Promise{Answers}},
		"slow move in a storm": {func(h H) {
			during(h, history.Fault{Compound: true})
			move := add(h, ok(history.Admin, 40))
			move.End, move.Lengthy = move.End+patience, true
		}, nil},
		"long outage": {func(h H) {
			during(h, history.Fault{Victims: []string{"v"}})
			refuse(add(h, ok(history.Write, 10)), 503, "UNAVAILABLE")
		}, []Promise{NoError, Served}},
		"migration is taken during its rollout": {func(h H) {
			migrated(h, history.Schema, 40, 2)
			migrated(h, history.Migrate, 41, 2)
			migrated(h, history.Schema, 42, 2)
		}, nil},
		"old schema after a rollout": {func(h H) {
			migrated(h, history.Migrate, 40, 2)
			migrated(h, history.Schema, 41, 1)
		}, []Promise{Migrates}},
		"migration is undone": {func(h H) {
			migrated(h, history.Schema, 40, 2)
			migrated(h, history.Schema, 41, 1)
		}, []Promise{Migrates}},
		"half a migration":       {func(h H) { migrated(h, history.Schema, 40, history.Disordered) }, []Promise{Migrates}},
		"no migration at all":    {func(h H) { refuse(add(h, ok(history.Schema, 40)), 200, noTable) }, []Promise{Migrates}},
		"lasting tenant is gone": {func(h H) { refuse(&h.Ops[read].Sends[0], 404, noTenant) }, []Promise{Documented, NoError}},
		"removed worker is unknown": {func(h H) {
			during(h, history.Fault{Kind: history.Removed, Victims: []string{"v"}})
			moveFindsNoNode(h, "v")
		}, nil},
		"move is refused for no reason": {func(h H) { moveIsRefused(h, "v", 40) }, []Promise{Documented}},
		"move is refused in a fault, and just after its target's": {func(h H) {
			during(h, history.Fault{Victims: []string{"v"}})
			moveIsRefused(h, "u", 40)
			moveIsRefused(h, "v", 70)
		}, nil},
		"move is refused after another's fault": {func(h H) {
			during(h, history.Fault{Victims: []string{"v"}})
			moveIsRefused(h, "u", 70)
		}, []Promise{Documented}},
		"another worker is unknown": {func(h H) {
			during(h, history.Fault{Kind: history.Removed, Victims: []string{"v"}})
			moveFindsNoNode(h, "u")
		}, []Promise{Documented}},
		"sound scan":                        {func(h H) { add(h, ok(history.Scan, 3, sight(4), sight(4))) }, nil},
		"stale scan":                        {func(h H) { add(h, ok(history.Scan, 3, sight(), sight())) }, []Promise{Linearizable}},
		"scan's snapshot moves":             {func(h H) { add(h, ok(history.Scan, 3, sight(4), sight(4, 12, 13))) }, []Promise{Isolated}},
		"scan ends cleanly part-way":        {func(h H) { add(h, ok(history.Scan, 3)).Garbled = true }, []Promise{Documented}},
		"sound listing":                     {func(h H) { listed(h, tenant, "other") }, nil},
		"tenant isn't listed":               {func(h H) { listed(h, "other") }, []Promise{Listed}},
		"tenant is listed twice":            {func(h H) { listed(h, tenant, tenant) }, []Promise{Listed}},
		"listing goes back":                 {func(h H) { listed(h, "other", tenant) }, []Promise{Listed}},
		"fork at a time":                    {func(h H) { forkedAtThree(h, sight(4)) }, nil},
		"fork at a time lacks a commit":     {func(h H) { forkedAtThree(h, sight()) }, []Promise{OnTime}},
		"fork at a time has a later commit": {func(h H) { forkedAtThree(h, sight(4, 12, 13)) }, []Promise{OnTime}},
		"fork at a time, after a clock jump": {func(h H) {
			during(h, history.Fault{Skews: true})
			forkedAtThree(h, sight())
		}, nil},
		"fork at a time never was": {func(h H) {
			during(h, history.Fault{Skews: true})
			forkedAtThree(h, sight(99))
		}, []Promise{Stable}},
		"schema read is refused": {func(h H) { refuse(add(h, ok(history.Schema, 40)), 503, "UNAVAILABLE") }, []Promise{NoError}},
		"panic":                  {func(h H) { h.Logs = []history.Log{{Node: "v"}, {Node: "w", Panics: []string{"line 1: panic: NaN"}}} }, []Promise{NoPanic}},
		"slow repair":            {func(h H) { during(h, history.Fault{Repair: time.Minute}) }, []Promise{Recovered}},
		"node never starts":      {func(h H) { during(h, history.Fault{Error: "exited"}) }, []Promise{Recovered}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			h := sound()
			c.change(h)
			wantBroken(t, h, c.want...)
		})
	}
}

func TestAPromiseThatWasNotTriedIsNotCalledKept(t *testing.T) {
	h := sound()
	if r := History(h); !slices.Contains(r.Unjudged, Listed) || !slices.Contains(r.Unjudged, NoPanic) || slices.Contains(r.Unjudged, Durable) || slices.Contains(r.Unjudged, Served) {
		t.Errorf("with no listing and no logs: %q", r.Unjudged)
	}
	listed(h, tenant)
	h.Logs = []history.Log{{Node: "w"}}
	during(h, history.Fault{Kind: history.External})
	if r := History(h); slices.Contains(r.Unjudged, Listed) || slices.Contains(r.Unjudged, NoPanic) || !slices.Contains(r.Unjudged, Served) {
		t.Errorf("with a listing, logs, and faults that nobody noted: %q", r.Unjudged)
	}
}

// Porcupine searches every order, and so is an independent judge of the shortcut that we take.
func TestAgreesWithPorcupine(t *testing.T) {
	model := porcupine.Model{
		Init: func() any { return sight() },
		Step: func(state, input, output any) (bool, any) {
			s := state.(history.Sight)
			if mark := input.(history.Mark); mark != 0 {
				s.Length, s.Chain = s.Length+1, history.NextChain(s.Chain, mark)
			}
			return output == nil || output == s, s
		},
	}
	rapid.Check(t, func(t *rapid.T) {
		h := &history.History{}
		var marks []history.Mark
		var operations []porcupine.Operation
		for i := range rapid.IntRange(1, 7).Draw(t, "ops") {
			start := max(0, 2*i+rapid.IntRange(-6, 3).Draw(t, "start"))
			s := add(h, history.Send{Step: history.Read, Status: 200, Start: time.Duration(start)})
			s.End = s.Start + time.Duration(rapid.IntRange(0, 6).Draw(t, "took"))
			o := porcupine.Operation{Input: history.Mark(0), Call: int64(s.Start), Return: int64(s.End)}
			if rapid.Bool().Draw(t, "write") {
				s.Step, o.Input = history.Write, h.Ops[i].Mark(0)
				marks = append(marks, h.Ops[i].Mark(0))
			}
			s.Saw, s.TXID, o.Output = []history.Sight{sight(marks...)}, uint64(len(marks)), sight(marks...)
			if s.Step == history.Write && rapid.Bool().Draw(t, "unknown") {
				refuse(s, history.Broken, "")
				o.Output, o.Return = nil, 1000
			}
			operations = append(operations, o)
		}
		h.Books = []history.Book{book(marks...)}
		operations = append(operations, porcupine.Operation{Input: history.Mark(0), Output: sight(marks...), Call: 2000, Return: 2001})
		if r, want := History(h), porcupine.CheckOperations(model, operations); r.Safe() != want {
			t.Fatalf("Porcupine says %v, and we say:\n%s", want, r)
		}
	})
}

func BenchmarkMillionOps(b *testing.B) {
	h := &history.History{Books: []history.Book{book()}}
	final := &h.Books[0]
	for i := range 1_000_000 {
		mark := history.Op{ID: uint64(i + 1)}.Mark(0)
		final.Marks = append(final.Marks, mark)
		final.Last.Length, final.Last.Chain = i+1, history.NextChain(final.Last.Chain, mark)
		add(h, ok(history.Write, i, final.Last))
	}
	for b.Loop() {
		if r := History(h); !r.OK() {
			b.Fatal(r)
		}
	}
}
