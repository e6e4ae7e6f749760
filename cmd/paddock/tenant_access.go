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

func (conn *connection) printToken(cmd *cobra.Command, token string) error {
	return conn.printLine(cmd, api.Token{Token: token}, "%s", token)
}

func (conn *connection) tenantToken() *cobra.Command {
	var options api.CreateToken
	var patience time.Duration
	var lifetime func() (int64, error)
	cmd := conn.command(&cobra.Command{
		Use:   "token TENANT",
		Short: "Print a new token that opens one tenant",
		Example: `  TOKEN=$(paddock tenant token acme)
  paddock tenant token acme --read-only --expires-in 24h
  paddock tenant token acme --read-only --patience 2m
  paddock tenant token acme --subject app --no-schema
  paddock tenant token acme --subject accountant --allow entries:read,insert --allow invoices:read
  paddock tenant token acme --rebuild --expires-in 1h`,
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		seconds, err := lifetime()
		if err != nil {
			return err
		}
		options.ExpiresInS, options.PatienceMS = seconds, (patience + time.Millisecond - 1).Milliseconds()
		token, err := c.CreateToken(cmd.Context(), args[0], options)
		if err != nil {
			return err
		}
		return conn.printToken(cmd, token)
	})
	cmd.Flags().StringVar(&options.Subject, "subject", "", "the `name` of whoever the token is for, by which it can be revoked")
	cmd.Flags().StringArrayVar(&options.Allow, "allow", nil, "allow only this `right`, like entries:read,insert,update,delete or '*:read'; may be repeated")
	cmd.Flags().BoolVar(&options.NoSchema, "no-schema", false, "the token can't change the schema, as none with --allow can")
	cmd.Flags().BoolVar(&options.ReadOnly, "read-only", false, "the token can't write")
	cmd.Flags().BoolVar(&options.Changes, "changes", false, "the token can also read the change feed, which shows deleted rows")
	cmd.Flags().BoolVar(&options.Past, "past", false, "the token can also read the past, by names like TENANT@TAG, which shows deleted rows")
	cmd.Flags().BoolVar(&options.Rebuild, "rebuild", false, "the token is for a schema tool: it can leave foreign keys off, and its statements never cascade")
	cmd.Flags().DurationVar(&patience, "patience", 0, "how long the token's requests may be kept waiting, as suits reports; at most 5m (default 9s)")
	lifetime = addExpiryFlag(cmd, "the token stops working")
	return cmd
}

func (conn *connection) tenantRevoke() *cobra.Command {
	var subject string
	cmd := conn.command(&cobra.Command{
		Use:     "revoke TENANT",
		Short:   "End every token that the tenant has so far, or one subject's",
		Example: "  paddock tenant revoke acme && paddock tenant token acme\n  paddock tenant revoke acme --subject accountant",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if subject != "" {
			if err := c.RevokeSubject(cmd.Context(), args[0], subject); err != nil {
				return err
			}
			return conn.printDone(cmd, "Revoked any tokens that %s has for the subject %q.", args[0], subject)
		}
		if err := c.RevokeTokens(cmd.Context(), args[0]); err != nil {
			return err
		}
		return conn.printDone(cmd, "Revoked the tokens of %[1]s. `paddock tenant token %[1]s` makes a new one.", args[0])
	})
	cmd.Flags().StringVar(&subject, "subject", "", "end only the tokens of the subject with this `name`")
	return cmd
}

// A limit is one field of api.Limits, with its flag.
type limit struct {
	flag, key, help string
	field           func(*api.Limits) *int64
	parse           func(string) (int64, error)
	format          func(int64) string
}

