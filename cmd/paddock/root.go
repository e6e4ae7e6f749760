package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"paddock/internal/base/version"
)

// Each command's file adds it to root.
var root = newRootCommand()

func newRootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "paddock",
		Short: "Host one SQLite database for each tenant",
		Long: `Paddock hosts one SQLite database for each tenant, replicated, with one fenced writer each.

A node's flags, and those that choose a cluster, can also come from the environment:
--idle-after from PADDOCK_IDLE_AFTER, and --url from PADDOCK_URL.`,
		Example: `  paddock dev                       # a whole cluster on this machine
  paddock tenant create acme
  paddock shell acme "SELECT 1"`,
		Version:       version.String(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			return cmp.Or(refuseEmpty(cmd.Flags()), readEnvironment(cmd.Flags()))
		},
	}
	// Known here only so that in `paddock --json tenant list`, "tenant" isn't taken for its value.
	cmd.Flags().Bool("json", false, "")
	cmd.Flag("json").Hidden = true
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		if strings.HasPrefix(err.Error(), "unknown flag: -- ") {
			return errors.New("an argument that starts with an SQL comment looks like a flag: put -- before it")
		}
		return fmt.Errorf("%w (see `%s --help`)", err, cmd.CommandPath())
	})
	return cmd
}

// group completes a command that only holds others, so that a mistyped one is an error.
func group(cmd *cobra.Command, commands ...*cobra.Command) *cobra.Command {
	cmd.AddCommand(commands...)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		var names []string
		for _, sub := range cmd.Commands() {
			names = append(names, sub.Name())
		}
		return fmt.Errorf("unknown command %q: `%s` has %s", args[0], cmd.CommandPath(), strings.Join(names, ", "))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	return cmd
}

// rivals has, for a flag, another that says the same thing in a different way.
var rivals = map[string]string{
	"url": "cluster", "token": "token-file", "token-file": "token", "secret": "secret-file", "secret-file": "secret",
}

// variable annotates a flag whose usual variable means something else to other commands.
const variable = "variable"

// readEnvironment fills in the flags that the command line left out. It never overrules that: with
// PADDOCK_URL set, a command with --cluster would otherwise act on the wrong cluster.
func readEnvironment(flags *pflag.FlagSet) (err error) {
	given := map[string]bool{}
	flags.VisitAll(func(f *pflag.Flag) { given[f.Name] = f.Changed })
	flags.VisitAll(func(f *pflag.Flag) {
		name := "PADDOCK_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if own := f.Annotations[variable]; own != nil {
			name = own[0]
		}
		if value := os.Getenv(name); value != "" && !given[f.Name] && !given[rivals[f.Name]] {
			if bad := flags.Set(f.Name, value); bad != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", name, bad))
			}
		}
	})
	return err
}
