package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "clients",
		Short: "See which client libraries are refused, and allow one",
		Long: `Some client libraries can lose data or answer wrongly with no error, in calls that look like correct ones.
Paddock refuses those libraries, or just those calls, unless you allow them for the whole cluster.`,
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.clientsList(),
		conn.clientsDecide(api.Allow, "Serve a client that is refused, and accept its faults"),
		conn.clientsDecide(api.Refuse, "Refuse a client again, or before 'upgrade finish' would")))
}

func (conn *connection) clientsList() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "list",
		Short:   "Show each refusal, whether it is in force, and when a call last met it",
		Example: "  paddock clients list",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		var list api.ClientList
		if err := c.Call(cmd.Context(), http.MethodGet, "/v1/clients", nil, &list); err != nil {
			return err
		}
		return conn.print(cmd, list, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tSTATE\tLAST USE\tCOVERS")
			for _, r := range list.Clients {
				use := "-"
				if !r.LastUse.Time.IsZero() {
					use = r.LastUse.Time.Format(time.RFC3339) + " on " + r.LastUse.Tenant
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", r.Name, stateOfClient(r), use, r.Covers)
			}
		})
	})
}

func stateOfClient(r api.ClientRule) string {
	if r.Refused {
		return "refused"
	}
	return "allowed"
}

func (conn *connection) clientsDecide(decision api.Decision, short string) *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     string(decision) + " NAME",
		Short:   short,
		Example: "  paddock clients " + string(decision) + " libsql",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		var r api.ClientRule
		if err := c.Call(cmd.Context(), http.MethodPut, "/v1/clients/"+url.PathEscape(args[0]), api.ClientDecision{Decision: decision}, &r); err != nil {
			return err
		}
		if r.Refused {
			return conn.printLine(cmd, r, "Paddock now refuses %s.", r.Covers)
		}
		return conn.printLine(cmd, r, "Paddock now serves %s. The risk is that %s, with no error. `paddock clients refuse %s` undoes this.", r.Covers, r.Fault, r.Name)
	})
}
