package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "changes [TENANT]",
		Short: "Print a tenant's changes, or which tenants have changed",
		Long: `Print a tenant's commits as lines of JSON, with who made each, and the rows before and after. With no --after, it starts with all the rows that the tenant has now.
With --all, print which tenants are created, changed and deleted instead. With no --after, that starts by naming every tenant.

To go on later, pass the last cursor that was printed to --after.`,
		Example: `  paddock changes acme --after 0
  paddock changes acme --after now --follow
  paddock changes --all --follow`,
	}
	var o client.NoticeOptions
	var all bool
	cmd.Flags().StringVar(&o.After, "after", "", "start after this `cursor`, or now; for one tenant, also 0 for its creation")
	cmd.Flags().BoolVar(&o.Follow, "follow", false, "keep waiting for more")
	cmd.Flags().BoolVar(&all, "all", false, "name the tenants that change, in place of one tenant's rows")
	cmd.Flags().StringVar(&o.Part, "part", "", "with --all, take one `share` of the tenants, such as 2/8 for the second of eight")
	root.AddCommand(addConnectFlags(cmd).command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		switch {
		case all == (len(args) == 1):
			return errors.New("give either a tenant or --all")
		case all:
			return printFeed(cmd.OutOrStdout(), o.Follow, c.ChangedTenants(cmd.Context(), o), func(n api.Notice) string { return n.Cursor })
		case o.Part != "":
			return errors.New("--part divides the tenants, so it goes with --all")
		}
		rows := c.Tenant(args[0]).Changes(cmd.Context(), client.ChangeOptions{After: o.After, Follow: o.Follow})
		return printFeed(cmd.OutOrStdout(), o.Follow, rows, func(e api.Change) string { return e.Cursor })
	}))
}

// printFeed writes a feed's events, as soon as each cursor comes. An interrupt is how one that is followed ends.
func printFeed[Event any](to io.Writer, follow bool, events iter.Seq2[Event, error], cursor func(Event) string) error {
	out := bufio.NewWriter(to)
	lines := json.NewEncoder(out)
	for e, err := range events {
		if follow && errors.Is(err, context.Canceled) {
			break
		}
		if err == nil {
			err = lines.Encode(e)
		}
		if err == nil && cursor(e) != "" {
			err = out.Flush()
		}
		if err != nil {
			_ = out.Flush() // so that the last line is whole
			return err
		}
	}
	return out.Flush()
}
