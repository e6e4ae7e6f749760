package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{Use: "node", Short: "List, drain and remove nodes, and add stores"}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.nodeList(), conn.nodeCanStop(), conn.nodeDrain(), conn.nodeUndrain(), conn.nodeRemove(), conn.nodeAddStores()))
}

func (conn *connection) nodeList() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "list",
		Short:   "List the nodes, with their state and load",
		Example: "  paddock node list",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		nodes, err := c.Nodes(cmd.Context())
		if err != nil {
			return err
		}
		return conn.print(cmd, api.NodeList{Nodes: nodes}, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tROLE\tSTATE\tDOMAIN\tWRITES\tSTANDS BY\tCOMMITS/S\tURL\tVERSION")
			for _, n := range nodes {
				load := "-\t-\t-"
				if n.Role == api.RoleWorker {
					load = fmt.Sprintf("%d\t%d\t%.0f", n.OpenTenants, n.StandingBy, n.CommitsPerS)
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", n.Name, n.Role, n.State, n.Domain, load, cmp.Or(n.URL, "-"), cmp.Or(n.Version, "-"))
			}
			for _, n := range nodes {
				if n.Trouble != "" {
					fmt.Fprintf(w, "Store %s: %s. `paddock status` says what to do.\n", n.Name, n.Trouble)
				}
			}
		})
	})
}

func (conn *connection) nodeDrain() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "drain NODE",
		Short:   "Hand all of a worker's tenants to others, and keep it empty",
		Example: "  paddock node drain worker-2",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		stop := showProgress(cmd, func() string { return drainStatus(cmd.Context(), c, args[0]) })
		err := c.DrainNode(cmd.Context(), args[0])
		stop()
		if err != nil {
			return err
		}
		return conn.printDone(cmd, "%[1]s is drained, and safe to stop. `paddock node undrain %[1]s` puts it back to work.", args[0])
	})
}

func drainStatus(ctx context.Context, c *client.Client, name string) string {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	nodes, _ := c.Nodes(ctx) // the drain itself reports a failure
	for _, n := range nodes {
		if n.Name == name {
			return fmt.Sprintf("Draining: it still writes %d tenants, and stands by for %d", n.OpenTenants, n.StandingBy)
		}
	}
	return "Draining"
}

func (conn *connection) nodeUndrain() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "undrain NODE",
		Short:   "Let a drained worker take tenants again",
		Example: "  paddock node undrain worker-2",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := c.UndrainNode(cmd.Context(), args[0]); err != nil {
			return err
		}
		return conn.printDone(cmd, "%s takes tenants again.", args[0])
	})
}

func (conn *connection) nodeRemove() *cobra.Command {
	var options api.RemoveNode
	cmd := conn.command(&cobra.Command{
		Use:   "remove NODE...",
		Short: "Declare nodes gone for good",
		Long: `Declare nodes gone for good, one after the other. Their names can never rejoin.

If one may hold the last copy of some commits, the command names the tenants and stops.
Bring the node back if you can. Otherwise add --accept-loss.`,
		Example: "  paddock node remove worker-2",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := confirm(cmd, "A node that is removed can never rejoin under its name.", strings.Join(args, " ")); err != nil {
			return err
		}
		for i, name := range args {
			stop := showWaiting(cmd, "Removing")
			err := c.RemoveNode(cmd.Context(), name, options)
			stop()
			if err != nil && i > 0 {
				return fmt.Errorf("removed %s, but not %s: %w", strings.Join(args[:i], ", "), name, err)
			} else if err != nil {
				return err
			}
		}
		return conn.printDone(cmd, "Removed %s.", strings.Join(args, ", "))
	})
	cmd.Flags().BoolVar(&options.AcceptLoss, "accept-loss", false, "go on even if acknowledged commits may be lost")
	addYesFlag(cmd)
	return cmd
}

func (conn *connection) nodeAddStores() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "add-stores NODE NODE NODE [NODE] [NODE] [NODE]",
		Short:   "Add running stores as a group, which takes its share of the tenants",
		Long:    "Add three or six running stores as a group, which takes its share of the tenants. Of six, name the three that hold the files first.",
		Example: "  paddock node add-stores store-3 store-4 store-5",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := c.AddStoreGroup(cmd.Context(), args); err != nil {
			return err
		}
		return conn.printDone(cmd, "Added the group. Tenants move to it in the background: see `paddock status`.")
	})
}
