package load

import (
	"slices"
	"strings"
	"time"
)

// slow is the wait from which a request is also filed under the nodes that it depended on.
const slow = 20 * time.Millisecond

// An Outcome is how one request ended.
type Outcome struct {
	Err    error
	Code   string // a short name for Err, to count it under
	Writer string // the tenant's writer when the request was sent, if known
	Via    string // the worker that first took the request, if it failed to answer
}

// A Recording holds the waits of a run's requests, by class and by second. Recordings with the
// same start, made on different machines, can be merged.
type Recording struct {
	Classes map[string][]Second `json:"classes"`
	Errors  map[string]Errors   `json:"errors,omitempty"` // by code
}

// A Second holds the requests that were due in one second.
type Second struct {
	Succeeded Histogram `json:"succeeded"`
	Failed    Histogram `json:"failed"`
	// Blame holds slow and failed requests again, by their writer and via, joined by a space.
	Blame map[string]*Second `json:"blame,omitempty"`
	// Finished counts successes by when they were answered. Only it shows throughput under overload.
	Finished int64 `json:"finished"`
}

// Errors are the failures with one code.
type Errors struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

func (r *Recording) second(class string, at int) *Second {
	if r.Classes == nil {
		r.Classes = map[string][]Second{}
	}
	if missing := at + 1 - len(r.Classes[class]); missing > 0 {
		r.Classes[class] = append(r.Classes[class], make([]Second, missing)...)
	}
	return &r.Classes[class][at]
}

// add records a request that was due at an offset from the start, and ended after wait.
func (r *Recording) add(class string, due, wait time.Duration, o Outcome) {
	second := r.second(class, int(due/time.Second))
	second.add(wait, o)
	if wait >= slow || o.Err != nil {
		second.blame(o.Writer+" "+o.Via).add(wait, o)
	}
	if o.Err != nil {
		r.addErrors(o.Code, Errors{1, o.Err.Error()})
	} else {
		r.second(class, int((due+wait)/time.Second)).Finished++
	}
}

func (r *Recording) addErrors(code string, more Errors) {
	if r.Errors == nil {
		r.Errors = map[string]Errors{}
	}
	more.Count += r.Errors[code].Count
	r.Errors[code] = more
}

// Merge adds another recording to r.
func (r *Recording) Merge(other *Recording) {
	for class, seconds := range other.Classes {
		for at, second := range seconds {
			r.second(class, at).merge(second)
		}
	}
	for code, errors := range other.Errors {
		r.addErrors(code, errors)
	}
}

// Window adds up the seconds from one up to another, for the given classes or else for all.
func (r *Recording) Window(from, to int, classes ...string) (sum Second) {
	for class, seconds := range r.Classes {
		if len(classes) == 0 || slices.Contains(classes, class) {
			for at := max(from, 0); at < min(to, len(seconds)); at++ {
				sum.merge(seconds[at])
			}
		}
	}
	return sum
}

func (s *Second) add(wait time.Duration, o Outcome) {
	if o.Err == nil {
		s.Succeeded.Add(wait)
	} else {
		s.Failed.Add(wait)
	}
}

func (s *Second) blame(nodes string) *Second {
	if s.Blame == nil {
		s.Blame = map[string]*Second{}
	}
	if s.Blame[nodes] == nil {
		s.Blame[nodes] = &Second{}
	}
	return s.Blame[nodes]
}

func (s *Second) merge(other Second) {
	s.Succeeded.Merge(other.Succeeded)
	s.Failed.Merge(other.Failed)
	s.Finished += other.Finished
	for nodes, part := range other.Blame {
		s.blame(nodes).merge(*part)
	}
}

// Longest returns the longest wait, whether it ended in success or not.
func (s Second) Longest() time.Duration { return max(s.Succeeded.Max, s.Failed.Max) }

// Split separates the slow and failed requests that depended on a faulty node from all the rest.
func (s Second) Split(faulty func(node string) bool) (affected, rest Second) {
	for nodes, part := range s.Blame {
		if slices.ContainsFunc(strings.Fields(nodes), faulty) {
			affected.merge(*part)
		}
	}
	rest.Succeeded.Merge(s.Succeeded)
	rest.Failed.Merge(s.Failed)
	rest.Succeeded.remove(affected.Succeeded)
	rest.Failed.remove(affected.Failed)
	return affected, rest
}
