package main

import (
	"cmp"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"paddock/internal/base/threads"
	"paddock/internal/cluster"
	"paddock/internal/coordinator"
)

func init() { root.AddCommand(newCoordinatorCommand()) }

func newCoordinatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "coordinator",
		Short: "Run a coordinator, which tracks which nodes are alive",
		Long: `Run a coordinator: an embedded etcd server that tracks which nodes are alive. Run three.

It holds nothing that must last. To replace one, start another with the same name, anywhere.`,
		Example: `  paddock coordinator --name c1 --dir /var/lib/paddock/c1 --secret-file /etc/paddock/secret \
      --coordinators c1=10.0.0.1:7200,c2=10.0.0.2:7200,c3=10.0.0.3:7200 --peer-listen 10.0.0.1:7200`,
		Args: cobra.NoArgs,
	}
	flags, metrics := addNodeFlags(cmd, cluster.Coordinator), addMetricsFlag(cmd)
	var etcd, raft coordinator.Address
	f := cmd.Flags()
	f.StringVar(&etcd.Listen, "etcd-listen", "", "the address at which etcd serves the nodes (default: the port after --peer-listen)")
	f.StringVar(&etcd.Advertise, "etcd-advertise", "", "where they reach it (default: the port after --peer-advertise)")
	f.StringVar(&raft.Listen, "raft-listen", "", "the address at which etcd serves the other coordinators (default: two ports after --peer-listen)")
	f.StringVar(&raft.Advertise, "raft-advertise", "", "where they reach it (default: two ports after --peer-advertise)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := flags.config(cmd.Context())
		if err != nil {
			return err
		}
		if err := metrics.serve(node.Metrics, node.Logger); err != nil {
			return err
		}
		threads.FollowLoad(cmd.Context(), threads.Cores())
		withDefaults := func(a coordinator.Address, offset int) coordinator.Address {
			return coordinator.Address{
				Listen:    cmp.Or(a.Listen, shiftPort(node.Listen, offset)),
				Advertise: cmp.Or(a.Advertise, shiftPort(node.Advertise, offset)),
			}
		}
		return coordinator.Run(cmd.Context(), coordinator.Config{Node: node, Etcd: withDefaults(etcd, 1), Raft: withDefaults(raft, 2)})
	}
	return cmd
}

// shiftPort returns a malformed address as it is, for whoever listens on it to report.
func shiftPort(addr string, offset int) string {
	host, port, _ := net.SplitHostPort(addr)
	number, err := strconv.Atoi(port)
	if err != nil {
		return addr
	}
	return net.JoinHostPort(host, strconv.Itoa(number+offset))
}
