package main

import (
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"

	"paddock/api"
)

// shown is how many tenants a status names, of those that are stuck and of those that are held.
const shown = 20

func printHeld(w io.Writer, held []api.MigrationResult, first string) {
	if len(held) == 0 {
		return
	}
	fmt.Fprintln(w, "\nTENANT\tHELD BEFORE\tWHY")
	for _, h := range held[:min(len(held), shown)] {
		fmt.Fprintf(w, "%s\t%s\t%s%s\n", h.Tenant, h.Migration, strings.TrimSuffix(string(h.Held)+": "+printable(h.Why), ": "), writesOf(h))
	}
	if len(held) > shown {
		fmt.Fprintln(w, "... --json lists more")
	}
	if held[0].Held == api.HeldAstray || held[0].Held == api.HeldOutdated { // its line says what to do
		return
	}
	has := ""
	if held[0].Held == api.HeldImport || held[0].Held == api.HeldUnclear {
		has = " --has NAME"
	}
	fmt.Fprintf(w, "\nThese tenants take no migration until you say so: paddock migrate release %s%s\n", held[0].Tenant, has)
	if has != "" && held[0].Migration == first {
		fmt.Fprintln(w, "NAME is the last migration that the tenant has, or none. Unless an earlier `add` had --has, "+
			"running `add` again with --has speaks for all tenants of one kind.")
	}
}

func printMigrations(w io.Writer, group string, s api.MigrationStatus) {
	if len(s.Migrations) == 0 {
		fmt.Fprintf(w, "There are no migrations in the group %s. `paddock migrate add FILE` adds one, and `paddock group list` shows the other groups.\n", group)
		return
	}
	fmt.Fprintln(w, "MIGRATION\tAPPLIED\tFAILED\tPENDING\tADDED")
	for _, m := range s.Migrations {
		if m.Stay {
			m.Name += " (paused, with --stay)"
		} else if m.Paused {
			m.Name += " (paused)"
		}
		if m.Only != nil {
			m.Name += fmt.Sprintf(" (only %d listed, and %g%%)", len(m.Only.Tenants), m.Only.Percent)
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%s\n", m.Name, m.Applied, m.Failed, s.Tenants-s.Unknown-m.Applied-m.Failed, m.Added.Local().Format(time.DateTime))
	}
	switch last := s.Migrations[len(s.Migrations)-1]; {
	case s.Unconfirmed:
		fmt.Fprintf(w, "\n%s\n", unconfirmedNote)
	case s.SweepWaits != "":
		fmt.Fprintf(w, "\nA sweep is waiting, since %s.\n", s.SweepWaits)
	case s.SweepPerS > 0:
		fmt.Fprintf(w, "\nA sweep is waking up to %g cold tenants a second.\n", s.SweepPerS)
	case last.Applied+len(s.Failures)+len(s.Held)+s.Unknown < s.Tenants && !last.Paused:
		fmt.Fprintln(w, "\nCold tenants migrate before their next request. `paddock migrate sweep` wakes them sooner.")
	}
	if s.Unknown > 0 {
		fmt.Fprintf(w, "\nOpen tenants that aren't counted, since their writers didn't say in time what they have taken: %d. Ask again.\n", s.Unknown)
	}
	if len(s.Unreadable) > 0 {
		fmt.Fprintf(w, "\nThese tenants aren't counted, and no sweep ends, since storage refuses their heads: %s\n", someOf(s.Unreadable, len(s.Unreadable)))
	}
	if len(s.Silent) > 0 {
		fmt.Fprintf(w, "\nThese workers didn't answer, so their tenants' schemas may be old: %s\n", strings.Join(s.Silent, ", "))
	}
	printHeld(w, s.Held, s.Migrations[0].Name)
	printFailures(w, s.Failures)
	for _, m := range s.Migrations {
		for _, h := range s.Held {
			if h.Held == api.HeldOutdated && h.Migration == m.Name { // which can't stay behind
				m.RefusingWrites--
			}
		}
		if !s.Unconfirmed { // or else that comes first
			printRefusing(w, m)
		}
	}
}

// writesOf marks the exception among tenants that are held or stuck.
func writesOf(r api.MigrationResult) string {
	if r.RefusesWrites {
		return ""
	}
	return " (takes writes)"
}

func printRefusing(w io.Writer, m api.MigrationProgress) {
	if m.RefusingWrites == 0 {
		return
	}
	fmt.Fprintf(w, "\nTenants that refuse their application's writes until they have %s: %d.\n", m.Name, m.RefusingWrites)
	if m.Paused {
		fmt.Fprintf(w, "  to go on with it                                paddock migrate resume %s\n", m.Name)
	} else if m.Only != nil {
		fmt.Fprintf(w, "  to give it to all                               paddock migrate roll-out %s --percent 100\n", m.Name)
	}
	fmt.Fprintf(w, `  if the application does without it              paddock migrate pause %s --stay
  if one tenant's application does without it     paddock migrate release TENANT --stay
`, m.Name)
}

// firstFailure ends an error's message, since a deploy script may keep only that.
func firstFailure(failures []api.MigrationResult) string {
	if len(failures) == 0 {
		return ""
	}
	return fmt.Sprintf("\nOn %s: %s", failures[0].Tenant, printable(failures[0].Error))
}

func printFailures(w io.Writer, failures []api.MigrationResult) {
	if len(failures) == 0 {
		return
	}
	fmt.Fprintln(w, "\nTENANT\tFAILED AT\tERROR")
	for _, f := range failures[:min(len(failures), shown)] {
		fmt.Fprintf(w, "%s\t%s\t%s%s\n", f.Tenant, f.Migration, printable(f.Error), writesOf(f))
	}
	if len(failures) > shown {
		fmt.Fprintln(w, "... --json lists more")
	}
	fmt.Fprintf(w, `
These tenants are unchanged, and take no later migration until you do one of these. The admin token can write to them.
  fix their data, then       paddock migrate retry %[1]s
  fix the SQL, then          paddock migrate amend %[1]s FILE
  change one by hand, then   paddock migrate skip %[1]s %[2]s
`, failures[0].Migration, failures[0].Tenant)
}

// printable keeps a tenant's text, which its triggers can put in an error, from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}
