package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

const maxCompletions = 200

// complete suggests values for a command's arguments, which have the given names.
func (c *connection) complete(names []string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		if len(args) >= len(names) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		name := names[len(args)]
		if name == "FILE" {
			return nil, cobra.ShellCompDirectiveDefault
		}
		cluster, err := c.client()
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), time.Second)
		defer cancel()
		var found []string
		switch name {
		case "TENANT":
			found = tenantsStartingWith(ctx, cluster, typed)
		case "NODE":
			nodes, _ := cluster.Nodes(ctx) // nothing to suggest
			for _, node := range nodes {
				found = append(found, node.Name)
			}
		}
		return found, cobra.ShellCompDirectiveNoFileComp
	}
}

func tenantsStartingWith(ctx context.Context, c *client.Client, prefix string) (names []string) {
	for t, err := range c.TenantsWhere(ctx, api.TenantFilter{Prefix: prefix}) {
		if err != nil || len(names) == maxCompletions {
			break
		}
		names = append(names, t.Name)
	}
	return names
}
