package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/clients/collect"
	"paddock/internal/clients/shell"
)

// A queryOutput takes each tenant's result or error.
type queryOutput interface {
	Add(r client.TenantResult, failure error) error
	Close(done bool) error
}

// A queryReport counts what a query or a fix has done, and says so.
type queryReport struct {
	*queryFlags
	out     queryOutput
	notes   io.Writer
	json    bool     // so tenants may have different columns, and errors need no note
	columns []string // the first tenant's

	answered, failed          atomic.Int64
	already, changed, changes int64
}

func (q *queryFlags) run(cmd *cobra.Command, c *client.Client, json bool) error {
	report := &queryReport{queryFlags: q, notes: cmd.ErrOrStderr(), json: json}
	if err := report.open(cmd.Context(), c, cmd.OutOrStdout()); err != nil {
		return err
	}
	ctx, release := untilHangUp(cmd.Context())
	defer release()
	results, began := c.QueryTenants(ctx, q.Query), time.Now()
	if q.write {
		results = c.FixTenants(ctx, q.Fix)
	}
	stop := showProgress(cmd, func() string {
		return fmt.Sprintf("%d tenants have answered and %d have failed, in %.0f s", report.answered.Load(), report.failed.Load(), time.Since(began).Seconds())
	})
	unfinished, unwritten := report.follow(results)
	stop()
	if err := cmp.Or(unwritten, report.out.Close(unfinished == nil && unwritten == nil)); err != nil {
		return err
	}
	if unfinished != nil && ctx.Err() != nil {
		unfinished = errors.New("interrupted")
	}
	if code := client.Code(unfinished); unfinished != nil && q.write && !q.DryRun && (code == "" || report.answered.Load() > 0) {
		unfinished = fmt.Errorf("%w\nTenants that weren't reported may have had the fix too. Running it again is safe", unfinished)
	}
	return report.conclude(unfinished)
}

func (p *queryReport) open(ctx context.Context, c *client.Client, stdout io.Writer) error {
	switch {
	case p.json:
		p.out = linesOutput{json.NewEncoder(stdout), p.write}
	case p.into == "":
		mode := shell.EitherCSV
		if isTerminal(stdout) {
			mode = "table"
		}
		out := &rowsOutput{Rows: shell.NewRows(stdout, cmp.Or(p.mode, mode))}
		if p.out = out; p.DryRun {
			out.fix = "dry run"
		} else if p.write {
			out.fix = "applied"
		}
	default:
		now, err := clusterTime(ctx, c)
		if err != nil {
			return err
		}
		file, err := collect.Open(p.into, now.Cluster, p.Fix)
		if err != nil {
			return err
		}
		if file.Answered+file.Failed > 0 {
			fmt.Fprintf(p.notes, "Resuming the query that began at %s, after %d tenants.\n", file.Began, file.Answered+file.Failed)
		}
		p.out, p.After, p.columns, p.Run = file, file.After, file.Columns, file.Run
		p.already, p.changed, p.changes = file.Already, file.Changed, file.Changes
		p.answered.Store(file.Answered)
		p.failed.Store(file.Failed)
	}
	return nil
}

func (p *queryReport) follow(results iter.Seq2[client.TenantResult, error]) (unfinished, unwritten error) {
	for r, failure := range results {
		if r.Tenant == "" {
			return failure, nil
		}
		if len(p.columns) == 0 {
			p.columns = r.Columns
		}
		if !p.json && len(r.Columns) > 0 && !slices.Equal(r.Columns, p.columns) {
			failure = fmt.Errorf("the SQL ran, but its rows are left out, since they have the columns %q, and other tenants' have %q", r.Columns, p.columns)
		}
		if err := p.out.Add(r, failure); err != nil {
			return nil, err
		}
		p.After = r.After
		p.count(r, failure)
	}
	return nil, nil
}

