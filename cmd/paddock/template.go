package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() {
	cmd := &cobra.Command{Use: "template", Short: "Store databases that new tenants start from"}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.templateCreate(), conn.templateList()))
}

func (conn *connection) templateCreate() *cobra.Command {
	var how api.Import
	cmd := conn.command(&cobra.Command{
		Use:   "create NAME FILE",
		Short: "Store an SQLite file or an SQL dump as a template, which never changes",
		Example: `  paddock template create ledger ledger.db
  paddock tenant create acme --template ledger`,
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		t, err := upload(cmd, args[1], func(file io.Reader) (api.Template, error) {
			return c.PutTemplateWith(cmd.Context(), args[0], how, file)
		})
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "Stored %[1]s, of %[2]s. Use it with `paddock tenant create NAME --template %[1]s`.", t.Name, bytesText(t.SizeBytes))
	})
	addImportFlags(cmd, &how)
	return cmd
}

func (conn *connection) templateList() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "list",
		Short:   "List the templates",
		Example: "  paddock template list",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		templates, err := c.Templates(cmd.Context())
		if err != nil {
			return err
		}
		return conn.print(cmd, api.TemplateList{Templates: templates}, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tSIZE")
			for _, t := range templates {
				fmt.Fprintf(w, "%s\t%s\n", t.Name, bytesText(t.SizeBytes))
			}
		})
	})
}
