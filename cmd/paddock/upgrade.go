package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/level"
)

func init() {
	cmd := &cobra.Command{Use: "upgrade", Short: "Follow an upgrade, and finish it"}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.upgradeStatus(), conn.upgradeFinish(), conn.upgradeOffline()))
}

func (conn *connection) upgradeStatus() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "status",
		Short:   "Show the cluster's level, and each node's release",
		Example: "  paddock upgrade status",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		u, err := c.Upgrade(cmd.Context())
		if err != nil {
			return err
		}
		return conn.print(cmd, u, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tROLE\tRELEASE\tCAN RUN AT")
			for _, n := range u.Nodes {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", n.Name, n.Role, cmp.Or(n.Version, "-"), levelsOf(n))
			}
			fmt.Fprintf(w, "\n%s\n", u.Summary)
		})
	})
}

func levelsOf(n api.NodeRelease) string {
	if n.NewestLevel == 0 {
		return "no answer"
	}
	return level.Range{Oldest: level.Level(n.OldestLevel), Newest: level.Level(n.NewestLevel)}.String()
}

func (conn *connection) upgradeFinish() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster's level, once every node runs the new release",
		Long: `Raise the cluster's level, once every node runs the new release, and otherwise name the nodes that don't.
The new release's formats and features then come into use, so no node can go back to the earlier release.`,
		Example: "  paddock upgrade finish",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		u, err := c.FinishUpgrade(cmd.Context())
		if err != nil {
			return err
		}
		return conn.printLine(cmd, u, "%s", u.Summary)
	})
}
