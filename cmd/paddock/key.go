package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "key",
		Short: "Rotate signing keys and the admin token",
		Example: `  paddock key rotate        # new tokens get a new key; old ones still work
  paddock key retire ID     # once applications have new tokens`,
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd,
		conn.keysCommand("list", "List the keys that sign tenants' tokens",
			func(cmd *cobra.Command, c *client.Client, _ []string) ([]api.Key, error) {
				return c.Keys(cmd.Context())
			}),
		conn.keysCommand("rotate", "Sign new tokens with a new key; old tokens keep working",
			func(cmd *cobra.Command, c *client.Client, _ []string) ([]api.Key, error) {
				return c.RotateKey(cmd.Context())
			}),
		conn.keysCommand("retire ID", "End every token that an old key signed",
			func(cmd *cobra.Command, c *client.Client, args []string) ([]api.Key, error) {
				return c.RetireKey(cmd.Context(), args[0])
			}),
		conn.keyRotateAdmin(), conn.keyMonitoring(),
	))
}

// keysCommand returns a command that prints the keys as its call leaves them.
func (conn *connection) keysCommand(use, short string, call func(*cobra.Command, *client.Client, []string) ([]api.Key, error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Example: "  paddock key " + use}
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		keys, err := call(cmd, c, args)
		if err != nil {
			return err
		}
		return conn.print(cmd, api.KeyList{Keys: keys}, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tUSE")
			for _, key := range keys {
				use := "only checks old tokens"
				if key.Signing {
					use = "signs new tokens"
				}
				fmt.Fprintf(w, "%s\t%s\n", key.ID, use)
			}
		})
	})
}

func (conn *connection) keyRotateAdmin() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "rotate-admin",
		Short:   "Print a new admin token, and end the old one",
		Example: "  export PADDOCK_TOKEN=$(paddock key rotate-admin)",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		token, err := c.RotateAdminToken(cmd.Context())
		if token == "" {
			return err
		}
		return errors.Join(conn.printToken(cmd, token), err)
	})
}

func (conn *connection) keyMonitoring() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "monitoring-token",
		Short:   "Print a token for reading metrics",
		Example: "  paddock key monitoring-token > /etc/prometheus/paddock.token",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		token, err := c.CreateMonitoringToken(cmd.Context())
		if err != nil {
			return err
		}
		return conn.printToken(cmd, token)
	})
}
