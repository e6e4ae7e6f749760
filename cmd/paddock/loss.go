package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

const keepingNote = "Nothing expires, or can be purged or shredded, until you have repeated any legal hold, tag, longer retention or order to encrypt that the cluster lacks, and run `paddock migrate confirm`."

func init() {
	var all, stores bool
	cmd := &cobra.Command{
		Use:   "accept-loss [TENANT]",
		Short: "Let tenants that wait for a lost directory go on without it",
		Long: `Let tenants that wait go on with what is left of them.

A tenant waits when two of its workers have come back without their directories, or when storage has
lost its head. Bring back what is missing if you can, and it goes on by itself with nothing lost.

Otherwise this gives up its commits since the last checkpoint, unless a third worker has them. The
workers keep their names. It takes about 30 s, to be sure that none still serves from a former directory.
If the coordinators were lost too, it refuses until the workers' --outlast-storage has passed.

After storage was put back to an old copy, every tenant is as the copy has it. Only those whose logs
the workers still hold wait, so the others are not named, though they may have lost commits too.

A whole group of stores waits when two of them have come back without their directories. --stores lets
it go on with what the third has. Any of its tenants may then be at an earlier state, or gone. Never
start a store on one of the former directories afterwards.`,
		Example: `  paddock accept-loss acme
  paddock accept-loss --all
  paddock accept-loss --stores`,
	}
	cmd.Flags().BoolVar(&all, "all", false, "every tenant that waits")
	cmd.Flags().BoolVar(&stores, "stores", false, "every group of stores that waits")
	cmd.MarkFlagsMutuallyExclusive("all", "stores")
	addYesFlag(cmd)
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, tenants []string) error {
		if (all || stores) == (len(tenants) > 0) {
			return errors.New("name a tenant, or else give --all or --stores")
		}
		if err := confirm(cmd, "Acknowledged commits may be lost for good.", "accept"); err != nil {
			return err
		}
		stop := showWaiting(cmd, "Opening the tenants")
		accepted, err := c.AcceptLoss(cmd.Context(), api.AcceptLoss{Tenants: tenants, All: all, Stores: stores})
		stop()
		if err != nil {
			return err
		}
		if all || len(accepted.Stores) > 0 {
			cmd.PrintErrln(keepingNote)
		}
		return conn.print(cmd, accepted, func(w io.Writer) {
			if (all || len(accepted.Stores) > 0) && mayHaveMigrations(cmd, c) {
				defer fmt.Fprintln(w, unconfirmedNote)
			}
			if stores {
				fmt.Fprintln(w, "Stores whose former directories were given up:", cmp.Or(strings.Join(accepted.Stores, ", "), "none, since no group was waiting"))
				return
			}
			if len(accepted.Tenants) == 0 {
				fmt.Fprintln(w, "No tenant was waiting, so nothing was given up.")
				return
			}
			fmt.Fprintln(w, "These tenants no longer wait, and may lack their latest commits:")
			for _, name := range accepted.Tenants {
				fmt.Fprintln(w, name)
			}
		})
	}))
}
