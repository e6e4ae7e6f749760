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
		Use:   "changes TENANT",
		Short: "Print a tenant's changes",
		Long: `Print a tenant's commits as lines of JSON, with the rows before and after. With no --after, it starts with all the rows that the tenant has now.

To go on later, pass the last cursor that was printed to --after.`,
		Example: `  paddock changes acme --after 0
  paddock changes acme --after now --follow`,
	}
	var o client.ChangeOptions
	cmd.Flags().StringVar(&o.After, "after", "", "start after this `cursor`, or now, or 0 for the very beginning")
	cmd.Flags().BoolVar(&o.Follow, "follow", false, "keep waiting for more")
	root.AddCommand(addConnectFlags(cmd).command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		return printFeed(cmd.OutOrStdout(), o.Follow, c.Tenant(args[0]).Changes(cmd.Context(), o), func(e api.Change) string { return e.Cursor })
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
