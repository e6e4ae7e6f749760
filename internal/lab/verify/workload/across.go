package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

// This file sends queries and fixes across tenants. Each is recorded as one op for its list of names, and one for
// each lasting tenant, which is then judged against that tenant's book like any read or write.

// fixSQL appends the mark that a JSON object has for its tenant, and answers with the columns of a history.Sight.
var fixSQL = fmt.Sprintf(`INSERT INTO marks
	SELECT length + 1, value, 9, (chain * %d + value) %% %d FROM book JOIN json_each(?) ON key = owner
	RETURNING (SELECT owner FROM book), place, chain, 0`, history.ChainFactor, history.ChainModulus)

// workAcross fixes seldom, since that wakes the tenants which are meant to be cold.
func (w *Workload) workAcross(random *rand.Rand) {
	choices := []choice{
		{"query", 8, (*op).query}, {"query-schema", 4, (*op).querySchema}, {"fix", 2, (*op).fix}, {"fix-dry-run", 1, (*op).fixDryRun},
	}
	for n := 0; w.ctx.Err() == nil; n++ {
		c := draw(random, choices, nil)
		if n < len(choices) { // so that a short run has each
			c = choices[n]
		}
		o := w.newOp(c.kind, w.tenants[0], Worker{}, random.Uint64())
		w.running.Go(func() { o.run(c.run, func() {}) })
		w.Pause(time.Duration(random.Int64N(int64(2 * time.Second))))
	}
}

// parts has an op for each lasting tenant.
type parts map[string]*op

func (o *op) split() parts {
	all := parts{}
	for _, t := range o.tenants {
		all[t.name] = o.newOp(Kind(o.Kind+"/tenant"), t, Worker{}, 0)
	}
	return all
}

func (all parts) record() {
	for _, part := range all {
		if len(part.Sends) > 0 {
			part.History.Op(part.Op)
		}
	}
}

// query also meets the run's copies and episodes, which come and go meanwhile.
func (o *op) query() {
	all := o.split()
	o.across(all, history.Queried, "query", object{"prefix": o.prefix, "sql": readSQL, "any_schema": true}, func(r *reply) error { return r.parseSights(1) })
	all.record()
}

func (o *op) querySchema() {
	if !o.Disposable {
		return
	}
	all := o.split()
	o.across(all, history.Schema, "query", object{"prefix": o.prefix, "sql": o.ours(migratedSQL)}, func(r *reply) (err error) {
		if r.Migrated = history.Disordered; len(r.rows) == 1 && len(r.rows[0]) == 1 {
			r.Migrated, err = strconv.Atoi(r.rows[0][0].Value)
		}
		return err
	})
	all.record()
}

func (all parts) fix(key string) object {
	names, marks := []string{}, object{}
	for name, part := range all {
		part.Parts, names, marks[name] = 1, append(names, name), part.Mark(0)
	}
	return object{"tenants": names, "key": key, "sql": fixSQL, "args": []string{string(encode(marks))}, "any_schema": true}
}

// fix runs again some seconds later, when its tenants may have slept or moved.
func (o *op) fix() {
	all := o.split()
	send := func() {
		o.across(all, history.Fixed, "fix", all.fix(fmt.Sprint("fix-", o.ID)), func(r *reply) error { return r.parseSights(min(len(r.rows), 1)) })
	}
	send()
	o.later = func() {
		first := o.Sends
		send()
		o.Sends = first
		all.record()
	}
}

// fixDryRun has marks that no book may ever hold.
func (o *op) fixDryRun() {
	all := o.split()
	body := all.fix(fmt.Sprint("fix-", o.ID))
	body["dry_run"] = true
	o.across(all, history.Queried, "fix", body, func(*reply) error { return nil })
	all.record()
}

// A line is one of an answer's.
type line struct {
	Tenant, Code, Error, After string
	TXID                       uint64
	Rows                       [][]json.RawMessage
	Done                       bool
}

// across sends a query or a fix, and resumes it on any worker until it is done. It drops the ends of some answers, as if they had broken off.
func (o *op) across(all parts, step history.Step, path string, body object, parse func(*reply) error) {
	began, migrations := o.History.Now(), ""
	for tries := 1; ; tries++ {
		whole, lines := o.stream(o.anyWorker(), o.admin(http.MethodPost, path, body))
		if len(lines) > 1 && o.oneIn(4) {
			lines = lines[:1+o.random.IntN(len(lines)-1)]
		}
		answered := map[string]bool{}
		for _, l := range lines {
			if l.After != "" {
				body["after"] = l.After
				_, migrations, _ = strings.Cut(l.After, "@")
			}
			if whole.Last = l.Done; l.Tenant != "" {
				whole.Names, body["after"] = append(whole.Names, l.Tenant), l.Tenant+"@"+migrations
			}
			if part := all[l.Tenant]; part != nil {
				answered[l.Tenant] = true
				part.Sends = append(part.Sends, l.send(history.Send{Step: step, Worker: whole.Worker, Start: began, End: whole.End, Across: true}, parse))
			}
		}
		for name, part := range all {
			if step == history.Fixed && !whole.Last && !answered[name] {
				part.Sends = append(part.Sends, history.Send{Step: step, Worker: whole.Worker, Start: whole.Start, End: whole.End, Status: history.Broken, Across: true})
			}
		}
		if o.Sends = append(o.Sends, whole); whole.Last || tries == 10 || !o.Pause(time.Duration(tries)*50*time.Millisecond) {
			return
		}
	}
}

// stream returns the lines that arrived whole.
func (o *op) stream(to Worker, req request) (_ history.Send, lines []line) {
	r := reply{Send: history.Send{Step: history.Stream, Worker: to.Name, Start: o.History.Now(), Across: true}}
	status, header, body, err := o.exchange(to, req)
	if r.End, r.Status = o.History.Now(), status; err != nil {
		r.Status, r.Message = history.Broken, err.Error()
	} else if status != http.StatusOK {
		r.Garbled = r.parseRefusal(header, body) != nil
		return r.Send, nil
	}
	for text := range bytes.Lines(body[:bytes.LastIndexByte(body, '\n')+1]) {
		var l line
		r.Garbled = json.Unmarshal(text, &l) != nil || r.Garbled
		lines = append(lines, l)
	}
	return r.Send, lines
}

// statuses has those that a lone request would have got with these codes.
var statuses = map[string]int{
	"UNAVAILABLE": http.StatusServiceUnavailable, "OVERLOADED": http.StatusTooManyRequests, "OUTCOME_UNKNOWN": http.StatusGatewayTimeout,
}

func (l line) send(s history.Send, parse func(*reply) error) history.Send {
	s.Status, s.Code, s.Message, s.TXID = max(statuses[l.Code], http.StatusOK), l.Code, l.Error, l.TXID
	r := reply{Send: s}
	for _, row := range l.Rows {
		values := make([]value, len(row))
		for i, text := range row {
			values[i].Value = strings.Trim(string(text), `"`)
		}
		r.rows = append(r.rows, values)
	}
	if r.OK() {
		if err := parse(&r); err != nil {
			r.Garbled, r.Message = true, err.Error()
		}
	}
	return r.Send
}
