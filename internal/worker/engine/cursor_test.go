package engine_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/worker/engine"
)

// cursor runs a batch as a cursor, takes on its baton, and counts its rows.
func (s *stream) cursor(t *testing.T, request object) (rows int, err error) {
	body, err := json.Marshal(object{"baton": s.baton, "batch": request["batch"], "pinned": true})
	must(t, err)
	var all []byte
	req := s.tn.request("", body)
	req.Rights = s.rights
	req.Cursor, req.Flush = true, func(chunk []byte, _ engine.Basis) error {
		all = append(all, chunk...)
		return nil
	}
	rest, _, err := s.tn.Serve(t.Context(), req, nil)
	head, lines, _ := bytes.Cut(append(all, rest...), []byte("\n"))
	_, undecoded := s.take(head)
	must(t, undecoded)
	return bytes.Count(lines, []byte(`"type":"row"`)), err
}

// unread starts a long cursor whose client takes its baton, and reads on only when resume is closed.
func (s *stream) unread(t *testing.T, clients *sync.WaitGroup, resume <-chan struct{}) {
	body, err := json.Marshal(object{"baton": s.baton, "batch": object{"steps": []object{{"stmt": stmt(`SELECT value FROM generate_series(1, 9000)`)}}}})
	must(t, err)
	req, begun := s.tn.request("", body), make(chan struct{})
	var first sync.Once
	req.Cursor, req.Flush = true, func(chunk []byte, _ engine.Basis) (err error) {
		first.Do(func() {
			head, _, _ := bytes.Cut(chunk, []byte("\n"))
			_, err = s.take(head)
			close(begun)
		})
		<-resume
		return err
	}
	clients.Go(func() {
		if _, _, err := s.tn.Serve(t.Context(), req, nil); err != nil {
			t.Error(err)
			first.Do(func() { close(begun) })
		}
	})
	<-begun
}

func TestUnreadCursorsHoldUpNoOtherRead(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		var clients sync.WaitGroup
		resume := make(chan struct{})
		defer clients.Wait()
		defer close(resume)
		for range 20 {
			tn.stream().unread(t, &clients, resume)
		}
		tn.stream().want(count, "0")
	})
}

func TestARequestBehindItsStreamsCursorIsAnsweredInTime(t *testing.T) {
	var clients sync.WaitGroup
	tn, resume := newTenant(t, newEngine(t), counter), make(chan struct{})
	s := tn.stream().script(`BEGIN TRANSACTION READONLY`)
	s.unread(t, &clients, resume)
	late := time.AfterFunc(20*time.Second, func() { close(resume) })
	s.patience = 10 * time.Millisecond
	_, err := s.try(execute(count))
	is(t, err, engine.ErrOverloaded)
	late.Reset(0)
	s.patience = time.Minute
	s.want(count, "0")
	clients.Wait()
}

func TestACursorThatOnlyReadsHasNoLimit(t *testing.T) {
	const many = `SELECT value FROM counter, generate_series(1, 30000)`
	tn := newTenant(t, newEngine(t), counter)
	tn.SetLimits(engine.Limits{ResultBytes: 1 << 20})
	s := tn.stream()
	streams := func(open bool, statements ...string) {
		t.Helper()
		request := batch(statements...)
		if open { // so without the ROLLBACK
			request["batch"] = object{"steps": request["batch"].(object)["steps"].([]object)[:len(statements)]}
		}
		rows, err := s.cursor(t, request)
		must(t, err)
		equal(t, rows, 30000)
		equal(t, []bool{!s.send(object{"type": "get_autocommit"})[0].Response.Autocommit, tn.Busy()}, []bool{open, open})
	}
	streams(false, `BEGIN TRANSACTION READONLY`, many, `COMMIT`)
	streams(false, `PRAGMA foreign_keys = off`, many)
	s.want(`PRAGMA foreign_keys`, "0")
	streams(true, `BEGIN`, many)
	streams(false, many, `COMMIT`)

	// Its baton says that the transaction has ended, so it can't end cleanly if that stays open.
	_, err := s.cursor(t, object{"batch": object{"steps": []object{
		{"stmt": stmt(`BEGIN`)}, {"stmt": stmt(many)}, {"stmt": stmt(`COMMIT`), "condition": object{"type": "error", "step": 1}},
		{"stmt": stmt(`ROLLBACK`), "condition": object{"type": "error", "step": 1}},
	}}})
	is(t, err, engine.ErrBadRequest)
	equal(t, tn.Busy(), false)
}

func TestACursorSendsWhatItHasBeforeThatPassesTheLimit(t *testing.T) {
	const few, none = `SELECT printf('%.*c', column1, 'x') FROM (VALUES (100000), (1000000), (400), (1048300))`, `SELECT n FROM counter WHERE n < 0`
	tn := newTenant(t, newEngine(t), counter)
	tn.SetLimits(engine.Limits{ResultBytes: 1 << 20})
	s := tn.stream()
	want := func(rows int, open bool, statements ...string) {
		t.Helper()
		var steps []object
		for _, sql := range statements {
			steps = append(steps, object{"stmt": stmt(sql)})
		}
		got, err := s.cursor(t, object{"batch": object{"steps": steps}})
		must(t, err)
		equal(t, got, rows)
		equal(t, s.send(object{"type": "get_autocommit"})[0].Response.Autocommit, !open)
	}
	want(4, false, few)
	want(1, false, append(slices.Repeat([]string{none}, 20_000), count)...)
	// The first part, with the baton, leaves just before the step that begins or ends a transaction.
	wide := `SELECT n AS "` + strings.Repeat("x", 600_000) + `" FROM counter WHERE n < 0`
	want(0, true, wide, `BEGIN`)
	want(0, false, wide, `COMMIT`)
}

