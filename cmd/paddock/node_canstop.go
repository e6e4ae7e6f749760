package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func (conn *connection) nodeCanStop() *cobra.Command {
	var wait bool
	cmd := conn.command(&cobra.Command{
		Use:   "can-stop NAME|DOMAIN [LIMIT]",
		Short: "Say whether a node, or a whole failure domain, may stop now",
		Long: `Succeed only if the node, or all the nodes of the failure domain, may stop now, with no tenant, group of stores
or majority of coordinators left waiting. Otherwise say why not. It reserves nothing, so run one roll at a time.
A domain can be any leading part of a path, such as zone-b or zone-b/rack-3.`,
		Example: `  paddock node can-stop worker-2
  paddock node can-stop zone-b --wait && systemctl restart paddock
  paddock node can-stop zone-b/rack-3 --wait 5m`,
	}, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		var limit time.Duration
		if len(args) > 1 {
			if limit, err = time.ParseDuration(args[1]); err != nil || !wait {
				return errors.New("give one node or domain, and after --wait, perhaps a time such as 5m")
			}
		} else if wait {
			limit = math.MaxInt64
		}
		stop := showWaiting(cmd, "Waiting")
		answer, err := await(cmd.Context(), limit, func(ctx context.Context) (api.CanStop, error) { return c.CanStop(ctx, args[0]) },
			func(a api.CanStop) bool { return a.OK })
		stop()
		if err != nil {
			return err
		}
		err = conn.print(cmd, answer, func(w io.Writer) {
			if answer.OK {
				fmt.Fprintf(w, "These may stop now: %s.\n", strings.Join(answer.Nodes, ", "))
			}
			for _, problem := range answer.Problems {
				fmt.Fprintf(w, "- %s\n  %s\n", problem.What, problem.Do)
			}
		})
		if !answer.OK {
			return errors.Join(err, fmt.Errorf("%s can't stop now", args[0]))
		}
		return err
	})
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until it may, or for the LIMIT that follows, such as 5m")
	return cmd
}
