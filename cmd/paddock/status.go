package main

import (
	"context"
	"errors"
	"fmt"
	"io"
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
		Long:  "Say whether the cluster can lose one more node, and what to do if not.",
		Example: `  paddock status
  paddock status --wait 5m && systemctl restart paddock`,
	}
	cmd.Flags().DurationVar(&wait, "wait", 0, "wait this long for the cluster to be redundant, and fail if it isn't")
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		stop := showWaiting(cmd, "Waiting")
		status, err := awaitRedundant(cmd.Context(), c, time.Now().Add(wait))
		if stop(); err != nil {
			return err
		}
		err = conn.print(cmd, status, func(w io.Writer) {
			fmt.Fprintln(w, status.Summary)
			for _, problem := range status.Problems {
				fmt.Fprintf(w, "\n- %s\n  %s\n", problem.What, problem.Do)
			}
		})
		if wait > 0 && !status.Redundant {
			return errors.Join(err, fmt.Errorf("the cluster is not redundant after %s", wait))
		}
		return err
	}))
}

// awaitRedundant also outlasts a time in which no worker answers, as while a cluster starts.
func awaitRedundant(ctx context.Context, c *client.Client, deadline time.Time) (api.Status, error) {
	for {
		status, err := c.Status(ctx)
		refused := client.Code(err) != "" && client.Code(err) != api.Unavailable
		if status.Redundant || refused || time.Now().After(deadline) {
			return status, err
		}
		if !ctxtime.Sleep(ctx, 250*time.Millisecond) {
			return status, context.Cause(ctx)
		}
	}
}
