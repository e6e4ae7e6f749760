package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "retention [DURATION]",
		Short: "Show or set how far back tenants can be forked and restored",
		Example: `  paddock retention
  paddock retention 30d`,
	}
	addYesFlag(cmd)
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		settings, err := c.Settings(cmd.Context())
		if err != nil {
			return err
		}
		if len(args) == 1 {
			retention, err := parseDuration(args[0])
			if err != nil || retention < time.Second {
				return fmt.Errorf("%q is not a retention: write it like 12h or 30d", args[0])
			}
			if retention < time.Duration(settings.RetentionS)*time.Second {
				warning := fmt.Sprintf("This deletes every tenant's history from before %s, for good.", humanize.Time(time.Now().Add(-retention)))
				if err := confirm(cmd, warning, args[0]); err != nil {
					return err
				}
			}
			settings.RetentionS = int64(retention.Seconds())
			if err := c.SetSettings(cmd.Context(), api.Settings{RetentionS: settings.RetentionS}); err != nil {
				return err
			}
		}
		return conn.printLine(cmd, settings, "History is kept for %s.", time.Duration(settings.RetentionS)*time.Second)
	}))
}
