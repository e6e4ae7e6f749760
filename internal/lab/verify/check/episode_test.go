package check

import (
	"testing"
	"time"

	"paddock/internal/lab/verify/history"
)

// A story builds an episode in which each op takes the next second, unless it is told otherwise.
type story struct {
	history.History
	theme history.Theme
	now   int
}

// do adds an op that succeeds.
func (s *story) do(step history.Step, saw ...history.Sight) *history.Op {
	s.now++
	s.Ops = append(s.Ops, history.Op{ID: uint64(s.now), Tenant: "episode", Role: history.Role{Theme: s.theme}, Sends: []history.Send{ok(step, s.now, saw...)}})
	return &s.Ops[len(s.Ops)-1]
}

func (s *story) create(id string) *history.Op {
	op := s.do(history.Creation)
	op.Content, op.Sends[0].TenantID = sight(), id
	return op
}

// write appends a mark to a book that has these already.
func (s *story) write(before ...history.Mark) (*history.Op, history.Mark) {
	op := s.do(history.Write)
	op.Parts, op.Sends[0].Saw = 1, []history.Sight{sight(append(before, op.Mark(0))...)}
	return op, op.Mark(0)
}

func (s *story) read(marks ...history.Mark) *history.Op { return s.do(history.Read, sight(marks...)) }

func (s *story) restore(marks ...history.Mark) *history.Op {
	op := s.do(history.Restore)
	op.Content = sight(marks...)
	return op
}

func (s *story) limit(bytes int64) { s.do(history.Limit).Limit = bytes }

func (s *story) show(id string, limit int64) {
	op := s.do(history.Show)
	op.Sends[0].TenantID, op.Sends[0].Limit = id, limit
}

func (s *story) audit(marks ...history.Mark) *history.Op { return s.do(history.Audit, sight(marks...)) }

func gets(op *history.Op, status int, code string) *history.Op {
	refuse(&op.Sends[0], status, code)
	op.Sends[0].TenantID = ""
	return op
}

func unknown(op *history.Op) *history.Op { return gets(op, 504, "OUTCOME_UNKNOWN") }

// lasts keeps the op's request open for some seconds.
func lasts(op *history.Op, seconds int) {
	op.Sends[0].End += time.Duration(seconds) * time.Second
}

