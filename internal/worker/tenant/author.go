package tenant

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/loop"
	failover "paddock/internal/base/timing"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/replay"
)

// A SchemaAudit records the commits that change a schema.
type SchemaAudit interface {
	// BeginSchema comes before one, and may refuse it. Its result takes the HTTP status of the outcome.
	BeginSchema(api.AuditEvent) (end func(status int), _ error)
	// AddSchema records one that has been made. It never waits.
	AddSchema(api.AuditEvent)
}

// appendAuthor encodes that of the request's commit onto b. A nil request is the writer's own.
func (a *attempt) appendAuthor(b []byte) []byte {
	if a == nil {
		return call.AppendAuthor(b, api.Author{Token: "paddock"}, false)
	}
	return call.AppendAuthor(b, a.Author(), a.auditsSchema())
}

// auditsSchema says whether the request's commit needs an event of its own. Below the fourth level, only the worker
// that took a request knows which operator's token it has, and that one records its SQL.
func (a *attempt) auditsSchema() bool {
	return a.sql.Definitions != "" && a.host.cfg.Audit != nil && (!a.Grant.Admin || a.Grant.Source.Token != "")
}

func (t *tenant) eventBy(by api.Author, detail string) api.AuditEvent {
	return api.AuditEvent{Token: cmp.Or(by.Token, "tenant:"+t.name), Subject: by.Subject, User: by.User, Tenant: t.name, Detail: detail}
}

// auditInherited records the changes of schema in the log that this writer has taken over. Their own events may have been lost
// with a disk, and nothing here can tell.
func (t *tenant) auditInherited(changes []replay.SchemaChange) {
	if t.host.cfg.Audit == nil {
		return
	}
	for _, c := range changes {
		t.host.cfg.Audit.AddSchema(t.eventBy(c.By, fmt.Sprintf("txid %d, as the next writer found it", c.TXID)))
	}
}

// commitAudited commits a change of the schema. The event is on this worker's disk before the record is on any, so a crash leaves it
// as one whose outcome is unknown.
func (a *attempt) commitAudited(ctx context.Context, w *pages.Writer, answer []byte, pagesAt lease.TXID) (lease.TXID, error) {
	loop.Block()
	t := a.t
	detail := a.sql.Definitions
	if w.Key() != nil {
		detail = leftOut
	}
	event := t.eventBy(a.Author(), detail)
	event.RequestIDs = a.Tag.ID.String()
	end, err := a.host.cfg.Audit.BeginSchema(event)
	if err != nil {
		return 0, call.AsRefusal(err)
	}
	txid, err := a.d.commit(ctx, w, a, answer, pagesAt)
	if err != nil {
		end(Refusal(err).Code.Status())
		return 0, err
	}
	go func() {
		ctx, cancel := context.WithTimeout(t.host.ctx, failover.Promise)
		defer cancel()
		if t.tenure.Await(ctx, txid, false) == nil {
			end(http.StatusOK)
		} else {
			end(api.OutcomeUnknown.Status())
		}
	}()
	return txid, nil
}
