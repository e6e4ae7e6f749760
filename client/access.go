package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"

	"paddock/api"
)

func namedTokenPath(name string) string { return "/v1/tokens/named/" + url.PathEscape(name) }

// CreateNamedToken returns a token with some of the admin token's rights. It can't be shown again.
func (c *Client) CreateNamedToken(ctx context.Context, name string, scopes ...api.Scope) (string, error) {
	var answer api.Token
	err := c.Call(ctx, http.MethodPut, namedTokenPath(name), api.NamedToken{Scopes: scopes}, &answer)
	return answer.Token, err
}

// NamedTokens lists the named tokens that are in force.
func (c *Client) NamedTokens(ctx context.Context) ([]api.NamedToken, error) {
	var list api.NamedTokenList
	err := c.Call(ctx, http.MethodGet, "/v1/tokens/named", nil, &list)
	return list.Tokens, err
}

// RevokeNamedToken ends a named token.
func (c *Client) RevokeNamedToken(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, namedTokenPath(name), nil, nil)
}

// An AuditQuery picks events. All but Since may be left out.
type AuditQuery struct {
	Since, Until  time.Time
	Tenant, Token string
}

// Audit lists the whole cluster's events, in order of time. An error ends the sequence.
func (c *Client) Audit(ctx context.Context, q AuditQuery) iter.Seq2[api.AuditEvent, error] {
	return func(yield func(api.AuditEvent, error) bool) {
		query := url.Values{"tenant": {q.Tenant}, "token": {q.Token}}
		if !q.Until.IsZero() {
			query.Set("until", q.Until.Format(time.RFC3339Nano))
		}
		for since, more := q.Since, true; more; more = !since.IsZero() {
			query.Set("since", since.Format(time.RFC3339Nano))
			var page api.AuditPage
			if err := c.Call(ctx, http.MethodGet, "/v1/audit?"+query.Encode(), nil, &page); err != nil {
				yield(api.AuditEvent{}, err)
				return
			}
			for _, e := range page.Events {
				if !yield(e, nil) {
					return
				}
			}
			since = page.Next
		}
	}
}
