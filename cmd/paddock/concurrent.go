package main

import (
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "concurrent [on|off]",
		Short: "Show or set whether all tenants' transactions run side by side",
		Long: `Show or set whether BEGIN and BEGIN IMMEDIATE act as BEGIN CONCURRENT for every tenant. A tenant's own
setting comes first, and then its group's. Turn it on only if your applications run a transaction again after SQLITE_BUSY.`,
		Example: "  paddock concurrent\n  paddock concurrent on",
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		var settings api.Settings
		switch {
		case len(args) == 0:
			settings, err = c.Settings(cmd.Context())
		case args[0] == "on", args[0] == "off":
			err = c.Call(cmd.Context(), http.MethodPut, "/v1/settings", api.Settings{Concurrent: new(args[0] == "on")}, &settings)
		default:
			err = fmt.Errorf("%q is neither on nor off", args[0])
		}
		if err != nil {
			return err
		}
		how := map[bool]string{true: "run side by side", false: "write one at a time"}[allConcurrent(settings)]
		return conn.printLine(cmd, settings, "Transactions %s, unless a tenant's or its group's limits say otherwise.", how)
	}))
}

func allConcurrent(s api.Settings) bool { return s.Concurrent != nil && *s.Concurrent }

// concurrentText says whether limits make transactions concurrent, and whose choice that is.
func concurrentText(cmd *cobra.Command, c *client.Client, own, ofGroup api.Limits) string {
	switch {
	case own.Concurrent || own.NotConcurrent:
		return fmt.Sprint(own.Concurrent)
	case ofGroup.Concurrent || ofGroup.NotConcurrent:
		return fmt.Sprint(ofGroup.Concurrent, " (its group's)")
	}
	switch settings, err := c.Settings(cmd.Context()); {
	case err != nil:
		return "as the cluster's setting, which couldn't be read"
	case allConcurrent(settings):
		return "true (the cluster's)"
	}
	return "false"
}
