package tenant

import (
	"cmp"
	"context"
	"net/http"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/loop"
	failover "paddock/internal/base/timing"
	"paddock/internal/worker/pages"
)

// appendAuthor encodes that of the request's commit onto b. A nil request is the writer's own.
func (a *attempt) appendAuthor(b []byte) []byte {
	switch {
	case !level.Has(level.Fourth):
		return b
	case a == nil:
		return call.AppendAuthor(b, api.Author{Token: "paddock"})
	}
	return call.AppendAuthor(b, a.Author())
}

// auditsSchema says whether the request's commit needs an event of its own. Below the fourth level, only the worker
// that took a request knows which operator's token it has, and that one records its SQL.
func (a *attempt) auditsSchema() bool {
	return a.sql.Definitions != "" && a.host.cfg.AuditSchema != nil && (!a.Grant.Admin || a.Grant.Source.Token != "")
}

// commitAudited commits a change of the schema. The event is on this worker's disk before the record is on any, so a crash leaves it
// as one whose outcome is unknown.
func (a *attempt) commitAudited(ctx context.Context, w *pages.Writer, answer []byte, pagesAt lease.TXID) (lease.TXID, error) {
	loop.Block()
	by, t := a.Author(), a.t
	detail := a.sql.Definitions
	if w.Key() != nil {
		detail = leftOut
	}
	end, err := a.host.cfg.AuditSchema(api.AuditEvent{
		Token: cmp.Or(by.Token, "tenant:"+t.name), Subject: by.Subject, User: by.User, Tenant: t.name, Detail: detail, RequestIDs: a.Tag.ID.String(),
	})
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
