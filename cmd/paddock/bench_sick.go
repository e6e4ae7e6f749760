package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"paddock/internal/lab/bench/scenario"
)

func (b *benchFlags) sick() *cobra.Command {
	var c scenario.Sick
	cmd := b.scenario("sick", "Make two workers of six very slow under an application's traffic, and time their tenants and the others", &c, func(f *pflag.FlagSet) {
		f.StringVar(&c.Fault, "fault", "stall",
			"stall (two workers run for 10 ms in 710), disk (their fsyncs take 300 ms; needs a build with -tags faults), cap (a zone's links; needs root), flap (a zone is silent for 1 s in 2), noisy (each worker loses 2 to 30% of its time), share (busy loops take two thirds of one worker's cores; needs --cores), or none")
		f.Float64Var(&c.Mbit, "mbit", 10, "the cap, in Mbit/s each way")
		f.Float64Var(&c.Load, "load", 0.45, "the share of the servers' cores to keep busy while nothing fails")
		f.Float64Var(&c.Rate, "rate", 0, "commits a second, in place of --load")
		f.IntVar(&c.Seconds, "seconds", 20, "how long the fault lasts")
	})
	cmd.Example = "  paddock bench sick --cores 6 --fault stall"
	addAppFlags(cmd, &c.Population, &c.Habits, 3000)
	return cmd
}
