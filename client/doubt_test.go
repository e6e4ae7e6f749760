package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/timing"
)

func reply(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func TestAGatewaysAnswerLeavesACallInDoubt(t *testing.T) {
	var calls sync.WaitGroup // each waits for its deadline
	const unavailable = `{"code":"UNAVAILABLE","message":"no","error":"UNAVAILABLE: no"}`
	for name, gateway := range map[string]http.HandlerFunc{
		"a code of its own":         reply(502, `{"code":"upstream_error","message":"no"}`),
		"a code that Paddock has":   reply(503, `{"code":"UNAVAILABLE","message":"no"}`),
		"an error field of its own": reply(503, `{"code":"UNAVAILABLE","message":"no","error":"Service Unavailable"}`),
		"another status":            reply(502, unavailable),
		"a later release's code":    reply(504, `{"code":"NEW","message":"no","error":"NEW: no"}`),
		"its own limit":             reply(429, "slow down"),
		"its own timeout":           reply(408, "timeout"),
		"a filter of answers":       reply(403, "blocked"),
		"a page":                    reply(200, "<html>Back soon</html>"),
	} {
		c := connect(t, time.Nanosecond, startWorker(t, gateway).URL)
		calls.Go(func() {
			_, err := c.Tenant("a").Exec(t.Context(), "x")
			for _, err := range []error{err, c.DeleteTenant(t.Context(), "a")} {
				if !errors.Is(err, ErrOutcomeUnknown) {
					t.Errorf("%s gave %v", name, err)
				}
			}
		})
	}
	calls.Wait()
	w := startWorker(t, reply(502, `{"code":"upstream_error","message":"no"}`), reply(429, "slow down"), answer(executed))
	if _, err := connect(t, 0, w.URL).Tenant("a").Exec(t.Context(), "x"); err != nil {
		t.Errorf("it wasn't sent again: %v", err)
	}
}

func TestACommitInDoubtStaysInDoubtWhenItIsCalledAgain(t *testing.T) {
	t.Parallel()
	s := connect(t, time.Nanosecond, startWorker(t, reply(502, "")).URL).Tenant("a").Session()
	s.baton = "+open"
	tx := s.tx()
	for i := range 2 {
		if err := tx.Commit(t.Context()); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}

func TestAnUnknownOutcomeInsideAnAnswerIsMarkedAndEndsTheSession(t *testing.T) {
	const unknown = `{"code":"OUTCOME_UNKNOWN","message":"OUTCOME_UNKNOWN: perhaps"}`
	for result, call := range map[string]func(*Session) error{
		`{"error":` + unknown + `}`: func(s *Session) error { return s.Script(t.Context(), "RELEASE s") },
		`{"response":{"result":{"step_results":[null],"step_errors":[` + unknown + `]}}}`: func(s *Session) error {
			_, err := s.Run(t.Context(), SQL("RELEASE s"))
			return err
		},
	} {
		s := connect(t, 0, startWorker(t, answer(fmt.Sprintf(`{"baton":"!b","results":[%s]}`, result))).URL).Tenant("a").Session()
		if first, second := call(s), call(s); !errors.Is(first, ErrOutcomeUnknown) || Code(first) != api.OutcomeUnknown || !errors.Is(second, errSessionBroken) {
			t.Errorf("%s gave %v, and then %v", result, first, second)
		}
	}
}

// The first send could arrive after a later call, and undo that.
func TestARefusalForLatenessLeavesTimeForALongerDeadline(t *testing.T) {
	t.Parallel()
	for message, sends := range map[string]int{api.Late: 2, "no writer": 1} {
		w := startWorker(t, func(out http.ResponseWriter, _ *http.Request) {
			time.Sleep(timing.DeadLink * 3 / 5)
			out.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(out).Encode(api.Errorf(api.Unavailable, "%s", message))
		}, answer("{}"))
		if err := connect(t, timing.DeadLink/2, w.URL).DeleteTenant(t.Context(), "a"); len(w.sent("")) != sends || (err == nil) != (sends == 2) {
			t.Errorf("%q gave %v after %d sends", message, err, len(w.sent("")))
		}
	}
}

func TestACallThatChangesStateIsNotSentAgainWhenInDoubt(t *testing.T) {
	var calls sync.WaitGroup // each waits for its deadline
	defer calls.Wait()
	ctx := t.Context()
	for name, call := range map[string]func(*Client) error{
		"drain":       func(c *Client) error { return c.DrainNode(ctx, "w") },
		"undrain":     func(c *Client) error { return c.UndrainNode(ctx, "w") },
		"remove":      func(c *Client) error { return c.RemoveNode(ctx, "w", api.RemoveNode{}) },
		"settings":    func(c *Client) error { return c.SetSettings(ctx, api.Settings{}) },
		"limits":      func(c *Client) error { _, err := c.SetLimits(ctx, "a", api.Limits{}); return err },
		"move":        func(c *Client) error { _, err := c.MoveTenant(ctx, "a", "w"); return err },
		"sleep":       func(c *Client) error { _, err := c.SleepTenant(ctx, "a"); return err },
		"accept loss": func(c *Client) error { _, err := c.AcceptLoss(ctx, api.AcceptLoss{All: true}); return err },
	} {
		w := startWorker(t, refuse(api.Unavailable), hangUp, answer("{}"))
		c := connect(t, 0, w.URL)
		calls.Go(func() {
			if err := call(c); !errors.Is(err, ErrOutcomeUnknown) || len(w.sent("")) != 2 {
				t.Errorf("%s gave %v after %d sends", name, err, len(w.sent("")))
			}
		})
	}
}
