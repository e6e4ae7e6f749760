package main

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var emptyMeansNone = []string{"after", "metrics-listen"}

// refuseEmpty catches a script's unset variable. With `--url "$URL"` a command would otherwise act on
// the cluster in this folder, and with `--template "$T"` make an empty tenant.
func refuseEmpty(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(f *pflag.Flag) {
		if value := f.Value.String(); (value == "" && f.Value.Type() == "string" || value == "[]") && !slices.Contains(emptyMeansNone, f.Name) {
			err = fmt.Errorf("--%s is empty: give it a value, or leave it out", f.Name)
		}
	})
	return err
}

// makeDecimal has every whole-number flag of a command, and of those beneath it, read only in base ten.
func makeDecimal(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if wholeType.MatchString(f.Value.Type()) {
			f.Value = decimal{f.Value}
		}
	})
	for _, sub := range cmd.Commands() {
		makeDecimal(sub)
	}
}

var (
	wholeType   = regexp.MustCompile(`^u?int\d*$`)
	wholeNumber = regexp.MustCompile(`^([-+]?)0*(\d+)$`)
)

// A decimal drops the leading zeros that would make pflag read a number as octal.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	match := wholeNumber.FindStringSubmatch(text)
	if match == nil {
		return errors.New("it is not a whole number")
	}
	return d.Value.Set(match[1] + match[2])
}

// parseBytes refuses a comma, which may be meant as a decimal point, and a fraction of a byte, which would mean the default.
func parseBytes(text string) (int64, error) {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 || strings.Contains(text, ",") || n == 0 && strings.ContainsAny(text, "123456789") {
		return 0, fmt.Errorf("%q is not a size: write it like 500MB or 1.5GiB", text)
	}
	return int64(n), nil
}
