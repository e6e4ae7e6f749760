package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func (conn *connection) tenantLegalHold() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "legal-hold [TENANT]",
		Short: "Keep everything of a tenant until further notice, or list the holds",
		Long: `Place a legal hold, lift one, or with no tenant list them all. Under a hold the tenant goes on taking writes.
But it can't be deleted or purged, none of its history or tags expire, and backups keep what they have of it.`,
		Example: `  paddock tenant legal-hold acme --reason "Case 1041"
  paddock tenant legal-hold
  paddock tenant legal-hold acme --lift`,
	}
	reason := cmd.Flags().String("reason", "", "why it is held, for the audit log and for every refusal")
	lift := cmd.Flags().Bool("lift", false, "end the hold")
	addYesFlag(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		switch {
		case countTrue(*reason != "", *lift) != len(args):
			return errors.New("name a tenant with either --reason or --lift, or give none of them to list the holds")
		case len(args) == 0:
			return conn.listHolds(cmd, c)
		case *lift:
			if err := confirm(cmd, "This lets all that the hold has kept beyond its time be deleted, for good.", args[0]); err != nil {
				return err
			}
			if err := c.LiftLegalHold(cmd.Context(), args[0]); err != nil {
				return err
			}
			return conn.printDone(cmd, "Lifted the legal hold on %s.", args[0])
		}
		hold, err := c.PlaceLegalHold(cmd.Context(), args[0], *reason)
		if err != nil {
			return err
		}
		return conn.printLine(cmd, hold, "%s is under a legal hold.", hold.Tenant)
	})
}

func (conn *connection) listHolds(cmd *cobra.Command, c *client.Client) error {
	holds, err := c.LegalHolds(cmd.Context())
	if err != nil {
		return err
	}
	return conn.print(cmd, api.LegalHoldList{Holds: holds}, func(w io.Writer) {
		fmt.Fprintln(w, "TENANT\tSINCE\tREASON")
		for _, hold := range holds {
			fmt.Fprintf(w, "%s\t%s\t%s\n", hold.Tenant, hold.Since.Format(time.RFC3339), hold.Reason)
		}
	})
}

func (conn *connection) tenantUsage() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "usage TENANT",
		Short:   "Show what a tenant has used, and the bytes of its content, tags and history",
		Example: "  paddock tenant usage acme",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		t, err := c.ShowTenant(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		stored, err := c.StorageUsage(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return conn.print(cmd, struct {
			api.Usage
			api.StorageUsage
		}{t.Usage, stored}, func(w io.Writer) {
			fmt.Fprintf(w, "%s\tCONTENT\tTAGS\tHISTORY\n%s\t%s\t%s\t%s\n", usageColumns, usageText(t.Usage),
				bytesText(stored.ContentBytes), bytesText(stored.TagBytes), bytesText(stored.HistoryBytes))
		})
	})
}
