package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/clients/delivery"
)

// A TenantResult is one tenant's part of a query or a fix across tenants.
type TenantResult struct {
	Tenant   string
	Result          // RowsAffected is what a fix changed, or would change
	Already  bool   // the tenant had the fix already
	Recalled bool   // this run changed it before a failure, which has lost any rows of its result
	Lacks    string // with AnySchema, the first migration that the tenant doesn't have
	After    string // as [api.Query.After], it resumes the query after this tenant
}

// QueryTenants runs one statement that reads on many tenants, and yields each one once, in order of name. It resumes
// by itself when a worker fails. An error that comes with a Tenant is that tenant's own, and the sequence can go on.
// Any other error ends it. Arguments are as in a [Statement], but have no names.
func (c *Client) QueryTenants(ctx context.Context, q api.Query) iter.Seq2[TenantResult, error] {
	return func(yield func(TenantResult, error) bool) {
		q := q
		(&sweep{client: c, path: "/v1/query", body: &q, query: &q, yield: yield}).run(ctx)
	}
}

// FixTenants is like [Client.QueryTenants] for a script that writes. Each tenant applies it once under its key,
// so after any error it is safe to call again.
func (c *Client) FixTenants(ctx context.Context, fix api.Fix) iter.Seq2[TenantResult, error] {
	return func(yield func(TenantResult, error) bool) {
		fix, header := fix, http.Header{api.HeaderRun: {cmp.Or(fix.Run, rand.Text())}}
		(&sweep{client: c, path: "/v1/fix", header: header, body: &fix, query: &fix.Query, yield: yield}).run(ctx)
	}
}

// A sweep is one query or fix, through all the requests that it takes.
type sweep struct {
	client *Client
	path   string
	header http.Header
	body   any
	query  *api.Query // within body
	yield  func(TenantResult, error) bool
}

var (
	errCutShort = errors.New("the answer was cut short")
	resumptions = backoff.Policy{First: 20 * time.Millisecond, Last: time.Second}
)

func (s *sweep) run(ctx context.Context) {
	err := s.convertArgs()
	if err == nil {
		err = s.request(ctx)
	}
	for failures, stuckAt, since := 1, "", time.Now(); errors.Is(err, errCutShort); failures++ {
		if stuckAt != s.query.After {
			failures, stuckAt, since = 1, s.query.After, time.Now()
		}
		if time.Since(since) > s.client.retryFor {
			break
		}
		if !ctxtime.Sleep(ctx, resumptions.Pause(failures)) {
			err = ctx.Err()
			break
		}
		err = s.request(ctx)
	}
	if err != nil {
		s.yield(TenantResult{After: s.query.After}, err)
	}
}

func (s *sweep) convertArgs() (err error) {
	if !utf8.ValidString(s.query.SQL) {
		return errNotUTF8
	}
	values := make(api.Values, len(s.query.Args))
	for i, arg := range s.query.Args {
		if values[i], err = sqlValue(arg); err != nil {
			return fmt.Errorf("argument %d: %w", i+1, err)
		}
	}
	s.query.Args = values
	return nil
}

// request returns nil once the query is done, or its caller wants no more.
func (s *sweep) request(ctx context.Context) error {
	body, err := json.Marshal(s.body)
	if err != nil {
		return err
	}
	reply, err := s.client.sender.Send(ctx, &delivery.Request{
		Method: http.MethodPost, Path: s.path, Token: s.client.token, Header: s.header, Body: body, Repeatable: true, Kind: delivery.Download,
	})
	if err != nil {
		return err
	}
	answer := reply.Open()
	defer answer.Close()
	for lines := bufio.NewReaderSize(answer, 64<<10); ; {
		var line api.QueryLine
		text, err := lines.ReadBytes('\n')
		if err != nil {
			return fmt.Errorf("%w: %w", errCutShort, err)
		}
		if err := json.Unmarshal(text, &line); err != nil {
			return fmt.Errorf("%w: %w", errMalformed, err)
		}
		if more, err := s.take(&line); !more {
			return err
		}
	}
}

func (s *sweep) take(line *api.QueryLine) (more bool, _ error) {
	var failure error
	if line.Error != "" {
		failure = &Error{Code: line.Code, Message: strings.TrimPrefix(line.Error, string(line.Code)+": ")}
	}
	switch {
	case line.Tenant != "":
		_, migrations, _ := strings.Cut(s.query.After, "@")
		s.query.After = line.Tenant + "@" + migrations
		return s.yield(tenantResult(line, s.query.After), failure), nil
	case line.Code == api.Unavailable:
		return false, fmt.Errorf("%w: %w", errCutShort, failure)
	case line.After != "":
		s.query.After = line.After
	}
	return !line.Done && failure == nil, failure
}

func tenantResult(line *api.QueryLine, after string) TenantResult {
	r := TenantResult{Tenant: line.Tenant, Already: line.Already, Recalled: line.Recalled, Lacks: line.Lacks, After: after}
	r.Columns, r.Rows = line.Columns, make([]Row, len(line.Rows))
	for i, values := range line.Rows {
		r.Rows[i].Values = values
	}
	if line.TXID != nil {
		r.TXID = *line.TXID
	}
	if line.Changes != nil {
		r.RowsAffected = *line.Changes
	}
	return r
}
