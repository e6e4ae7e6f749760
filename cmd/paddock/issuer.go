package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

const addIssuerExample = "  paddock issuer add https://login.example.com --audience paddock --tenant-claim org"

func init() {
	cmd := &cobra.Command{Use: "issuer", Short: "Take the tokens of an OpenID Connect provider", Example: addIssuerExample}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.issuerAdd(), conn.issuerList(), conn.issuerRemove()))
}

func (conn *connection) issuerAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add URL",
		Short: "Let an issuer's tokens open tenants, or give operators scopes",
		Example: addIssuerExample + `
  paddock issuer add https://login.example.com --audience paddock-ops --scope-claim roles --scope monitor,tenants`,
	}
	var i api.Issuer
	flags := cmd.Flags()
	flags.StringVar(&i.Audience, "audience", "", "the `name` that a token must have in its claim aud")
	flags.StringVar(&i.TenantClaim, "tenant-claim", "", "the `claim` that names the tenant which a token opens")
	flags.StringArrayVar(&i.Allow, "allow", nil, "allow the tokens only this `right`, like entries:read,insert; may be repeated")
	flags.StringVar(&i.RightsClaim, "rights-claim", "", "the `claim` that lists each token's own rights, within those of --allow")
	flags.BoolVar(&i.Schema, "schema", false, "let the tokens change the schema too")
	flags.StringVar(&i.ScopeClaim, "scope-claim", "", "the `claim` that lists an operator's scopes, like "+api.IssuerScopePrefix+"monitor")
	scopes := flags.StringSlice("scope", nil, "the scopes that the issuer may give")
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		i.URL, i.Scopes = args[0], scopesNamed(*scopes)
		added, err := c.AddIssuer(cmd.Context(), i)
		if err != nil {
			return err
		}
		return conn.printLine(cmd, added, "Added %s. Its tokens for the audience %s give %s.", added.URL, added.Audience, issuerGives(added.Issuer))
	})
}

func issuerGives(i api.Issuer) string {
	if i.ScopeClaim != "" {
		return fmt.Sprintf("the scopes in the claim %s, of %s", i.ScopeClaim, scopeNames(i.Scopes))
	}
	allowed := "every row, but not the schema"
	if i.Schema {
		allowed = "every row, and the schema"
	} else if i.Allow != nil {
		allowed = strings.Join(i.Allow, " ")
	}
	if i.RightsClaim != "" {
		allowed = fmt.Sprintf("the rights in the claim %s, within %s", i.RightsClaim, allowed)
	}
	return fmt.Sprintf("the tenant in the claim %s: %s", i.TenantClaim, allowed)
}

func (conn *connection) issuerList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the issuers", Example: "  paddock issuer list"}
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		issuers, err := c.Issuers(cmd.Context())
		if err != nil {
			return err
		}
		return conn.print(cmd, api.IssuerList{Issuers: issuers}, func(w io.Writer) {
			fmt.Fprintln(w, "URL\tAUDIENCE\tKEYS\tFETCHED\tGIVES")
			for _, i := range issuers {
				fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\n", i.URL, i.Audience, len(i.Keys), i.Fetched.Format(time.RFC3339), issuerGives(i.Issuer))
			}
		})
	})
}

func (conn *connection) issuerRemove() *cobra.Command {
	cmd := &cobra.Command{Use: "remove URL", Short: "End all of an issuer's tokens", Example: "  paddock issuer remove https://login.example.com"}
	audience := cmd.Flags().String("audience", "", "remove it only for the audience of this `name`")
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := c.RemoveIssuer(cmd.Context(), args[0], *audience); err != nil {
			return err
		}
		return conn.printDone(cmd, "Removed %s.", args[0])
	})
}
