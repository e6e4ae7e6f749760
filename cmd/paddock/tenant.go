package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "tenant",
		Short: "Create, inspect, copy, move and delete tenants",
		Example: `  paddock tenant create acme
  paddock tenant token acme
  paddock tenant export acme acme.db`,
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd,
		conn.tenantCreate(), conn.tenantList(), conn.tenantShow(), conn.tenantMove(), conn.tenantSleep(),
		conn.tenantTop(), conn.tenantActivity(), conn.tenantCancel(),
		conn.tenantDelete(), conn.tenantUndelete(), conn.tenantDeleted(), conn.tenantLegalHold(), conn.tenantUsage(),
		conn.tenantToken(), conn.tenantRevoke(), conn.tenantLimits(), conn.tenantKey(), conn.tenantShred(),
		conn.tenantImport(), conn.tenantExport(), conn.tenantFork(), conn.tenantRestore(),
	))
}

const groupHelp = "the `group` whose migrations and limits it has (default \"default\")"

func (conn *connection) tenantCreate() *cobra.Command {
	var how api.CreateTenant
	cmd := conn.command(&cobra.Command{
		Use:   "create NAME",
		Short: "Create a tenant, empty or from a template",
		Long:  "Create a tenant, empty or from a template. A name has 1 to 64 characters of a-z, 0-9, - and _.",
		Example: `  paddock tenant create acme
  paddock tenant create acme --template ledger`,
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		var t api.Tenant
		err := makingGroup(cmd, c, how.Group, func() (err error) {
			t, err = c.CreateTenantWith(cmd.Context(), args[0], how)
			return err
		})
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "Created %[1]s. Try `paddock shell %[1]s`, or `paddock tenant token %[1]s` for an application.", t.Name)
	})
	cmd.Flags().StringVar(&how.Template, "template", "", "start as a copy of this template")
	cmd.Flags().StringVar(&how.Group, "group", "", groupHelp)
	return cmd
}

func (conn *connection) tenantList() *cobra.Command {
	var only api.TenantFilter
	var limit int
	var usage bool
	cmd := conn.command(&cobra.Command{
		Use:     "list",
		Short:   "List tenants by name, as of their last checkpoints",
		Example: "  paddock tenant list --after acme --limit 20\n  paddock tenant list --group directory\n  paddock tenant list --prefix pr-",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		list := api.TenantList{Tenants: []api.TenantEntry{}}
		for t, err := range c.TenantsWhere(cmd.Context(), only) {
			if err != nil {
				return err
			}
			if limit > 0 && len(list.Tenants) == limit {
				list.Next = list.Tenants[limit-1].Name
				break
			}
			list.Tenants = append(list.Tenants, t)
		}
		return conn.print(cmd, list, func(w io.Writer) {
			row := func(usual, more, kind string) {
				if usage {
					usual += "\t" + more
				}
				fmt.Fprintln(w, usual+"\t"+kind)
			}
			row("NAME\tSTATE\tWRITER\tSIZE", usageColumns, "GROUP")
			for _, t := range list.Tenants {
				if t.Stale {
					t.State = "unreachable"
				}
				row(fmt.Sprintf("%s\t%s\t%s\t%s", t.Name, t.State, cmp.Or(t.Writer, "-"), bytesText(t.SizeBytes)), usageText(t.Usage), kindText(t.Kind))
			}
			if list.Next != "" {
				fmt.Fprintf(w, "There are more: add --after %s, or --limit 0 for all.\n", list.Next)
			}
		})
	})
	cmd.Flags().StringVar(&only.Group, "group", "", "only the tenants of this `group`, with their branches")
	cmd.Flags().StringVar(&only.Prefix, "prefix", "", "only the tenants whose names start with this `text`")
	cmd.Flags().StringVar(&only.After, "after", "", "start after this `name`")
	cmd.Flags().IntVar(&limit, "limit", 1000, "list at most so many; 0 means all")
	cmd.Flags().BoolVar(&usage, "usage", false, "also show what each has used so far; --json always does")
	return cmd
}

func (conn *connection) tenantShow() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "show TENANT",
		Short:   "Show a tenant's state, writer and size, without waking it",
		Example: "  paddock tenant show acme --json",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		t, err := c.ShowTenant(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return conn.print(cmd, t, func(w io.Writer) {
			var silent, old string
			if t.Stale {
				silent, old = " (doesn't answer)", " (at its last checkpoint)"
			}
			fmt.Fprintf(w, "Name\t%s\nState\t%s\nWriter\t%s\nStandbys\t%s\nLease\t%d\nTxid\t%d%s\nSize\t%s%s\n", t.Name, t.State,
				cmp.Or(t.Writer, "-")+silent, cmp.Or(strings.Join(t.Standbys, ", "), "-"), t.Lease, t.TXID, old, bytesText(t.SizeBytes), old)
			fmt.Fprintf(w, "Group\t%s\n", kindText(t.Kind))
			if t.Held != "" {
				refused := "write or migration"
				if t.Held == api.HeldStay {
					refused = "migration"
				}
				fmt.Fprintf(w, "Held\t%s: it takes no %s until `paddock migrate release`\n", t.Held, refused)
			}
			if t.Encryption != "" {
				fmt.Fprintf(w, "Encryption\t%s\n", encryptionText[t.Encryption])
			}
			if h := t.LegalHold; h != nil {
				fmt.Fprintf(w, "Legal hold\tsince %s: %s\n", h.Since.Format(time.RFC3339), h.Reason)
			}
			if t.WritesRefused != "" {
				fmt.Fprintf(w, "Writes\trefused: %s\n", t.WritesRefused)
			}
			for _, pragma := range t.LonePragmas {
				fmt.Fprintf(w, "Lone PRAGMA\t%s: an earlier release remembered it. Some statements are refused until the admin token sends its opposite, with /* for all clients */ after PRAGMA\n", pragma)
			}
		})
	})
}

func (conn *connection) tenantMove() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "move TENANT NODE",
		Short:   "Make a worker the tenant's writer, while it serves",
		Example: "  paddock tenant move acme worker-2",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		stop := showWaiting(cmd, "Moving")
		t, err := c.MoveTenant(cmd.Context(), args[0], args[1])
		stop()
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "%s now writes %s, under lease %d.", t.Writer, t.Name, t.Lease)
	})
}

func (conn *connection) tenantSleep() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "sleep TENANT",
		Short:   "Flush a tenant to storage and close it; its next request wakes it",
		Example: "  paddock tenant sleep acme",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		stop := showWaiting(cmd, "Flushing")
		t, err := c.SleepTenant(cmd.Context(), args[0])
		stop()
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "%s is cold, at txid %d.", t.Name, t.TXID)
	})
}
