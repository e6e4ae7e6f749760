package main

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

const unconfirmedNote = "No tenant takes a migration, and those that lack one refuse their applications, since " + api.WhyUnconfirmed + ". " +
	"The other tenants of groups with migrations refuse writes until then."

func (m migrator) confirm() *cobra.Command {
	return m.command(&cobra.Command{
		Use:   "confirm",
		Short: "Say that the migrations and legal holds are current, after storage may have gone back",
		Long: `Say that the migrations of all groups are current, so that tenants take them again.

An old copy of storage, or a backup, may lack an amendment, a rollback or a pause, and Paddock can't tell.
So once storage may have gone back, no tenant takes a migration, and those that lack one refuse their applications.
The other tenants of groups with migrations refuse writes too.

First run 'paddock migrate add' with each group's latest folder, and amend any migration that it says has
other SQL. Repeat any rollback, pause, resume or rollout that 'paddock migrate status' doesn't show.

It also lets history, tags, deleted tenants and snapshots expire again, and allows purges, shreds and deletions of tags.
So a cluster with no migrations needs it too.
First repeat any legal hold or longer retention that the cluster lacks. Never put this command in a deploy script.`,
		Example: "  paddock migrate confirm",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		if *m.group != "" {
			return errors.New("this speaks for all groups, so check them all, and leave out --group")
		}
		var told api.Rollout
		if err := m.call(cmd.Context(), c, http.MethodPost, "/confirm", nil, &told); err != nil {
			return err
		}
		if len(told.Silent) > 0 {
			cmd.PrintErrf("These workers didn't answer, and will read it in storage: %s.\n", strings.Join(told.Silent, ", "))
		}
		return m.printLine(cmd, told, "The migrations of all groups are confirmed, and tenants take them again. History expires again too.")
	})
}

func mayHaveMigrations(cmd *cobra.Command, c *client.Client) bool {
	var list api.GroupList
	err := c.Call(cmd.Context(), http.MethodGet, "/v1/groups", nil, &list)
	return err != nil || slices.ContainsFunc(list.Groups, func(g api.Group) bool { return g.Migrations > 0 })
}
