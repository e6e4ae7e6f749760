package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"paddock/client"
	"paddock/internal/clients/shell"
)

func init() {
	cmd := &cobra.Command{
		Use:   "shell TENANT [SQL]",
		Short: "Run SQL on a tenant",
		Long: `Run SQL on a tenant: from the argument, from standard input, or at a prompt.
A script stops at its first error, and a transaction that it left open is rolled back.
The token may be the admin's or the tenant's. TENANT@TAG, TENANT@TXID and TENANT@TIME read the past.`,
		Example: `  paddock shell acme
  paddock shell acme "SELECT name, balance FROM accounts" --mode csv
  paddock shell acme@2026-12 "SELECT sum(cents) FROM lines"
  paddock shell acme < corrections.sql`,
	}
	mode := cmd.Flags().String("mode", "", "print results as table, list, csv (for a spreadsheet), raw-csv or json (default table on a terminal, else list)")
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		switch {
		case conn.json:
			*mode = "json"
		case *mode == "" && isTerminal(cmd.OutOrStdout()):
			*mode = "table"
		case *mode == "":
			*mode = "list"
		}
		tenant, at, err := parseName(args[0])
		if err != nil {
			return err
		}
		return runShell(cmd, c.Tenant(at.Name(tenant)), *mode, args)
	}))
}

func runShell(cmd *cobra.Command, db *client.DB, mode string, args []string) error {
	// The session must be closed even if the terminal or the output's reader goes, or its tenant may go on refusing cascades.
	ctx, stop := untilHangUp(cmd.Context())
	defer stop()
	signal.Ignore(syscall.SIGPIPE)
	session := db.Session()
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = session.Close(ctx) // if this fails, the writer's timeout rolls back
	}()
	sh, err := shell.New(session, cmd.OutOrStdout(), cmd.ErrOrStderr(), mode)
	if err != nil {
		return err
	}
	switch {
	case len(args) == 2 && strings.HasSuffix(args[1], ".sql") && !strings.ContainsAny(args[1], " \n"):
		return fmt.Errorf("to run a file, use `paddock shell %s < %s`", args[0], args[1])
	case len(args) == 2:
		return sh.Run(ctx, strings.NewReader(args[1]))
	}
	if _, err := db.Exec(ctx, "SELECT 1"); err != nil { // fail before anything is typed
		return err
	}
	if isTerminal(os.Stdin) {
		return sh.Prompt(ctx, os.Stdin, cmd.ErrOrStderr(), args[0])
	}
	script, stop := showReading(cmd, "Read", cmd.InOrStdin(), 0)
	defer stop()
	return sh.Run(ctx, script)
}
