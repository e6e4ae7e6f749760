package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{
		Use:     "token",
		Short:   "Make and revoke named tokens, which have some of the admin token's rights",
		Example: "  paddock token create sign-ups --scope create,tokens",
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.tokenCreate(), conn.tokenList(), conn.tokenRevoke()), newAuditCommand())
}

func scopeNames(scopes []api.Scope) string {
	names := make([]string, len(scopes))
	for i, scope := range scopes {
		names[i] = string(scope)
	}
	return strings.Join(names, ",")
}

func scopesNamed(names []string) (scopes []api.Scope) {
	for _, name := range names {
		scopes = append(scopes, api.Scope(strings.TrimSpace(name)))
	}
	return scopes
}

func (conn *connection) tokenCreate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Print a new named token",
		Example: `  paddock token create sign-ups --scope create,tokens
  paddock token create nightly --scope backup`,
	}
	names := cmd.Flags().StringSlice("scope", nil, "what it may do: some of "+scopeNames(api.Scopes()))
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		token, err := c.CreateNamedToken(cmd.Context(), args[0], scopesNamed(*names)...)
		if err != nil {
			return err
		}
		return conn.printToken(cmd, token)
	})
}

func (conn *connection) tokenList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the named tokens", Example: "  paddock token list"}
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		tokens, err := c.NamedTokens(cmd.Context())
		if err != nil {
			return err
		}
		return conn.print(cmd, api.NamedTokenList{Tokens: tokens}, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tSCOPES\tCREATED")
			for _, t := range tokens {
				fmt.Fprintf(w, "%s\t%s\t%s\n", t.Name, scopeNames(t.Scopes), t.Created.Format(time.RFC3339))
			}
		})
	})
}

func (conn *connection) tokenRevoke() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "End a named token", Example: "  paddock token revoke sign-ups"}
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := c.RevokeNamedToken(cmd.Context(), args[0]); err != nil {
			return err
		}
		return conn.printDone(cmd, "Revoked %s. The tenants' tokens that it made still work.", args[0])
	})
}

func newAuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Show which token did what, on the whole cluster",
		Long:  "Show administration, exports, SQL sent with an admin or a named token, changes of schema, and refused tokens. With --json, each event is a line.",
		Example: `  paddock audit --tenant acme --since 30d
  paddock audit --by named:sign-ups --since 2027-01-05T00:00:00Z --until 2027-01-06T00:00:00Z`,
	}
	query := addAuditFlags(cmd)
	conn := addConnectFlags(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		q, err := query(func() (time.Time, error) {
			told, err := clusterTime(cmd.Context(), c)
			return told.Time, err
		})
		if err != nil {
			return err
		}
		return conn.printEvents(cmd, c.Audit(cmd.Context(), q))
	})
}

func addAuditFlags(cmd *cobra.Command) func(now func() (time.Time, error)) (client.AuditQuery, error) {
	var q client.AuditQuery
	since := cmd.Flags().String("since", "24h", "from this `time`, or this long ago")
	until := cmd.Flags().String("until", "", "up to this `time`, or this long ago (default now)")
	cmd.Flags().StringVar(&q.Tenant, "tenant", "", "only what concerns this tenant")
	cmd.Flags().StringVar(&q.Token, "by", "", "only this `token`: admin, named:NAME, issuer:URL, tenant:NAME, monitoring or none")
	return func(now func() (time.Time, error)) (_ client.AuditQuery, err error) {
		if q.Since, err = parseTime("--since", *since, now); err == nil && *until != "" {
			q.Until, err = parseTime("--until", *until, now)
		}
		return q, err
	}
}

func (conn *connection) printEvents(cmd *cobra.Command, events iter.Seq2[api.AuditEvent, error]) error {
	for e, err := range events {
		if err == nil && conn.json {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(e)
		} else if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), eventLine(e))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// namesTenant says whether an action's path begins with that of the tenant.
func namesTenant(action, tenant string) bool {
	_, path, _ := strings.Cut(action, " ")
	path, _, _ = strings.Cut(path, "?")
	return strings.HasPrefix(path+"/", "/v1/tenants/"+tenant+"/") || strings.HasPrefix(path+"/", "/db/"+tenant+"/")
}

// eventLine quotes whatever a caller chose, so that it can't pass for another line or reach the terminal.
func eventLine(e api.AuditEvent) string {
	line := fmt.Sprintf("%s  %s  %s  %d  %q", e.Time.Format(time.RFC3339), e.Token, cmp.Or(e.From, "-"), e.Status, e.Action)
	if e.Subject != "" {
		line += fmt.Sprintf(" by %q", e.Subject)
	}
	if e.User != "" {
		line += fmt.Sprintf(" for %q", e.User)
	}
	if e.Action == "SQL" || e.Tenant != "" && !namesTenant(e.Action, e.Tenant) {
		line += " on " + strconv.Quote(e.Tenant)
	}
	if e.Detail != "" {
		line += "  " + strconv.Quote(e.Detail)
	}
	if e.Count > 1 {
		line += fmt.Sprintf("  (%d times)", e.Count)
	}
	return line
}