var limits = []limit{
	{"database", "database_bytes", "the `size` of the database", func(l *api.Limits) *int64 { return &l.DatabaseBytes }, parseBytes, bytesText},
	{"request", "request_bytes", "the `size` of a request", func(l *api.Limits) *int64 { return &l.RequestBytes }, parseBytes, bytesText},
	{"result", "result_bytes", "the `size` of a result", func(l *api.Limits) *int64 { return &l.ResultBytes }, parseBytes, bytesText},
	{"transaction", "transaction_bytes", "the `size` of a transaction", func(l *api.Limits) *int64 { return &l.TransactionBytes }, parseBytes, bytesText},
	{"memory", "memory_bytes", "the `size` of SQLite's memory", func(l *api.Limits) *int64 { return &l.MemoryBytes }, parseBytes, bytesText},
	{"sql-time", "sql_time_ms", "the `duration` of a request's SQL", func(l *api.Limits) *int64 { return &l.SQLTimeMS }, parseMS, msText},
}

func parseMS(text string) (int64, error) {
	d, err := time.ParseDuration(text)
	if err != nil || d != 0 && d < time.Millisecond {
		return 0, fmt.Errorf("%q is not a time limit: write it like 500ms or 2m", text)
	}
	return d.Milliseconds(), nil
}

func msText(ms int64) string { return (time.Duration(ms) * time.Millisecond).String() }

// addLimitFlags returns a way to read the limits that were given, as the body of a PATCH.
func addLimitFlags(cmd *cobra.Command) func() (map[string]any, error) {
	for _, l := range limits {
		cmd.Flags().String(l.flag, "", "limit "+l.help)
	}
	concurrent := cmd.Flags().Bool("concurrent", false, "run BEGIN and BEGIN IMMEDIATE as BEGIN CONCURRENT, whose COMMIT may need a retry")
	quoted := cmd.Flags().Bool("quoted-strings", false, "let queries have strings in double quotes, so that a misspelt column is no error")
	return func() (changes map[string]any, err error) {
		changes = map[string]any{}
		for _, l := range limits {
			if flag := cmd.Flag(l.flag); flag.Changed {
				if changes[l.key], err = l.parse(flag.Value.String()); err != nil {
					return nil, fmt.Errorf("--%s: %w", l.flag, err)
				}
			}
		}
		if cmd.Flag("concurrent").Changed {
			changes["concurrent"] = *concurrent
		}
		if cmd.Flag("quoted-strings").Changed {
			changes["quoted_strings"] = *quoted
		}
		return changes, nil
	}
}

func printLimits(w io.Writer, own, ofGroup api.Limits, concurrent string) {
	const inherited = " (its group's)"
	for _, l := range limits {
		text := "default"
		if value := *l.field(&own); value != 0 {
			text = l.format(value)
		} else if value := *l.field(&ofGroup); value != 0 {
			text = l.format(value) + inherited
		}
		fmt.Fprintf(w, "%s\t%s\n", l.flag, text)
	}
	fmt.Fprintf(w, "concurrent\t%s\n", concurrent)
	switch {
	case own.QuotedStrings:
		fmt.Fprintln(w, "quoted-strings\ttrue")
	case ofGroup.QuotedStrings:
		fmt.Fprintln(w, "quoted-strings\ttrue"+inherited)
	}
}

func (conn *connection) tenantLimits() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limits TENANT",
		Short: "Show or change a tenant's own limits",
		Long:  "Show or change a tenant's own limits. A value of 0 brings back its group's limit, or else the default.",
		Example: `  paddock tenant limits acme
  paddock tenant limits acme --database 50GB --sql-time 2m
  paddock tenant limits acme --concurrent`,
	}
	asked := addLimitFlags(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		var t api.Tenant
		changes, err := asked()
		if err == nil && len(changes) == 0 {
			t, err = c.ShowTenant(cmd.Context(), args[0])
		} else if err == nil {
			err = c.Call(cmd.Context(), http.MethodPatch, "/v1/tenants/"+url.PathEscape(args[0])+"/limits", changes, &t)
		}
		if err != nil {
			return err
		}
		g, err := c.ShowGroup(cmd.Context(), t.Group)
		if err != nil {
			cmd.PrintErrf("Its group's limits can't be read, so they are left out: %v\n", err)
		}
		return conn.print(cmd, t.Limits, func(w io.Writer) { printLimits(w, t.Limits, g.Limits, concurrentText(cmd, c, t.Limits, g.Limits)) })
	})
}
