package main

import (
	"context"
	"errors"
	"io"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"paddock/client"
)

// A migrator builds the subcommands of `paddock migrate`, which are all about one group's migrations.
type migrator struct {
	*connection
	group *string // as --group gives it
}

// call makes a request about the group's migrations. The path follows /v1/migrations.
func (m migrator) call(ctx context.Context, c *client.Client, method, path string, body, answer any) error {
	path, query, _ := strings.Cut(path, "?")
	if *m.group != "" {
		query = strings.TrimPrefix(query+"&group="+url.QueryEscape(*m.group), "&")
	}
	return c.Call(ctx, method, strings.TrimSuffix("/v1/migrations"+path+"?"+query, "?"), body, answer)
}

// advise adds the group to the commands that a text suggests, which would otherwise act on the default group.
func (m migrator) advise(text string) string {
	if *m.group == "" {
		return text
	}
	const forAll = "paddock migrate confirm"
	return strings.NewReplacer(forAll, forAll, "paddock migrate ", "paddock migrate --group "+*m.group+" ").Replace(text)
}

func (m migrator) print(cmd *cobra.Command, value any, human func(io.Writer)) error {
	return m.connection.print(cmd, value, func(w io.Writer) {
		var text strings.Builder
		human(&text)
		_, _ = io.WriteString(w, m.advise(text.String())) // a failure shows when w is flushed
	})
}

func (m migrator) command(cmd *cobra.Command, run action) *cobra.Command {
	return m.connection.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		err := run(cmd, c, args)
		if err != nil && m.advise(err.Error()) != err.Error() {
			return errors.New(m.advise(err.Error()))
		}
		return err
	})
}
