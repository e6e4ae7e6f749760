package cluster

import (
	"context"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"paddock/internal/base/peer"
)

// A CoordinatorStatus is what a coordinator says about the etcd server inside it.
type CoordinatorStatus struct {
	Etcd    string `json:"etcd"`    // where clients reach it
	Cluster uint64 `json:"cluster"` // the id of its etcd cluster, or 0 while it waits for one
	Voters  int    `json:"voters"`
	Serving bool   `json:"serving"` // it votes, and its cluster has a leader
	Open    bool   `json:"open"`    // it serves, and has finished forming: nodes may register
}

// ServeCoordinator has [AskCoordinator] answered by status.
func ServeCoordinator(peers *peer.Transport, status func() CoordinatorStatus) {
	peers.Handle(peer.Coordinate, func(r *peer.Request) error { return r.Reply(encode(status())) })
}

// AskCoordinator returns a coordinator's status, or an error within a second.
func AskCoordinator(ctx context.Context, peers *peer.Transport, name string) (status CoordinatorStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	reply, err := peers.Call(ctx, name, peer.Coordinate)
	if err == nil {
		err = decode("a coordinator's status", reply, &status)
	}
	return status, err
}

// DialEtcd returns a client of one etcd server, without waiting for a connection. It uses the node's
// identity, unless the address is an http URL. Like all traffic between nodes, it goes through no web proxy.
func DialEtcd(addr string, identity *peer.Identity) (*etcd.Client, error) {
	config := etcd.Config{Endpoints: []string{addr}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithNoProxy()}}
	if !strings.HasPrefix(addr, "http://") {
		config.TLS = identity.TLS()
	}
	return etcd.New(config)
}
