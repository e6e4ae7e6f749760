package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"paddock/internal/lab/bench/scenario"
)

func (b *benchFlags) monthEnd() *cobra.Command {
	var c scenario.MonthEnd
	return b.scenario("month-end", "Let some tenants do heavy work at once, and watch their neighbours and the memory", &c, func(f *pflag.FlagSet) {
		f.StringSliceVar(&c.Cases, "case", []string{"reports"}, "the heavy work, one kind or several: "+strings.Join(scenario.MonthEndCases(), ", "))
		f.IntVar(&c.Percent, "percent", 100, "scale the number of requests, and how long slow clients take")
		f.DurationVar(&c.Patience, "patience", 2*time.Minute, "how long the heavy requests declare that they will wait; 0 for the usual 9 s")
		f.Int64Var(&c.MemoryMB, "memory-mb", 512, "each worker's --memory")
	})
}