// Each story starts with the tenant "first" and its token 1, and is told twice: as a sound cluster
// would answer, and with one wrong answer.
var stories = map[history.Theme]map[string]func(s *story, wrong bool){
	history.Revival: {
		"comes back without its last commit": func(s *story, wrong bool) {
			_, a := s.write()
			_, b := s.write(a)
			s.do(history.Deletion)
			s.create("second").Revives = true
			s.audit(either(wrong, []history.Mark{a}, []history.Mark{a, b})...)
		},
		"comes back as an earlier tenant was": func(s *story, wrong bool) {
			s.do(history.Deletion)
			s.create("second").Revives = true
			_, a := s.write()
			s.do(history.Deletion)
			s.create("third").Revives = true
			s.audit(either(wrong, nil, []history.Mark{a})...)
		},
		"takes an old token": func(s *story, wrong bool) {
			s.do(history.Deletion)
			s.create("second").Revives = true
			s.audit().Token = either(wrong, 1, 0)
		},
	},
	history.Restoring: {
		"restores other content": func(s *story, wrong bool) {
			_, a := s.write()
			_, b := s.write(a)
			s.restore(a)
			s.audit(either(wrong, []history.Mark{a, b}, []history.Mark{a})...)
		},
		"applies again after a later write": func(s *story, wrong bool) {
			lasts(s.restore(), 9)
			s.write()
			s.read()
			_, b := s.write()
			s.audit(either(wrong, nil, []history.Mark{b})...)
		},
		"applies although refused": func(s *story, wrong bool) {
			_, a := s.write()
			gets(s.restore(), either(wrong, 503, 504), either(wrong, "UNAVAILABLE", "OUTCOME_UNKNOWN"))
			s.read(a)
			s.audit()
		},
		"forgets a key": func(s *story, wrong bool) {
			_, a := s.write()
			s.restore()
			s.read()
			s.now++
			keyed := &s.Ops[len(s.Ops)-3]
			keyed.Sends = append(keyed.Sends, ok(history.Write, s.now, sight(a)))
			s.audit(either(wrong, []history.Mark{a}, nil)...)
		},
		"shows a mixture": func(s *story, wrong bool) {
			s.restore()
			s.audit().Sends[0].Saw[0].Damaged = wrong
		},
		"shows through a snapshot": func(s *story, wrong bool) {
			_, a := s.write()
			snapshot := s.do(history.Begin, sight(a))
			snapshot.Sends = append(snapshot.Sends, ok(history.Reread, s.now+2, either(wrong, sight(), sight(a))))
			s.restore()
			s.now++
			s.audit()
		},
		"is undone by a transaction that began before it": func(s *story, wrong bool) {
			_, a := s.write()
			op := s.do(history.Begin, sight(a))
			b := op.Mark(0)
			op.Parts, op.Sends = 1, append(op.Sends, ok(history.Stage, s.now+1, sight(a, b)), ok(history.Commit, s.now+3))
			s.now++
			lasts(s.restore(), either(wrong, 0, 1))
			s.now++
			s.audit(either(wrong, []history.Mark{a, b}, nil)...)
		},
	},
	history.Rebirth: {
		"inherits content": func(s *story, wrong bool) {
			_, a := s.write()
			s.do(history.Deletion)
			s.create("second")
			s.audit(either(wrong, []history.Mark{a}, nil)...)
		},
		"inherits a token": func(s *story, wrong bool) {
			s.do(history.Deletion)
			s.create("second")
			read := s.read()
			read.Token = 1
			if !wrong {
				gets(read, 401, unauthorized)
			}
			s.audit()
		},
		"inherits a limit": func(s *story, wrong bool) {
			s.limit(5)
			s.do(history.Deletion)
			s.create("second")
			s.show("second", either[int64](wrong, 5, 0))
			s.audit()
		},
		"inherits an id": func(s *story, wrong bool) {
			s.do(history.Deletion)
			s.create("second")
			s.show(either(wrong, "first", "second"), 0)
			s.audit()
		},
		"gets a write that was given up before its birth": func(s *story, wrong bool) {
			op, a := s.write()
			lasts(unknown(op), either(wrong, 0, 2))
			s.do(history.Deletion)
			s.create("second")
			s.audit(a)
		},
		"gets a deletion that was given up before its birth": func(s *story, wrong bool) {
			lasts(unknown(s.do(history.Deletion)), either(wrong, 0, 2))
			s.do(history.Deletion)
			s.create("second")
			gets(s.audit(), 404, noTenant)
		},
		"is made twice by one request": func(s *story, wrong bool) {
			s.do(history.Deletion)
			lasts(s.create("second"), 2)
			s.do(history.Deletion)
			s.now++
			if audit := s.audit(); !wrong {
				gets(audit, 404, noTenant)
			}
		},
		"is made beside another": func(s *story, wrong bool) {
			if second := s.create("second"); !wrong {
				gets(second, 409, alreadyExists)
			}
			s.audit()
		},
		"is shown, and then isn't there": func(s *story, wrong bool) {
			s.do(history.Deletion)
			unknown(s.create(""))
			s.show("second", 0)
			if audit := s.audit(); wrong {
				gets(audit, 404, noTenant)
			}
		},
		"is deleted when long gone": func(s *story, wrong bool) {
			lasts(s.do(history.Deletion), either(wrong, 0, 1))
			gets(s.audit(), 404, noTenant)
			s.now--
			s.do(history.Deletion)
		},
		"is deleted when seen to be gone, after a deletion with no answer": func(s *story, wrong bool) {
			unknown(s.do(history.Deletion))
			lasts(gets(s.audit(), 404, noTenant), either(wrong, 0, 1))
			s.do(history.Deletion)
		},
	},
	history.Revoking: {
		"works after its revocation": func(s *story, wrong bool) {
			s.do(history.Revoke)
			read := s.read()
			read.Token = 1
			if !wrong {
				gets(read, 401, unauthorized)
			}
			s.audit()
		},
		"ends by an earlier revocation": func(s *story, wrong bool) {
			lasts(s.do(history.Revoke), either(wrong, 0, 1))
			s.do(history.Mint).Token = 2
			gets(s.read(), 401, unauthorized).Token = 2
			s.audit()
		},
		"writes although refused": func(s *story, wrong bool) {
			s.do(history.Revoke)
			op, a := s.write()
			gets(op, 401, unauthorized).Token = 1
			s.audit(either(wrong, []history.Mark{a}, nil)...)
		},
		"writes although read-only": func(s *story, wrong bool) {
			op, a := s.write()
			op.Token, op.ReadOnly = 1, wrong
			s.audit(a)
		},
	},
	history.Limiting: {
		"is forgotten": func(s *story, wrong bool) {
			s.limit(5)
			op, a := s.write()
			op.Oversized = wrong
			s.audit(a)
		},
		"is shown as it was, after the change was answered": func(s *story, wrong bool) {
			s.limit(5)
			change := s.do(history.Limit)
			change.Limit = 6
			lasts(change, either(wrong, 1, 2))
			s.show("first", 6)
			s.show("first", 5)
			s.audit()
		},
		"is shown as it was, because another change was never answered": func(s *story, wrong bool) {
			s.limit(5)
			unknown(s.do(history.Limit)).Limit = 6
			s.limit(7)
			s.show("first", either[int64](wrong, 5, 7))
			s.audit()
		},
		"goes back": func(s *story, wrong bool) {
			s.limit(5)
			s.limit(6)
			op, _ := s.write()
			op.Oversized, gets(op, 200, tooLarge).Sends[0].Limit = true, either[int64](wrong, 5, 6)
			s.audit()
		},
	},
}

