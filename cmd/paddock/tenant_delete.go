package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func (conn *connection) tenantDelete() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete TENANT",
		Short: "Delete a tenant, which is kept for the retention",
		Long:  "Delete a tenant. Its tokens end at once. Until the retention has passed, `paddock tenant undelete` brings its content back.",
		Example: `  paddock tenant delete acme
  paddock tenant delete acme --purge --yes`,
	}
	purge := cmd.Flags().Bool("purge", false, "erase it now and for good, along with every deleted tenant that had the name")
	tags := cmd.Flags().StringSlice("tags", nil, "with --purge, the `names` of its tags that are still to be kept, which are erased too")
	addYesFlag(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		remove, warning := c.DeleteTenant, "This deletes the tenant, and ends its tokens for good."
		done := "Deleted %[1]s. Within the retention, `paddock tenant undelete %[1]s` brings it back."
		if len(*tags) > 0 && !*purge {
			return errors.New("--tags is for a purge: a deleted tenant keeps its tags")
		}
		if *purge {
			remove = func(ctx context.Context, name string) error {
				return c.PurgeTenantWith(ctx, name, api.Purge{Tags: *tags})
			}
			warning = "This erases the tenant, its history and tags, and every deleted tenant of that name, for good."
			done = "Purged %s. Backups have it until they are pruned."
		}
		if err := confirm(cmd, warning, args[0]); err != nil {
			return err
		}
		if err := remove(cmd.Context(), args[0]); err != nil {
			return err
		}
		return conn.printDone(cmd, done, args[0])
	})
}

func (conn *connection) tenantUndelete() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undelete NAME",
		Short: "Bring back a deleted tenant",
		Long:  "Create a tenant with a deleted one's content, group and limits. As a fork does, it needs new tokens, and starts a history of its own.",
		Example: `  paddock tenant undelete acme
  paddock tenant undelete acme --as acme-old --at-time 48h
  paddock tenant undelete acme@2026-12 --as acme-december`,
	}
	var how api.Undelete
	cmd.Flags().StringVar(&how.As, "as", "", "the new tenant's `name`, if its own is taken")
	cmd.Flags().StringVar(&how.ID, "id", "", "which of the name's deleted tenants, from 'paddock tenant deleted' (default the latest)")
	point := addPointFlags(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		var name string
		if name, how.Point, err = pointIn(args[0], point, c); err != nil {
			return err
		}
		stop := showWaiting(cmd, "Undeleting")
		t, err := c.UndeleteTenant(cmd.Context(), name, how)
		stop()
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "Created %[1]s, of %[2]s. Give it new tokens with `paddock tenant token %[1]s`.%[3]s", t.Name, bytesText(t.SizeBytes), heldNote(t))
	})
}

func (conn *connection) tenantDeleted() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "deleted",
		Short:   "List the deleted tenants that can be brought back",
		Example: "  paddock tenant deleted",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		all := api.DeletedList{Tenants: []api.DeletedTenant{}}
		for more := true; more; more = all.Next != "" {
			page, err := c.DeletedTenants(cmd.Context(), all.Next)
			if err != nil {
				return err
			}
			all.Tenants, all.Next = append(all.Tenants, page.Tenants...), page.Next
		}
		return conn.print(cmd, all, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tID\tSIZE\tDELETED\tKEPT UNTIL\tGROUP")
			for _, t := range all.Tenants {
				until := t.KeptUntil.Format(time.RFC3339)
				if t.OnlyTags {
					until = "only its tags"
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", t.Name, t.ID, bytesText(t.SizeBytes), t.DeletedAt.Format(time.RFC3339), until, kindText(t.Kind))
			}
		})
	})
}
