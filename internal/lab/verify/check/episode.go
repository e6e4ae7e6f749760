package check

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"paddock/internal/lab/verify/history"
)

var promiseOf = map[history.Theme]Promise{
	history.Restoring: Restores, history.Rebirth: Reborn, history.Revival: Revives, history.Revoking: Revokes, history.Limiting: Limited,
}

// An episode that takes longer to search counts as broken: it was not shown to be sound.
const searchLimit = time.Minute

// An event is a request that took effect at one moment between its start and end. If its outcome is
// unknown, that moment may be any later one, or never.
type event struct {
	op *history.Op
	history.Send
	leaves *history.Sight // the book after a write, if its client saw that
	asked  time.Duration  // when a Show really began
}

// checkEpisode searches for an order of the episode's events that agrees with real time, and in which
// every answer is the one that [name.after] gives.
func checkEpisode(r *Report, ops []*history.Op) {
	r.Episodes++
	promise := promiseOf[ops[0].Theme]
	if promise != Reborn && promise != Revives { // a new tenant starts its txids again
		checkHeaders(r, ops, nil)
	}
	var operations []porcupine.Operation
	audited := false
	var events []event
	for _, op := range ops {
		events = append(events, eventsOf(op)...)
	}
	for _, e := range append(events, shownLimits(events)...) {
		audited = audited || e.Step == history.Audit
		operations = append(operations, porcupine.Operation{Input: e, Call: int64(e.Start), Return: int64(e.deadline())})
	}
	if !audited {
		r.failf(Durable, "%s can't be read at the end of its episode", ops[0].Tenant)
	}

	switch result, info := porcupine.CheckOperationsVerbose(nameModel, operations, searchLimit); result {
	case porcupine.Unknown:
		r.failf(promise, "no order was found for the episode of %s in %s", ops[0].Tenant, searchLimit)
	case porcupine.Illegal:
		stuck, story := explain(operations, info.PartialLinearizations()[0])
		r.fail(promise, stuck.op, "no order explains its answer. %s\n    Its requests:", story)
	}
}

var hashSeed = maphash.MakeSeed()

var nameModel = porcupine.Model{
	Init: func() any { return name{} },
	Hash: func(state any) uint64 { return maphash.Comparable(hashSeed, state.(name)) },
	Step: func(state, input, _ any) (bool, any) {
		next, ok := state.(name).after(input.(event))
		return ok, next
	},
}

func (e event) deadline() time.Duration {
	if e.Unknown() {
		return never
	}
	return e.End
}

// eventsOf returns what the op did and learned. All the sends of one write are one event.
func eventsOf(op *history.Op) (events []event) {
	write := event{op: op, Send: history.Send{Step: history.Write, Status: history.Broken}}
	for _, s := range op.Sends {
		switch {
		case declined(op, s):
			events = append(events, event{op: op, Send: s})
		case s.Step == history.Write, s.Step == history.Stage, s.Step == history.Commit:
			if s.OK() && len(s.Saw) > 0 {
				write.leaves = &s.Saw[len(s.Saw)-1]
			}
			if len(op.Sends) == 1 {
				write.Send = s
			}
		case s.Step == history.Reread:
			if s.OK() { // it shows the book as it was at the BEGIN
				begin := op.Sends[0]
				begin.Saw = s.Saw
				events = append(events, event{op: op, Send: begin})
			}
		case s.Succeeded(), s.Unknown() && changes(s.Step):
			events = append(events, event{op: op, Send: s})
		}
	}
	if o := outcomeOf(op); !o.failed && o.earliest != never {
		write.Start = o.earliest
		if o.acknowledged != never {
			write.Status, write.End = 200, o.acknowledged
		}
		events = append(events, write)
	}
	return events
}

// showLimit is the step of the part of a Show that gives the limit.
const showLimit history.Step = "show-limit"

// shownLimits returns an event for each limit that a Show gave. That may be the limit of the last
// checkpoint, which has every change that was answered, but perhaps none that is still unanswered.
func shownLimits(events []event) (shown []event) {
	for _, show := range events {
		if show.Step != history.Show || !show.Succeeded() {
			continue
		}
		show.Step, show.asked = showLimit, show.Start
		for _, e := range events {
			if e.Step == history.Limit && e.deadline() >= show.asked {
				show.Start = min(show.Start, e.Start)
			}
		}
		shown = append(shown, show)
	}
	return shown
}

// explain returns the first event that the longest of some partial orders can't take, and how that order ends.
func explain(operations []porcupine.Operation, orders [][]int) (stuck event, story string) {
	longest := slices.MaxFunc(append(orders, nil), func(a, b []int) int { return cmp.Compare(len(a), len(b)) })
	for i, o := range operations {
		if e := o.Input.(event); !slices.Contains(longest, i) && (stuck.op == nil || e.deadline() < stuck.deadline()) {
			stuck = e
		}
	}
	var lines []string
	var n name
	for _, i := range longest {
		e, before := operations[i].Input.(event), n
		n, _ = n.after(e)
		if n != before {
			lines = append(lines, fmt.Sprintf("\n      op %d, %s from %s to %s, %s: %s", e.op.ID, e.Step, seconds(e.Start), seconds(e.End), answer(e.Send), n))
		}
	}
	return stuck, fmt.Sprintf("It had token %d, and saw %+v. The longest order that fits ends with:%s",
		stuck.op.Token, stuck.Saw, strings.Join(lines[max(0, len(lines)-6):], ""))
}
