package engine_test

import (
	"context"
	"encoding/json"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// declaring runs a statement as a client that retries, on a tenant that allows it concurrent transactions or forbids them.
func (s *stream) declaring(sql string, allowed bool) *stream {
	s.tn.t.Helper()
	var body object
	must(s.tn.t, json.Unmarshal(s.body(execute(sql)), &body))
	body["retries"] = true
	text, err := json.Marshal(body)
	must(s.tn.t, err)
	req := s.tn.request("", text)
	req.MayBeConcurrent = allowed
	answer, basis, err := s.tn.Serve(context.Background(), req, nil)
	must(s.tn.t, err)
	_, err = s.take(answer)
	must(s.tn.t, err)
	s.basis = basis
	return s
}

func TestAClientThatRetriesIsConcurrentOnlyWhileItsTenantIsContended(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		hasTurn := func(s *stream) bool { return s.basis.Transaction != 0 }
		first := tn.stream().declaring(`BEGIN IMMEDIATE`, true)
		equal(t, hasTurn(first), true)

		// One holder is no contention. Nor is a client concurrent that hasn't declared it, or whose tenant forbids it.
		var queued sync.WaitGroup
		for _, begin := range []func() *stream{
			func() *stream { return tn.stream().declaring(`BEGIN IMMEDIATE`, true) },
			func() *stream { return tn.stream().script(`BEGIN IMMEDIATE`) },
			func() *stream { return tn.stream().declaring(`BEGIN IMMEDIATE`, false) },
			func() *stream { return tn.stream().declaring(`BEGIN EXCLUSIVE`, true) },
		} {
			queued.Go(func() {
				s := begin()
				if !hasTurn(s) {
					t.Error("a transaction was concurrent that should have queued")
				}
				s.script(increment + `; COMMIT`)
			})
			synctest.Wait()
		}

		beside := tn.stream().declaring(`BEGIN IMMEDIATE`, true).declaring(increment, true)
		equal(t, hasTurn(beside), false)
		first.declaring(increment, true).declaring(`COMMIT`, true)
		queued.Wait()

		next := tn.stream().declaring(`BEGIN IMMEDIATE`, true)
		equal(t, hasTurn(next), false)
		next.declaring(`COMMIT`, true)
		beside.declaring(`COMMIT`, true)

		calm := tn.stream().declaring(`BEGIN IMMEDIATE`, true)
		equal(t, hasTurn(calm), true)
		calm.want(count, "6")
	})
}

// The request could commit, so every attempt at it must take the write turn, and look for a receipt there.
func TestAWriteAfterABeginThatAScriptMaySkipIsNeverConcurrent(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		tn.stream().script(`BEGIN CONCURRENT; ` + increment) // which makes the tenant contended
		s := tn.stream()
		text := s.body(sequence(`SELECT json('{'); BEGIN IMMEDIATE`), execute(increment))
		req := tn.request("", append([]byte(`{"retries":true,`), text[1:]...))
		req.MayBeConcurrent = true
		_, _, err := tn.Serve(t.Context(), req, nil)
		must(t, err)
		tn.stream().want(count, "1")
	})
}

// The write that waits behind the first attempt makes the tenant contended, and so would make the second one concurrent.
func TestAResentBeginOfAClientThatRetriesGetsItsFirstAnswer(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream()
		text := append([]byte(`{"retries":true,`), s.body(execute(`BEGIN IMMEDIATE`))[1:]...)
		send := func() string {
			req := tn.request("begin", text)
			req.MayBeConcurrent = true
			answer, _, err := tn.Serve(t.Context(), req, nil)
			must(t, err)
			return string(answer)
		}
		first, start := send(), time.Now()
		var queued sync.WaitGroup
		queued.Go(func() { tn.stream().script(increment) })
		synctest.Wait()
		equal(t, send(), first)
		_, err := s.take([]byte(first))
		must(t, err)
		s.declaring(increment, true).declaring(`COMMIT`, true)
		queued.Wait()
		equal(t, time.Since(start) < time.Second, true)
		tn.stream().want(count, "2")
	})
}
