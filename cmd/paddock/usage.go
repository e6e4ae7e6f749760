package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func (conn *connection) tenantTop() *cobra.Command {
	var by string
	var limit uint
	cmd := conn.command(&cobra.Command{
		Use:   "top",
		Short: "Watch for a second, and list the tenants that use the most",
		Long: `Watch for a second, and list the tenants that use the most. CORES is the CPU that their SQL takes, and
UNDER WAY is how many of their requests run or wait, on average.`,
		Example: "  paddock tenant top --by bytes",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		order, ok := api.TopOrders[by]
		if !ok {
			return errors.New("--by must be cpu, time or bytes")
		}
		var top api.Top
		if err := c.Call(cmd.Context(), http.MethodGet, "/v1/top", nil, &top); err != nil {
			return err
		}
		slices.SortFunc(top.Tenants, order)
		top.Tenants = top.Tenants[:min(uint(len(top.Tenants)), limit)]
		rate := func(n int64) float64 { return float64(n) / top.Seconds }
		return conn.print(cmd, top, func(w io.Writer) {
			fmt.Fprintln(w, "TENANT\tWRITER\tCORES\tUNDER WAY\tREQUESTS/S\tBYTES/S")
			for _, t := range top.Tenants {
				fmt.Fprintf(w, "%s\t%s\t%.2f\t%.2f\t%.0f\t%s\n",
					t.Name, t.Writer, rate(t.CPUMicros)/1e6, rate(t.TimeMicros)/1e6, rate(t.Requests), bytesText(int64(rate(t.Bytes))))
			}
			if len(top.Silent) > 0 {
				fmt.Fprintf(w, "These workers didn't answer: %s.\n", strings.Join(top.Silent, ", "))
			}
		})
	})
	cmd.Flags().StringVar(&by, "by", "cpu", "the order: cpu, time or bytes")
	cmd.Flags().UintVar(&limit, "limit", 20, "list at most so many")
	return cmd
}

func (conn *connection) tenantActivity() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "activity TENANT",
		Short:   "List what a tenant is running, and its slowest statements",
		Example: "  paddock tenant activity acme",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		var a api.Activity
		if err := c.Call(cmd.Context(), http.MethodGet, "/v1/tenants/"+url.PathEscape(args[0])+"/activity", nil, &a); err != nil {
			return err
		}
		return conn.print(cmd, a, func(w io.Writer) {
			printRunning(w, "RUNNING", a.Running)
			fmt.Fprintln(w, "\nSLOWEST\tTIMES\tTOTAL\tSTATEMENT")
			for _, s := range a.Slowest {
				fmt.Fprintf(w, "%.0f ms\t%d\t%.0f ms\t%s\n", s.MaxMS, s.Count, s.TotalMS, printable(s.SQL))
			}
		})
	})
}

func printRunning(w io.Writer, title string, all []api.Running) {
	fmt.Fprintln(w, title+"\tFOR\tWRITING\tSTATEMENT")
	for _, r := range all {
		if r.SQL == "" {
			r.SQL = "(a transaction that waits for its client)"
		}
		fmt.Fprintf(w, "%s\t%.1f s\t%t\t%s\n", r.ID, r.Seconds, r.Writing, printable(r.SQL))
	}
}

func (conn *connection) tenantCancel() *cobra.Command {
	var what api.Cancel
	cmd := conn.command(&cobra.Command{
		Use:   "cancel TENANT [ID]",
		Short: "Interrupt a tenant's request, or roll back its open transaction",
		Example: `  paddock tenant cancel acme 5k2v9d1x
  paddock tenant cancel acme --all`,
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		what.ID = strings.Join(args[1:], "")
		if what.All == (what.ID != "") {
			return errors.New("give either an ID from `paddock tenant activity`, or --all")
		}
		var a api.Activity
		if err := c.Call(cmd.Context(), http.MethodPost, "/v1/tenants/"+url.PathEscape(args[0])+"/cancel", what, &a); err != nil {
			return err
		}
		if len(a.Running) == 0 && !what.All {
			return fmt.Errorf("%s has nothing running with that id: it may have ended", args[0])
		}
		return conn.print(cmd, a, func(w io.Writer) { printRunning(w, "CANCELLED", a.Running) })
	})
	cmd.Flags().BoolVar(&what.All, "all", false, "all that 'paddock tenant activity' lists")
	return cmd
}

const usageColumns = "REQUESTS\tROWS READ\tROWS WRITTEN\tCPU\tTRAFFIC"

func usageText(u api.Usage) string {
	cpu := (time.Duration(u.CPUMicros) * time.Microsecond).Round(time.Millisecond)
	return fmt.Sprintf("%d\t%d\t%d\t%s\t%s", u.Requests, u.RowsRead, u.RowsWritten, cpu, bytesText(u.Bytes))
}
