package main

import (
	"errors"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
)

// parseDuration takes Go's durations, and also whole days, weeks and years.
func parseDuration(text string) (time.Duration, error) {
	if long, err := model.ParseDuration(text); err == nil {
		return time.Duration(long), nil
	}
	d, err := time.ParseDuration(text)
	if err != nil {
		return 0, errors.New("write it like 90m, 12h or 7d")
	}
	return d, nil
}

// A longDuration is a flag's value that may be given in days.
type longDuration time.Duration

func addLongDuration(cmd *cobra.Command, name, usage string) *time.Duration {
	d := new(time.Duration)
	cmd.Flags().Var((*longDuration)(d), name, usage)
	return d
}

func (d *longDuration) Type() string { return "duration" }

func (d *longDuration) String() string {
	if *d == 0 { // so that the help shows no default
		return ""
	}
	return time.Duration(*d).String()
}

func (d *longDuration) Set(text string) error {
	parsed, err := parseDuration(text)
	*d = longDuration(parsed)
	return err
}

// addExpiryFlag returns a way to read --expires-in, in seconds. It gives 0 for never.
func addExpiryFlag(cmd *cobra.Command, what string) func() (int64, error) {
	lifetime := addLongDuration(cmd, "expires-in", what+" after this long, such as 12h or 30d (default never)")
	return func() (int64, error) {
		if cmd.Flag("expires-in").Changed && *lifetime < time.Second {
			return 0, errors.New("--expires-in must be at least 1s")
		}
		return int64(lifetime.Seconds()), nil
	}
}