func (p *queryReport) count(r client.TenantResult, failure error) {
	switch {
	case p.json:
	case failure != nil:
		fmt.Fprintf(p.notes, "%s: %s\n", r.Tenant, printable(failure.Error()))
	case r.Recalled && p.into != "":
		fmt.Fprintf(p.notes, "%s was changed just before a failure, so any rows that its script returned are missing.\n", r.Tenant)
	case r.Lacks != "":
		fmt.Fprintf(p.notes, "%s lacks the migration %s.\n", r.Tenant, r.Lacks)
	}
	if failure != nil {
		p.failed.Add(1)
		return
	}
	if p.answered.Add(1); r.Already {
		p.already++
	} else if r.RowsAffected > 0 {
		p.changed, p.changes = p.changed+1, p.changes+r.RowsAffected
	}
}

func (p *queryReport) conclude(unfinished error) error {
	answered, failed := p.answered.Load(), p.failed.Load()
	if unfinished != nil && answered+failed == 0 {
		return unfinished
	}
	if verb := "changed"; p.write {
		if p.DryRun {
			verb = "would change"
		}
		fmt.Fprintf(p.notes, "The fix %s %d rows, in %d of %d tenants. %d had it already.\n", verb, p.changes, p.changed, answered+failed, p.already)
	}
	switch {
	case unfinished != nil && p.into != "":
		return fmt.Errorf("%w\nThe result is incomplete, and is in %s. Run the same command to resume", unfinished, collect.Unfinished(p.into))
	case unfinished != nil:
		return fmt.Errorf("%w\nThe result is incomplete. For the rest, run the same command with --after %s", unfinished, p.After)
	case failed > 0:
		return fmt.Errorf("the result is incomplete: %d of %d tenants failed", failed, answered+failed)
	case answered == 0 && p.After == "" && p.Prefix != "":
		return fmt.Errorf("no tenant's name starts with %s, apart from any branch's", p.Prefix)
	case p.into != "":
		fmt.Fprintf(p.notes, "Wrote %s. The rows of %d tenants are in its table \"results\".\n", p.into, answered)
	}
	return nil
}

// A linesOutput prints a line of JSON for each tenant.
type linesOutput struct {
	*json.Encoder
	fix bool
}

func (o linesOutput) Add(r client.TenantResult, failure error) error {
	if failure != nil {
		return o.Encode(api.QueryLine{Tenant: r.Tenant, Code: client.Code(failure), Error: failure.Error()})
	}
	line := api.QueryLine{Tenant: r.Tenant, TXID: &r.TXID, Columns: r.Columns, Rows: make(api.Rows, len(r.Rows)), Already: r.Already, Recalled: r.Recalled, Lacks: r.Lacks}
	for i, row := range r.Rows {
		line.Rows[i] = row.Values
	}
	if o.fix {
		line.Changes = &r.RowsAffected
	}
	return o.Encode(line)
}

func (linesOutput) Close(bool) error { return nil }

// A rowsOutput prints a query's rows behind their tenants' names, or what a fix did to each tenant.
type rowsOutput struct {
	*shell.Rows
	fix    string // what it is to a tenant that didn't have it, or "" for a query
	headed bool
}

func (o *rowsOutput) Add(r client.TenantResult, failure error) (err error) {
	if outcome := o.fix; outcome != "" {
		if r.Already {
			outcome = "had it already"
		}
		r.Columns, r.Rows = []string{"changes", "fix"}, []client.Row{{Values: []any{r.RowsAffected, outcome}}}
	}
	if failure == nil && !o.headed {
		o.headed, err = true, o.Head(append([]string{"tenant"}, r.Columns...))
	}
	for i := 0; failure == nil && err == nil && i < len(r.Rows); i++ {
		err = o.Row(append([]any{r.Tenant}, r.Rows[i].Values...))
	}
	return err
}

func (o *rowsOutput) Close(bool) error { return o.Flush() }
