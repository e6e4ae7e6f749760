package workload

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

// auditAfter is well past the second or so in which a worker stores its events.
const auditAfter = 5 * time.Second

type activity struct {
	Running []struct {
		ID, SQL string
		Writing bool
	}
}

// cancel opens a transaction, has it cancelled, and tries to commit it. No other can hold the write turn meanwhile.
func (o *op) cancel() {
	if o.Config.Concurrent || !o.tenant.transacting.TryLock() {
		return
	}
	defer o.endTransacting(o.tenant)
	o.Parts = 1
	s, ok := o.begin("BEGIN IMMEDIATE", readSQL)
	if !ok || !s.stageAll(s.stage) {
		return
	}
	path := "tenants/" + o.Tenant
	var before, ended activity
	_ = json.Unmarshal(o.do(o.home, o.brief(history.Admin, http.MethodGet, path+"/activity", nil)).body, &before) // a refusal has no body
	for _, running := range before.Running {
		if running.Writing && running.SQL == "" {
			r := o.send(o.home, o.brief(history.Cancel, http.MethodPost, path+"/cancel", object{"id": running.ID}))
			r.Garbled = r.Garbled || r.OK() && json.Unmarshal(r.body, &ended) != nil
			r.Found = len(ended.Running)
			o.Sends = append(o.Sends, r.Send)
		}
	}
	s.step(history.Commit, 0, execute(statement("COMMIT")), closeStream)
}

// brief is an administration call that must be answered as promptly as SQL.
func (w *Workload) brief(step history.Step, method, path string, body object) request {
	req := w.admin(method, path, body)
	req.step, req.lengthy = step, false
	return req
}

// namedToken makes a token, uses it within its scope and beyond, revokes it, and looks for it in the audit log.
func (o *op) namedToken() {
	name, began := fmt.Sprint(o.prefix, "-", o.ID), time.Now()
	var granted struct{ Token string }
	r := o.do(o.home, o.brief(history.Grant, http.MethodPut, "tokens/named/"+name, object{"scopes": []string{"tenants"}}))
	_ = json.Unmarshal(r.body, &granted) // a refusal has no body
	use := func(step history.Step, req request) {
		if granted.Token != "" {
			req.step, req.token = step, granted.Token
			o.do(o.anyWorker(), req)
		}
	}
	list := o.brief("", http.MethodGet, "tenants?limit=1", nil)
	use(history.InScope, list)
	use(history.OutOfScope, o.writeRequest())
	use(history.OutOfScope, o.brief("", http.MethodDelete, "tenants/"+o.Tenant, nil))

	for range 3 {
		r = o.do(o.anyWorker(), o.brief(history.Withdraw, http.MethodDelete, "tokens/named/"+name, nil))
		if r.Succeeded() || r.Status == http.StatusNotFound {
			break
		}
	}
	use(history.Withdrawn, list)
	o.later = func() {
		if granted.Token != "" && o.Pause(auditAfter) {
			use(history.Withdrawn, list)
			o.inquire("named:"+name, began)
		}
	}
}

// inquire counts the deletions that the log has of a token.
func (o *op) inquire(token string, began time.Time) {
	since, until, found := began.Add(-time.Minute), time.Now().Add(time.Minute), 0
	for !since.IsZero() {
		query := url.Values{"token": {token}, "since": {since.Format(time.RFC3339Nano)}, "until": {until.Format(time.RFC3339)}}
		r := o.send(o.anyWorker(), o.brief(history.Admin, http.MethodGet, "audit?"+query.Encode(), nil))
		var page struct {
			Events []struct {
				Action string
				Count  int
			}
			Next time.Time
		}
		r.Garbled = r.Garbled || r.OK() && json.Unmarshal(r.body, &page) != nil
		for _, e := range page.Events {
			if strings.HasPrefix(e.Action, http.MethodDelete) {
				found += e.Count
			}
		}
		if since = page.Next; since.IsZero() {
			r.Step, r.Found = history.Inquiry, found
		}
		o.Sends = append(o.Sends, r.Send)
	}
}
