package main

import (
	"errors"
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
		Short: "Show or set how far back tenants can be read, forked and restored",
		Example: `  paddock retention
  paddock retention 30d
  paddock retention 90d --group books`,
	}
	group := cmd.Flags().String("group", "", "the `group` whose own retention is meant")
	inherit := cmd.Flags().Bool("inherit", false, "have that group follow the cluster's retention again")
	addYesFlag(cmd)
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if *inherit && (*group == "" || len(args) > 0) {
			return errors.New("--inherit needs --group, and no duration")
		}
		settings, err := c.Settings(cmd.Context())
		if err != nil {
			return err
		}
		asked := settings.RetentionS
		if len(args) == 1 {
			retention, err := parseDuration(args[0])
			if err != nil || retention < time.Second {
				return fmt.Errorf("%q is not a retention: write it like 12h or 30d", args[0])
			}
			asked = int64(retention.Seconds())
		}
		if *group != "" {
			return conn.groupRetention(cmd, c, *group, args, *inherit, asked)
		}
		if len(args) == 1 {
			if err := confirmRetention(cmd, "every tenant's history", settings.RetentionS, asked, args[0]); err != nil {
				return err
			}
			if err := c.SetSettings(cmd.Context(), api.Settings{RetentionS: asked}); err != nil {
				return err
			}
			settings.RetentionS = asked
		}
		return conn.printLine(cmd, settings, "History is kept for %s.", time.Duration(settings.RetentionS)*time.Second)
	}))
}

// confirmRetention asks before one is lowered.
func confirmRetention(cmd *cobra.Command, whose string, now, asked int64, word string) error {
	if asked >= now {
		return nil
	}
	return confirm(cmd, fmt.Sprintf("This deletes %s from before %s, for good.", whose, humanize.Time(time.Now().Add(-time.Duration(asked)*time.Second))), word)
}

func (conn *connection) groupRetention(cmd *cobra.Command, c *client.Client, group string, args []string, inherit bool, asked int64) error {
	kept, err := c.GroupRetention(cmd.Context(), group)
	if err == nil && (inherit || len(args) == 1) {
		to := api.GroupRetention{Inherited: inherit}
		if !inherit {
			to.RetentionS = asked
		}
		if err = confirmRetention(cmd, "the history of the group's tenants", kept.RetentionS, asked, group); err == nil {
			kept, err = c.SetGroupRetention(cmd.Context(), group, to)
		}
	}
	if err != nil {
		return err
	}
	whose := "its own"
	if kept.Inherited {
		whose = "the cluster's"
	}
	return conn.printLine(cmd, kept, "The history of %s is kept for %s, which is %s retention.", group, time.Duration(kept.RetentionS)*time.Second, whose)
}
