package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/ctxtime"
	"paddock/internal/store/slots"
)

func init() {
	cmd := &cobra.Command{
		Use:   "store-group",
		Short: "List, weigh, drain and remove groups of stores",
		Long:  "List, weigh, drain and remove groups of stores. Name a group by any one of its stores. `paddock node add-stores` adds one.",
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.storeGroupList(), conn.storeGroupWeight(), conn.storeGroupDrain(), conn.storeGroupUndrain(), conn.storeGroupRemove()))
}

func shareText(n int) string { return fmt.Sprintf("%.1f%%", 100*float64(n)/slots.Count) }

func (conn *connection) storeGroupList() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "list",
		Short:   "List the groups, with their shares of the tenants and their space",
		Example: "  paddock store-group list",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		groups, err := c.StoreGroups(cmd.Context())
		if err != nil {
			return err
		}
		return conn.print(cmd, api.StoreGroupList{Groups: groups}, func(w io.Writer) {
			fmt.Fprintln(w, "STORES\tSTATE\tWEIGHT\tSHARE\tTARGET\tUSED\tFREE")
			for _, g := range groups {
				fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\t%s\t%s\n", strings.Join(g.Stores, ","), g.State, g.Weight,
					shareText(g.Slots), shareText(g.TargetSlots), bytesText(g.UsedBytes), bytesText(g.FreeBytes))
			}
		})
	})
}

const movesInBackground = "Tenants move in the background: see `paddock store-group list`."

func (conn *connection) storeGroupWeight() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "weight STORE WEIGHT",
		Short:   "Give a group a larger or smaller share of the tenants",
		Long:    "Give a group a share of the tenants in proportion to its weight, from 1 to 10000. A group starts with 100, so give one with twice the space 200.",
		Example: "  paddock store-group weight store-3 200",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		weight, err := strconv.Atoi(args[1])
		if err != nil {
			return fmt.Errorf("the weight %q should be a whole number, such as 200", args[1])
		}
		if err := c.WeighStoreGroup(cmd.Context(), args[0], weight); err != nil {
			return err
		}
		return conn.printDone(cmd, "The group of %s has the weight %d. %s", args[0], weight, movesInBackground)
	})
}

func (conn *connection) storeGroupDrain() *cobra.Command {
	var wait bool
	cmd := conn.command(&cobra.Command{
		Use:     "drain STORE",
		Short:   "Move all of a group's tenants to the other groups, and keep it empty",
		Example: "  paddock store-group drain store-3 --wait",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := c.DrainStoreGroup(cmd.Context(), args[0]); err != nil {
			return err
		}
		if !wait {
			return conn.printDone(cmd, "The group of %s is being drained. %s", args[0], movesInBackground)
		}
		var left atomic.Int64
		stop := showProgress(cmd, func() string { return "Draining: it still has " + shareText(int(left.Load())) + " of the tenants" })
		err := awaitDrained(cmd.Context(), c, args[0], &left)
		if stop(); err != nil {
			return err
		}
		return conn.printDone(cmd, "The group of %s is drained.", args[0])
	})
	cmd.Flags().BoolVar(&wait, "wait", false, "return only once the group is drained; the drain goes on if you interrupt that")
	return cmd
}

// awaitDrained outlasts the restart of a worker, since a drain may take hours.
func awaitDrained(ctx context.Context, c *client.Client, store string, left *atomic.Int64) error {
	for answeredAt := time.Now(); ctxtime.Sleep(ctx, 500*time.Millisecond); {
		groups, err := c.StoreGroups(ctx)
		if err != nil && time.Since(answeredAt) < time.Minute {
			continue
		} else if err != nil {
			return fmt.Errorf("the drain goes on, but its progress can't be read: %w", err)
		}
		i := slices.IndexFunc(groups, func(g api.StoreGroupInfo) bool { return slices.Contains(g.Stores, store) })
		switch answeredAt = time.Now(); {
		case i < 0: // one of six that only votes is listed only while a holder answers
		case groups[i].State == api.GroupDrained:
			return nil
		case groups[i].State != api.GroupDraining:
			return fmt.Errorf("the drain of the group of %s has been called off", store)
		default:
			left.Store(int64(groups[i].Slots))
		}
	}
	return ctx.Err()
}

func (conn *connection) storeGroupUndrain() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "undrain STORE",
		Short:   "Call off a group's drain, and give it its former weight",
		Example: "  paddock store-group undrain store-3",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := c.UndrainStoreGroup(cmd.Context(), args[0]); err != nil {
			return err
		}
		return conn.printDone(cmd, "The group of %s takes tenants again. %s", args[0], movesInBackground)
	})
}

func (conn *connection) storeGroupRemove() *cobra.Command {
	cmd := conn.command(&cobra.Command{
		Use:     "remove STORE",
		Short:   "Take a drained group out of the cluster for good",
		Long:    "Take a drained group out of the cluster for good. The command refuses while the group holds anything. Stop its stores afterwards.",
		Example: "  paddock store-group remove store-3",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := confirm(cmd, "The stores of a group that is removed can never rejoin under their names.", args[0]); err != nil {
			return err
		}
		if err := c.RemoveStoreGroup(cmd.Context(), args[0]); err != nil {
			return err
		}
		return conn.printDone(cmd, "Removed the group of %s. Stop its stores, and delete their directories.", args[0])
	})
	addYesFlag(cmd)
	return cmd
}
