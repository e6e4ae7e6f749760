package e2e

import "testing"

func TestCommandsSayWhichGroupAndTokenTheyTook(t *testing.T) {
	t.Parallel()
	s, cli := startBooks(t)
	cli.Prints("There are no migrations in the group default.*`paddock group list`", "migrate status")
	cli.Prints("", "group create directory")
	cli.Prints("There are no migrations in the group directory", "migrate status --group directory")

	const whose = "either --tenant NAME or --group NAME"
	cli.Fails(whose, "tag list")
	cli.Fails(whose, "tag create audit --tenant acme --group books")

	// The SQLite library reads the same variable, so a shell may be left with a tenant's token in it.
	cli.Env = append(cli.Env, "PADDOCK_TOKEN="+s.create("acme", ""))
	cli.Fails("FORBIDDEN.*\n.*PADDOCK_TOKEN", "tenant list")
}
