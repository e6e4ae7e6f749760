package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/ctxtime"
)

func init() {
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether the cluster is healthy, and what to do if not",
		Long:  "Say whether the cluster can lose one more node, or a whole zone, and what to do if not.",
		Example: `  paddock status
  paddock status --wait 5m && systemctl restart paddock
  paddock status --wait 5m --redundant && paddock node remove worker-2`,
	}
	cmd.Flags().DurationVar(&wait, "wait", 0, "wait this long until all is well, with every node up, and fail if it isn't")
	redundant := cmd.Flags().Bool("redundant", false, "succeed only if one more node may fail, even if a worker is down")
	all := cmd.Flags().Bool("all-tenants", false, "name every tenant that a problem concerns, and not only the first few")
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		reached := func(s api.Status) bool { return s.Redundant && (*redundant || len(s.Problems) == 0) }
		stop := showWaiting(cmd, "Waiting")
		status, err := await(cmd.Context(), wait, c.Status, reached)
		stop()
		if err != nil {
			return err
		}
		err = conn.print(cmd, status, func(w io.Writer) {
			fmt.Fprintln(w, status.Summary)
			fmt.Fprintln(w, status.ZoneSummary)
			if !status.LastBackup.IsZero() {
				fmt.Fprintf(w, "The last backup is %s old.\n", time.Since(status.LastBackup).Round(time.Second))
			}
			if lag := status.BackupLag; lag != nil && !lag.Until.IsZero() {
				fmt.Fprintf(w, "The continuous backup has every commit from before %s, %.0f s ago.\n", lag.Until.Format(time.RFC3339), math.Ceil(lag.Seconds))
			}
			printEncryption(w, status)
			for _, problem := range status.Problems {
				fmt.Fprintf(w, "\n- %s\n  %s\n", problem.What, problem.Do)
				if *all && len(problem.Tenants) > 0 {
					fmt.Fprintf(w, "    %s\n", strings.Join(problem.Tenants, "\n    "))
				}
			}
			for _, hint := range status.Hints {
				fmt.Fprintf(w, "\nHint: %s\n  %s\n", hint.What, hint.Do)
			}
		})
		if (cmd.Flag("wait").Changed || *redundant) && !reached(status) {
			return errors.Join(err, fmt.Errorf("the cluster still has problems after %s", wait))
		}
		return err
	}))
}

// await asks until it likes the answer, or the limit has passed. It also outlasts a time in which no worker answers, as while a cluster starts.
func await[T any](ctx context.Context, limit time.Duration, ask func(context.Context) (T, error), reached func(T) bool) (T, error) {
	for start := time.Now(); ; {
		status, err := ask(ctx)
		refused := client.Code(err) != "" && client.Code(err) != api.Unavailable || errors.As(err, new(x509.UnknownAuthorityError))
		if reached(status) || refused || time.Since(start) >= limit {
			return status, err
		}
		if !ctxtime.Sleep(ctx, 250*time.Millisecond) {
			return status, context.Cause(ctx)
		}
	}
}