func either[T any](wrong bool, ifWrong, ifRight T) T {
	if wrong {
		return ifWrong
	}
	return ifRight
}

func newStory(theme history.Theme) *story {
	s := &story{theme: theme, History: history.History{Ops: make([]history.Op, 0, 100)}} // ops never move
	during(&s.History, history.Fault{Compound: true, Silences: true, Victims: []string{"w"}})
	s.create("first")
	s.do(history.Mint).Token = 1
	return s
}

func TestEachWrongEpisodeIsNoticed(t *testing.T) {
	for theme, told := range stories {
		for name, tell := range told {
			t.Run(string(theme)+"/"+name, func(t *testing.T) {
				right, wrong := newStory(theme), newStory(theme)
				tell(right, false)
				tell(wrong, true)
				wantBroken(t, &right.History)
				wantBroken(t, &wrong.History, promiseOf[theme])
			})
		}
	}
}

func TestOnlyAnEndedTokenOrTenantExcusesAnUnknownOutcome(t *testing.T) {
	const before, meanwhile, after = -1, 0, 2 // when the end comes, in seconds from the read
	for name, c := range map[string]struct {
		end                  history.Step
		when, token, seconds int
		fault, excused       bool
	}{
		"revoked meanwhile":           {end: history.Revoke, when: meanwhile, token: 1, excused: true},
		"deleted meanwhile":           {end: history.Deletion, when: meanwhile, excused: true},
		"deleted before, in a fault":  {end: history.Deletion, when: before, fault: true, excused: true},
		"revoked before, in a fault":  {end: history.Revoke, when: before, token: 1, fault: true, excused: true},
		"a later token, in a fault":   {end: history.Revoke, when: before - 1, token: 2, fault: true},
		"deleted before":              {end: history.Deletion, when: before},
		"deleted before, and slow":    {end: history.Deletion, when: before, seconds: 1, excused: true},
		"deleted after":               {end: history.Deletion, when: after, fault: true},
		"others' tokens were revoked": {end: history.Revoke, when: meanwhile},
		"its worker gave up":          {end: history.Revoke, when: meanwhile, token: 1, seconds: 9},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(history.Rebirth)
			s.now = 8
			s.do(history.Mint).Token = 2
			read := unknown(s.read())
			read.Token = c.token
			read.Sends[0].End = read.Sends[0].Start + time.Millisecond
			lasts(read, c.seconds)
			s.now += c.when - 1
			s.do(c.end)
			s.Faults = nil
			if c.fault {
				during(&s.History, history.Fault{Victims: []string{"v"}})
			}
			if r := History(&s.History); (r.Broken[NoError].Count == 0) != c.excused {
				t.Errorf("want excused = %t:\n%s", c.excused, r)
			}
		})
	}
}

func TestAnEpisodeMustEndWithAnAudit(t *testing.T) {
	s := newStory(history.Restoring)
	gets(s.audit(), 503, "UNAVAILABLE")
	wantBroken(t, &s.History, Durable)
}

// This is the most that an episode can leave open, and no order fits, so all must be tried.
func BenchmarkWorstEpisode(b *testing.B) {
	s := newStory(history.Restoring)
	for range 8 {
		op, _ := s.write()
		unknown(op)
	}
	s.audit(1)
	for b.Loop() {
		if History(&s.History).OK() {
			b.Fatal("no order fits")
		}
	}
}
