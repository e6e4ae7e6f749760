package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"paddock/internal/lab/amazon"
	"paddock/internal/lab/bench/scenario"
)

func (b *benchFlags) zone() *cobra.Command {
	var c scenario.Zone
	cmd := b.scenario("zone", "Silence one zone of three under an application's traffic, and bring it back", &c, func(f *pflag.FlagSet) {
		f.Float64Var(&c.Load, "load", 0.6, "the share of the servers' cores to keep busy while nothing fails")
		f.Float64Var(&c.Rate, "rate", 0, "commits a second, in place of --load")
		f.IntVar(&c.Seconds, "seconds", 20, "how long the zone is silent, and then watched after its return")
		f.DurationVar(&c.Warmup, "warmup", 25*time.Second, "how long a lighter load runs first, so that standbys build their copies")
		f.StringVar(&c.S3, "s3", "", "in place of stores, use the bucket at this `URL`, whose endpoint is on this machine, behind a relay that adds Amazon's delays")
		f.Float64Var(&c.S3Rate, "s3-rate", amazon.WriteRate, "the writes of heads a second that the relay allows; a tenth stands for ten times the tenants")
	})
	cmd.Example = "  paddock bench zone --cores 6"
	addAppFlags(cmd, &c.Population, &c.Habits, 4500)
	return cmd
}
