package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "group",
		Short: "Give a kind of tenant its own migrations and default limits",
		Example: `  paddock migrate add directory-migrations --group directory
  paddock tenant create accounts --group directory`,
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.groupCreate(), conn.groupList(), conn.groupLimits(), conn.groupEncrypt(), conn.groupDelete()))
}

func (conn *connection) groupCreate() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "create NAME",
		Short:   "Create a group, unless it exists",
		Long:    "Create a group, unless it exists. A name has 1 to 64 characters of a-z, 0-9, - and _.\n'migrate add' and 'tenant create' also create their group, unless its name looks like a slip for another's.",
		Example: "  paddock group create directory",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		g, err := c.CreateGroup(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return conn.printLine(cmd, g, "The group %[1]s is ready. Use it with `paddock migrate add FOLDER --group %[1]s` and `paddock tenant create NAME --group %[1]s`.", g.Name)
	})
}

func (conn *connection) groupDelete() *cobra.Command {
	return conn.command(&cobra.Command{Use: "delete GROUP", Short: "Delete a group that has no migrations and no tenants", Example: "  paddock group delete directory"},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := c.DeleteGroup(cmd.Context(), args[0]); err != nil {
				return err
			}
			return conn.printLine(cmd, struct{}{}, "Deleted the group %s.", args[0])
		})
}

func (conn *connection) groupList() *cobra.Command {
	return conn.command(&cobra.Command{Use: "list", Short: "List the groups", Example: "  paddock group list"},
		func(cmd *cobra.Command, c *client.Client, _ []string) error {
			groups, err := c.Groups(cmd.Context())
			if err != nil {
				return err
			}
			return conn.print(cmd, api.GroupList{Groups: groups}, func(w io.Writer) {
				fmt.Fprintln(w, "NAME\tMIGRATIONS\tFAILED ON SOME TENANTS")
				for _, g := range groups {
					fmt.Fprintf(w, "%s\t%d\t%s\n", g.Name, g.Migrations, cmp.Or(strings.Join(g.Stuck, ", "), "-"))
				}
			})
		})
}

func (conn *connection) groupLimits() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limits GROUP",
		Short: "Show or change the default limits of a group's tenants",
		Long: `Show or change the limits that a group's tenants have where they have none of their own. A change applies
at once, also to the tenants that exist. A value of 0 brings back Paddock's default.`,
		Example: "  paddock group limits default\n  paddock group limits directory --database 50GB --sql-time 2m",
	}
	asked := addLimitFlags(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		var g api.Group
		changes, err := asked()
		if err == nil && len(changes) == 0 {
			g, err = c.ShowGroup(cmd.Context(), args[0])
		} else if err == nil {
			err = c.Call(cmd.Context(), http.MethodPatch, "/v1/groups/"+url.PathEscape(args[0])+"/limits", changes, &g)
		}
		if err != nil {
			return err
		}
		if len(g.Silent) > 0 {
			cmd.PrintErrf("These workers didn't answer, and keep the old limits until they reach storage: %s\n", strings.Join(g.Silent, ", "))
		}
		return conn.print(cmd, g.Limits, func(w io.Writer) {
			printLimits(w, g.Limits, api.Limits{}, concurrentText(cmd, c, g.Limits, api.Limits{}))
		})
	})
}

// makingGroup makes a call that names a group. If that doesn't exist, it creates it and calls again.
func makingGroup(cmd *cobra.Command, c *client.Client, name string, call func() error) error {
	refusal := call()
	if name == "" || api.CodeOf(refusal) != api.NotFound {
		return refusal
	}
	if err := c.Call(cmd.Context(), http.MethodPut, "/v1/groups/"+url.PathEscape(name), api.CreateGroup{UnlessSimilar: true}, nil); err != nil {
		return fmt.Errorf("there is no group %q, and it wasn't created: %w", name, err)
	}
	cmd.PrintErrf("Created the group %s, which didn't exist.\n", name)
	return call()
}

// kindText says which group a tenant is in, and whether it is a branch.
func kindText(k api.Kind) string {
	switch {
	case !k.Branch:
		return k.Group
	case k.ExpiresAt.IsZero():
		return k.Group + " (branch)"
	}
	return k.Group + " (branch, until " + k.ExpiresAt.Format(time.RFC3339) + ")"
}

func branchNote(t api.Tenant) string {
	if t.ExpiresAt.IsZero() {
		return " It is a branch: it takes no migrations, and stays until you delete it."
	}
	return " It is a branch: it takes no migrations, and will be deleted at " + t.ExpiresAt.Format(time.RFC3339) + "."
}
