package main

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const commandsPreface = `# Commands and flags

This page has the text of ` + "`paddock COMMAND --help`" + ` for every command. [The command line](cli.md) explains how a command finds its cluster.

`

// laboratory are the commands that test Paddock. They are only named, since they have pages of their own.
var laboratory = map[string]string{"bench": "../internals/benchmarks.md", "verify": "../internals/verify.md"}

func TestReferenceOfCommandsIsCurrent(t *testing.T) {
	t.Parallel()
	var index, sections strings.Builder
	index.WriteString("| Command | What it does |\n|---|---|\n")
	for _, cmd := range root.Commands() {
		fmt.Fprintf(&index, "| [`%s`](%s) | %s |\n", cmd.Name(), cmp.Or(laboratory[cmd.Name()], "#paddock-"+cmd.Name()), prose(cmd.Short))
		if laboratory[cmd.Name()] == "" {
			describe(&sections, cmd, "##")
		}
	}
	index.WriteString("\n## Connection flags\n\nEvery command that calls a cluster with a token takes these flags.\n")
	listFlags(&index, connectionFlags(), nil)
	isCurrent(t, "docs/reference/commands.md", commandsPreface+index.String()+sections.String())
}

func connectionFlags() *pflag.FlagSet { return addConnectFlags(&cobra.Command{}).flags }

// describe writes a section on a command, and on those beneath it.
func describe(w *strings.Builder, cmd *cobra.Command, heading string) {
	if cmd.Hidden {
		return
	}
	fmt.Fprintf(w, "\n%s %s\n\n", heading, cmd.CommandPath())
	if cmd.Use != cmd.Name() {
		fmt.Fprintf(w, "`%s %s`\n\n", cmd.Parent().CommandPath(), cmd.Use)
	}
	fmt.Fprintln(w, prose(cmp.Or(cmd.Long, cmd.Short+".")))
	if cmd.Example != "" {
		fmt.Fprintf(w, "\n```sh\n%s\n```\n", indentation.ReplaceAllString(cmd.Example, ""))
	}
	var common *pflag.FlagSet
	if token := cmd.Flag("token"); token != nil && !token.Hidden {
		common = connectionFlags()
	}
	listFlags(w, cmd.LocalFlags(), common)
	for _, sub := range cmd.Commands() {
		describe(w, sub, heading+"#")
	}
}

// listFlags writes a table of the flags, except those that common has.
func listFlags(w *strings.Builder, flags, common *pflag.FlagSet) {
	header := "\n| Flag | Default | Meaning |\n|---|---|---|\n"
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Hidden || common != nil && common.Lookup(f.Name) != nil {
			return
		}
		value, usage := pflag.UnquoteUsage(f)
		name, byDefault := strings.TrimSpace("--"+f.Name+" "+value), ""
		if f.Shorthand != "" {
			name = "-" + f.Shorthand + ", " + name
		}
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) {
			byDefault = "`" + f.DefValue + "`"
		}
		fmt.Fprintf(w, "%s| `%s` | %s | %s |\n", header, name, byDefault, strings.ReplaceAll(prose(usage), "|", `\|`))
		header = ""
	})
}

var (
	indentation  = regexp.MustCompile(`(?m)^  `)
	indentedLine = regexp.MustCompile(`(?m)(^  .*(\n|$))+`)
)

// prose turns a terminal's text into Markdown, in which indented lines keep their layout.
func prose(text string) string {
	return strings.TrimSpace(indentedLine.ReplaceAllStringFunc(text, func(lines string) string {
		return "```\n" + strings.TrimRight(indentation.ReplaceAllString(lines, ""), "\n") + "\n```\n"
	}))
}
