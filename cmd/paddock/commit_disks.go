package main

import (
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

const commitDisksHelp = "set how many disks a commit waits for, as 'paddock commit-disks' does: 2 or 3"

func init() {
	cmd := &cobra.Command{
		Use:   "commit-disks [2|3]",
		Short: "Show or set how many workers' disks a commit waits for",
		Long: `Show or set how many of a tenant's three workers must have a commit on disk before it is answered.
With 2, the default, a tenant waits after a power cut until all three are back or removed. With 3, any two of them
carry on by themselves. Commits and reads then take longer, and stop if a standby is lost while storage is down.
This covers only workers that lose power at the same moment.`,
		Example: "  paddock commit-disks\n  paddock commit-disks 3",
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		var settings api.Settings
		if len(args) == 0 {
			settings, err = c.Settings(cmd.Context())
		} else if disks, valid := map[string]int{"2": 2, "3": 3}[args[0]]; valid {
			err = c.Call(cmd.Context(), http.MethodPut, "/v1/settings", api.Settings{CommitDisks: disks}, &settings)
		} else {
			err = fmt.Errorf("%q is neither 2 nor 3", args[0])
		}
		if err != nil {
			return err
		}
		return conn.printLine(cmd, settings, "A commit waits for %d disks.", settings.CommitDisks)
	}))
}
