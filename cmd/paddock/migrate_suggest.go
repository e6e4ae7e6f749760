package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/migrationfile"
	"paddock/internal/base/parallel"
)

// suggestTime bounds the reading for a note that nobody has asked for.
const suggestTime = 10 * time.Second

// A suggestion is what its tool's table says of one tenant.
type suggestion struct {
	Tenant string `json:"tenant"`
	Has    string `json:"has,omitempty"`
	Doubt  string `json:"doubt,omitempty"` // why there is no Has
}

// advice returns a line for a shell.
func (s suggestion) advice() string {
	if s.Doubt != "" {
		return "# " + s.Tenant + ": " + printable(s.Doubt)
	}
	return "paddock migrate release " + s.Tenant + " --has " + s.Has
}

func (m migrator) suggest() *cobra.Command {
	var tenants []string
	cmd := m.command(&cobra.Command{
		Use:   "suggest [FOLDER]",
		Short: "Print the --has that another tool's table suggests for each tenant",
		Long: `Print the --has that another tool's table suggests for each tenant, as commands to run once the migrations are
added. It compares that table with a folder, or with the migrations that the cluster has, and declares nothing.
It needs a token with the scopes migrate, tenants and query, and wakes the tenants that are due a migration.`,
		Example: "  paddock migrate suggest migrations\n  paddock migrate suggest --tenant acme",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		files, err := m.folderOrStored(cmd, c, args)
		if err != nil {
			return err
		}
		all, err := m.suggestions(cmd.Context(), c, files, tenants)
		if err != nil {
			return err
		}
		return m.print(cmd, all, func(w io.Writer) {
			if len(all) == 0 {
				fmt.Fprintln(w, "# No tenant that may need a --has has the table of a tool that Paddock knows.")
			}
			for _, s := range all {
				fmt.Fprintln(w, s.advice())
			}
		})
	})
	cmd.Flags().StringSliceVar(&tenants, "tenant", nil, "only these `tenants`")
	return cmd
}

func (m migrator) folderOrStored(cmd *cobra.Command, c *client.Client, paths []string) (files []migrationfile.File, _ error) {
	if len(paths) > 0 {
		return readMigrations(cmd, paths, "")
	}
	s, err := m.planStatus(cmd, c)
	for _, stored := range s.Migrations {
		files = append(files, migrationfile.File{Name: stored.Name, SQL: stored.SQL})
	}
	return files, err
}

// suggestions has one for each of some tenants, or of the group's, that has a tool's table. It leaves out a tenant that
// Paddock has migrated further than that shows, and one whose hold is for another reason, which a release would end too.
func (m migrator) suggestions(ctx context.Context, c *client.Client, files []migrationfile.File, tenants []string) ([]suggestion, error) {
	who := api.Selector{Tenants: tenants}
	if len(tenants) == 0 {
		who.Group = cmp.Or(*m.group, api.DefaultGroup)
	}
	readings, err := readTools(ctx, c, files, who)
	if err != nil {
		return nil, fmt.Errorf("reading other tools' tables: %w", err)
	}
	names := slices.Sorted(maps.Keys(readings))
	described, err := parallel.TryMap(ctx, tenantsAtOnce, names, c.ShowTenant)
	if err != nil {
		return nil, err
	}
	all := []suggestion{}
	for _, t := range described {
		r := readings[t.Name]
		if t.Migration > r.Count && t.Held == "" || t.Held != "" && t.Held != api.HeldImport && t.Held != api.HeldUnclear {
			continue
		}
		s := suggestion{Tenant: t.Name, Doubt: r.Doubt}
		if r.Doubt == "" {
			if s.Has = api.HasNone; r.Count > 0 {
				s.Has = files[r.Count-1].Name
			}
		}
		all = append(all, s)
	}
	return all, nil
}

// readTools returns a reading for each tenant that has a tool's table.
func readTools(ctx context.Context, c *client.Client, files []migrationfile.File, who api.Selector) (map[string]migrationfile.Reading, error) {
	var tables []string
	for _, tool := range migrationfile.Tools {
		tables = append(tables, tool.Table)
	}
	unread := map[string][]string{} // the tenants with each table
	find := "SELECT lower(name) FROM sqlite_schema WHERE type = 'table' AND lower(name) IN ('" + strings.Join(tables, "', '") + "')"
	for result, err := range c.QueryTenants(ctx, api.Query{Selector: who, SQL: find, AnySchema: true}) {
		if err != nil {
			return nil, err
		}
		for _, row := range result.Rows {
			table := fmt.Sprint(row.Values[0])
			unread[table] = append(unread[table], result.Tenant)
		}
	}
	readings := map[string]migrationfile.Reading{}
	for _, tool := range migrationfile.Tools {
		read, others := tool.Reader(files), []string(nil)
		for some := range slices.Chunk(unread[tool.Table], api.MaxQueryTenants) {
			for result, err := range c.QueryTenants(ctx, api.Query{Selector: api.Selector{Tenants: some}, SQL: tool.Rows, AnySchema: true}) {
				if err != nil && strings.Contains(err.Error(), "no such column") { // the table is another tool's
					others = append(others, result.Tenant)
					continue
				} else if err != nil {
					return nil, err
				}
				rows := make([]migrationfile.Row, len(result.Rows))
				for i, row := range result.Rows {
					rows[i] = migrationfile.Row{Key: fmt.Sprint(row.Values[0]), Ended: row.Values[1] == int64(1)}
				}
				readings[result.Tenant] = readings[result.Tenant].Or(read(rows))
			}
		}
		unread[tool.Table] = others
	}
	return readings, nil
}

// firstNote returns what tools' tables suggest, if the files would be the group's first migrations and the token may read that.
func (m migrator) firstNote(cmd *cobra.Command, c *client.Client, files []migrationfile.File) string {
	if s, err := m.planStatus(cmd, c); err != nil || len(s.Migrations) > 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), suggestTime)
	defer cancel()
	switch all, err := m.suggestions(ctx, c, files, nil); {
	case err != nil:
		return ".\nIf another tool has migrated them, `paddock migrate suggest FOLDER` reads its tables"
	case len(all) == 0:
		return ""
	case slices.ContainsFunc(all, func(s suggestion) bool { return s.Has == "" || s.Has != all[0].Has }):
		return ".\nThe tables of their tools differ, or leave doubt: `paddock migrate suggest FOLDER` has a line for each tenant"
	default:
		return fmt.Sprintf(".\nThe tables of their tools suggest --has %s for %d tenants. If a template has such a table too, "+
			"its new tenants will be held: make a new one from an export of a migrated tenant", all[0].Has, len(all))
	}
}

// toolsNote returns what its tool's table suggests for an import that is held, if the token may read that.
func (conn *connection) toolsNote(cmd *cobra.Command, c *client.Client, t api.Tenant) string {
	if t.Held != api.HeldImport {
		return ""
	}
	m := migrator{conn, &t.Group}
	files, err := m.folderOrStored(cmd, c, nil)
	if err != nil {
		return ""
	}
	all, _ := m.suggestions(cmd.Context(), c, files, []string{t.Name}) // the import has succeeded all the same
	if len(all) == 0 {
		return ""
	}
	return "\nIts tool's table suggests: " + all[0].advice()
}