func TestCursorsGetLargePartsOnlyFromMemoryThatIsFree(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		e := newSmallEngine(t, 64<<20)
		body, err := json.Marshal(object{"batch": object{"steps": []object{{"stmt": stmt(`SELECT zeroblob(1000) FROM generate_series(1, 1000)`)}}}})
		must(t, err)
		named := func(name string) *tenant {
			tn := newTenant(t, e, counter)
			tn.name = name
			tn.moveTo(e)
			return tn
		}
		var clients sync.WaitGroup
		defer clients.Wait()
		var large atomic.Int64
		for i := range 18 {
			tn := named(strconv.Itoa(i))
			req := tn.request("", body)
			req.Cursor, req.Flush = true, func(part []byte, _ engine.Basis) error {
				if req.LargeChunks = true; len(part) > 1e6 {
					large.Add(1)
				}
				time.Sleep(2 * time.Second)
				return nil
			}
			clients.Go(func() {
				if _, _, err := tn.Serve(t.Context(), req, nil); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(3 * time.Second)                             // until all wait with their second parts
		for _, name := range []string{"neighbour", "another"} { // the first may overdraw any pool
			s := named(name).stream()
			s.want(`BEGIN`, "")
			s.want(`UPDATE counter SET n = 7 RETURNING n`, "7")
		}
		if large.Load() == 0 {
			t.Error("no cursor got a large part")
		}
	})
}

func TestSlowCursorsOfLargeRowsAreBoundedAndHoldUpNobody(t *testing.T) {
	const cursors, query = 20, `SELECT zeroblob(iif(value = 300, 4e6, 1000)) FROM generate_series(1, 600)`
	inBubble(t, func(t *testing.T) {
		e := newSmallEngine(t, 64<<20)
		var clients sync.WaitGroup
		var whole atomic.Int64
		for range cursors {
			tn := newTenant(t, e, counter)
			body, err := json.Marshal(object{"batch": object{"steps": []object{{"stmt": stmt(query)}}}})
			must(t, err)
			req := tn.request("", body)
			req.Cursor, req.Flush = true, func([]byte, engine.Basis) error {
				time.Sleep(time.Minute)
				return nil
			}
			clients.Go(func() {
				if _, _, err := tn.Serve(t.Context(), req, nil); err == nil {
					whole.Add(1)
				} else if api.CodeOf(err) != api.Overloaded {
					t.Error(err)
				}
			})
		}
		neighbour := newTenant(t, e, counter)
		neighbour.name = "neighbour"
		neighbour.moveTo(e)
		for range 12 { // for as long as they last
			time.Sleep(25 * time.Second)
			start := time.Now()
			neighbour.stream().want(`SELECT length(randomblob(2e7))`, "20000000")
			if waited := time.Since(start); waited > 10*time.Second {
				t.Errorf("a neighbour waited for %v", waited)
			}
		}
		clients.Wait()
		if n := whole.Load(); n < 4 || n > 14 { // four times their pool holds 8 or 9
			t.Errorf("%d cursors had their large rows at once", n)
		}
	})
}

func TestALongCursorWithAConditionalRollbackLeavesItsTransactionWhole(t *testing.T) {
	for _, begin := range []string{"BEGIN", "BEGIN CONCURRENT;" + increment} {
		tn := newTenant(t, newEngine(t), counter)
		s := tn.stream().script(begin)
		_, err := s.cursor(t, object{"batch": object{"steps": []object{
			{"stmt": stmt(`SELECT value FROM generate_series(1, 30000)`)}, {"stmt": stmt(`ROLLBACK`), "condition": object{"type": "error", "step": 0}},
		}}})
		must(t, err)
		s.script(increment).script(`ROLLBACK`).want(`SELECT n FROM counter`, "0")
	}
}

func TestALongCursorEndsTheDeferralOfKeysWithItsTransaction(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	for end, deferred := range map[string]string{"COMMIT": "0", "ROLLBACK": "0", "SELECT 1 WHERE 0": "1"} {
		s := tn.stream().script(`BEGIN; PRAGMA defer_foreign_keys = on`)
		rows, err := s.cursor(t, object{"batch": object{"steps": []object{
			{"stmt": stmt(`SELECT value FROM generate_series(1, 9000)`)}, {"stmt": stmt(end)}, {"stmt": stmt(`BEGIN`)},
		}}})
		must(t, err)
		equal(t, rows, 9000)
		s.want(`PRAGMA defer_foreign_keys`, deferred)
		s.send(closeStream)
	}
}
