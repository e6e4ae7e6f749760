package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/client"
)

const (
	restoresAtOnce = 64
	// mostSilent is how many tenants in a row may get no answer from Paddock before the rest are left for another run.
	mostSilent = restoresAtOnce
)

// manyTenants chooses those that one `paddock tenant restore` takes back.
type manyTenants struct {
	api.TenantFilter
	all       bool
	list, log string
}

func (conn *connection) tenantRestore() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore [TENANT]",
		Short: "Bring back the earlier content of one tenant, or of many",
		Long: `Bring back a tenant's earlier content, as one new commit. Its name and tokens stay, and another restore can undo it.
For many tenants, give a time and a log. If the command is interrupted, run it again with that log: it restores no tenant twice.`,
		Example: `  paddock tenant restore acme --at-txid 1041
  paddock tenant restore acme --at-time 2027-01-05T09:30:00Z
  paddock tenant restore acme@2026-12
  paddock tenant restore --tenants affected.txt --at-time 2027-01-05T09:30:00Z --log restore.jsonl`,
	}
	point := addPointFlags(cmd)
	var many manyTenants
	cmd.Flags().StringVar(&many.list, "tenants", "", "restore the tenants in this `file`, one on each line, or - for standard input")
	cmd.Flags().StringVar(&many.Group, "group", "", "restore the tenants of this group, apart from branches")
	cmd.Flags().StringVar(&many.Prefix, "prefix", "", "restore the tenants whose names start with this, apart from branches")
	cmd.Flags().BoolVar(&many.all, "all", false, "restore every tenant, apart from branches")
	cmd.Flags().StringVar(&many.log, "log", "", "for many tenants, the `file` that notes each one, with the txid that undoes its restore")
	addYesFlag(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		one := len(args) == 1
		switch {
		case countTrue(one, many.all, many.Group != "", many.Prefix != "", many.list != "") != 1:
			return errors.New("name one tenant, or choose many with exactly one of --tenants, --group, --prefix and --all")
		case !cmd.Flag("at-txid").Changed && !cmd.Flag("at-time").Changed && (!one || !api.IsPast(args[0])):
			return errors.New("say what to restore, with --at-txid, --at-time or a name like TENANT@TAG")
		case one && many.log != "":
			return errors.New("--log is for many tenants")
		case !one && cmd.Flag("at-txid").Changed:
			return errors.New("each tenant has txids of its own, so give --at-time")
		case !one && many.log == "":
			return errors.New("give --log FILE, with which you can resume the command, or undo it")
		}
		name, at, err := pointIn(strings.Join(args, ""), point, c)
		if err != nil {
			return err
		}
		if !one {
			return many.restore(cmd, conn, c, *at.AtTime)
		}
		stop := showWaiting(cmd, "Restoring")
		t, err := c.RestoreTenant(cmd.Context(), name, at)
		stop()
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "Restored %s. It is now at txid %d.%s", t.Name, t.TXID, heldNote(t))
	})
}

func (m manyTenants) names(ctx context.Context, c *client.Client, listed []string) iter.Seq2[string, error] {
	if m.list == "" {
		return func(yield func(string, error) bool) {
			for t, err := range c.TenantsWhere(ctx, m.TenantFilter) {
				if !t.Branch && !yield(t.Name, err) {
					return
				}
			}
		}
	}
	return func(yield func(string, error) bool) {
		for _, name := range listed {
			if !yield(name, nil) {
				return
			}
		}
	}
}

func (m manyTenants) restore(cmd *cobra.Command, conn *connection, c *client.Client, at time.Time) (err error) {
	var listed []string
	if m.list != "" {
		if listed, err = readNames(m.list, cmd.InOrStdin()); err != nil {
			return err
		}
		listed = slices.Compact(slices.Sorted(slices.Values(listed)))
	}
	now, err := clusterTime(cmd.Context(), c)
	if err != nil {
		return err
	}
	if err := confirm(cmd, "Every chosen tenant goes back to that time.", "restore"); err != nil {
		return err
	}
	log, err := openRestoreLog(m.log, restoreOrder{
		Cluster: now.Cluster, Asked: cmd.Flag("at-time").Value.String(), AtTime: at.UTC(), Began: now.Time.UTC(),
		Choice: fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", m.Group, m.Prefix, listed))),
	})
	if err != nil {
		return fmt.Errorf("--log %s: %w", m.log, err)
	}
	run := &manyRestores{client: c, log: log, complain: cmd.PrintErrln}
	stop := showProgress(cmd, func() string { return fmt.Sprintf("Restored %d tenants", run.restored.Load()) })
	err = run.each(cmd.Context(), m.names(cmd.Context(), c, listed))
	err = errors.Join(err, log.close(err == nil && run.failed == 0))
	stop()
	restored, held := run.restored.Load(), run.held.Load()
	if err == nil && run.failed > 0 {
		err = fmt.Errorf("%d failed", run.failed)
	} else if err == nil && restored == 0 {
		return errors.New("that chooses no tenant")
	}
	if err != nil {
		return fmt.Errorf("%d tenants are restored, and the same command goes on with the others: %w", restored, err)
	}
	note := ""
	if earlier := run.earlier.Load(); earlier > 0 {
		note = fmt.Sprintf(" The log had %d of them already, which were left as they are.", earlier)
	}
	if held > 0 {
		note += fmt.Sprintf(" %d of them went back to before a migration, and are held: see `paddock migrate status`.", held)
	}
	return conn.printLine(cmd, map[string]any{"restored": restored, "held": held, "at_time": log.AtTime},
		"Restored %d tenants to %s.%s", restored, log.AtTime.Format(time.RFC3339Nano), note)
}

// manyRestores is one run of the command.
type manyRestores struct {
	client                  *client.Client
	log                     *restoreLog
	restored, held, earlier atomic.Int64

	mu             sync.Mutex
	complain       func(...any)
	failed, silent int
}

func (r *manyRestores) each(ctx context.Context, names iter.Seq2[string, error]) error {
	group, ctx := errgroup.WithContext(client.WithKey(ctx, r.log.Key))
	group.SetLimit(restoresAtOnce)
	for name, err := range names {
		if err != nil || ctx.Err() != nil {
			return cmp.Or(group.Wait(), err, ctx.Err())
		}
		group.Go(func() error { return r.one(ctx, name) })
	}
	return group.Wait()
}

// one returns an error only if the whole run had better stop.
func (r *manyRestores) one(ctx context.Context, name string) error {
	held, done := r.log.earlier[name]
	if done {
		r.earlier.Add(1)
	} else {
		t, err := r.client.RestoreTenant(ctx, name, api.Point{AtTime: &r.log.AtTime})
		r.mu.Lock()
		defer r.mu.Unlock()
		if err != nil {
			return cmp.Or(ctx.Err(), r.fail(name, err))
		}
		if err := r.log.add(t); err != nil {
			return err
		}
		held, r.silent = t.Held != "", 0
	}
	if r.restored.Add(1); held {
		r.held.Add(1)
	}
	return nil
}

func (r *manyRestores) fail(name string, err error) error {
	r.complain(name+":", err)
	r.failed++
	switch client.Code(err) {
	case api.Unauthorized, api.Forbidden:
		return err
	case "", api.Unavailable:
		if r.silent++; r.silent >= mostSilent {
			return err
		}
	}
	return nil
}
