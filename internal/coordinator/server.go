package coordinator

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/peer"
	"paddock/internal/cluster"
)

const (
	enrolTimeout    = 8 * time.Second
	catchUpTimeout  = 30 * time.Second
	promoteTimeout  = time.Second // a proposal can be dropped in silence
	handoverTimeout = time.Second / 2
)

// etcd allocates two segments of its log at once, by default of 64 MB each.
func init() { wal.SegmentSizeBytes = 4 << 20 }

// A server is one run of the embedded etcd.
type server struct {
	etcd *embed.Etcd
	addr string
	dir  string
	pem  peer.PEM // that etcd's files have
}

// startServer starts etcd on an empty directory: as a learner in the cluster that serves at via, or,
// if via is empty, as the only member of a new one.
func startServer(ctx context.Context, c Config, identity *peer.Identity, via string) (*server, error) {
	s := &server{addr: c.Etcd.Advertise, dir: filepath.Join(c.Node.Dir, "etcd"), pem: identity.PEM()}
	tls, err := s.resetDir()
	if err != nil {
		return nil, err
	}
	config := etcdConfig(c, s.dir, tls)
	if via != "" {
		config.ClusterState = embed.ClusterStateFlagExisting
		if config.InitialCluster, err = enrol(ctx, c, identity, via); err != nil {
			return nil, fmt.Errorf("joining through %s: %w", via, err)
		}
	}
	if s.etcd, err = embed.StartEtcd(config); err != nil {
		return nil, err
	}
	return s, nil
}

func etcdConfig(c Config, dir string, tls transport.TLSInfo) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir = c.Node.Name, filepath.Join(dir, "data")
	config.ListenClientUrls, config.AdvertiseClientUrls = urls(c.Etcd.Listen), urls(c.Etcd.Advertise)
	// Given a port of its own for HTTP, etcd serves gRPC directly, which takes less CPU than through net/http.
	config.ListenClientHttpUrls = urls("127.0.0.1:0")
	config.ListenPeerUrls, config.AdvertisePeerUrls = urls(c.Raft.Listen), urls(c.Raft.Advertise)
	config.ClientTLSInfo, config.PeerTLSInfo = tls, tls
	config.InitialCluster, config.InitialClusterToken = config.InitialClusterFromName(config.Name), rand.Text()
	config.MaxLearners = len(c.Node.Coordinators)
	config.StrictReconfigCheck = false // it would refuse a second member while the third is down
	config.UnsafeNoFsync = true        // the data is never read after a restart
	// The rarest heartbeats that etcd allows with its election timeout of 1 s. They are most of an idle coordinator's CPU.
	config.TickMs, config.BackendBatchInterval = 200, time.Second
	config.EnableGRPCGateway = false
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModeRevision, "10000"
	// etcd reports as errors much that is routine here, such as a member that has gone.
	encoder := zapcore.NewJSONEncoder(zap.NewProductionEncoderConfig())
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(zapcore.NewCore(encoder, os.Stderr, zap.DPanicLevel)))
	return config
}

// resetDir empties the directory, and puts the identity there, since etcd reads certificates only from files.
func (s *server) resetDir() (transport.TLSInfo, error) {
	tls := transport.TLSInfo{
		TrustedCAFile:       filepath.Join(s.dir, "ca.pem"),
		CertFile:            s.pairFile(),
		KeyFile:             s.pairFile(),
		ClientCertAuth:      true,
		SkipClientSANVerify: true, // a peer's source address says nothing behind a proxy or NAT
	}
	return tls, errors.Join(
		os.RemoveAll(s.dir),
		os.Mkdir(s.dir, 0o700),
		os.WriteFile(tls.TrustedCAFile, s.pem.CA, 0o600),
		s.writePair(),
	)
}

func (s *server) pairFile() string { return filepath.Join(s.dir, "pair.pem") }

// writePair replaces certificate and key in one step.
func (s *server) writePair() error {
	next := s.pairFile() + ".new"
	if err := os.WriteFile(next, slices.Concat(s.pem.Cert, []byte("\n"), s.pem.Key), 0o600); err != nil {
		return err
	}
	return os.Rename(next, s.pairFile())
}

// renew passes on a renewed certificate, which etcd reads for each connection. It reads the authority only when it starts.
func (s *server) renew(pem peer.PEM) error {
	switch {
	case !bytes.Equal(pem.CA, s.pem.CA):
		return errors.New("the authority's file has changed")
	case bytes.Equal(pem.Cert, s.pem.Cert):
		return nil
	}
	s.pem = pem
	return s.writePair()
}

// enrol replaces this coordinator's earlier members by a new learner, and returns the members in the
// form of etcd's initial-cluster setting.
func enrol(ctx context.Context, c Config, identity *peer.Identity, via string) (string, error) {
	client, err := cluster.DialEtcd(via, identity)
	if err != nil {
		return "", err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, enrolTimeout)
	defer cancel()

	own := "https://" + c.Raft.Advertise
	list, err := client.MemberList(ctx)
	if err != nil {
		return "", err
	}
	for _, m := range list.Members {
		if m.Name == c.Node.Name || slices.Contains(m.PeerURLs, own) {
			if _, err := client.MemberRemove(ctx, m.ID); err != nil {
				return "", err
			}
		}
	}
	added, err := client.MemberAddAsLearner(ctx, []string{own})
	if err != nil {
		return "", err
	}
	var members []string
	for _, m := range added.Members {
		name := fmt.Sprintf("%x", m.ID) // etcd matches the others by URL, and a new one has no name yet
		if m.ID == added.Member.ID {
			name = c.Node.Name
		}
		members = append(members, name+"="+m.PeerURLs[0])
	}
	return strings.Join(members, ","), nil
}

// becomeVoter waits until the server has caught up, and has it promoted.
func (s *server) becomeVoter(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	select {
	case <-s.etcd.Server.ReadyNotify():
	case <-s.stopped():
		return errors.New("it stopped before it had caught up")
	case <-ctx.Done():
		return fmt.Errorf("catching up: %w", ctx.Err())
	}
	for s.etcd.Server.IsLearner() {
		attempt, cancel := context.WithTimeout(ctx, promoteTimeout)
		_, err := s.etcd.Server.PromoteMember(attempt, uint64(s.etcd.Server.MemberID()))
		cancel()
		if !ctxtime.Sleep(ctx, waitingPoll) {
			return fmt.Errorf("becoming a voter: %w", errors.Join(err, ctx.Err()))
		}
	}
	return nil
}

func (s *server) status() cluster.CoordinatorStatus {
	etcd := s.etcd.Server
	var voters []types.ID
	for _, m := range etcd.Cluster().Members() {
		if !m.IsLearner {
			voters = append(voters, m.ID)
		}
	}
	return cluster.CoordinatorStatus{
		Etcd:    s.addr,
		Cluster: uint64(etcd.Cluster().ID()),
		Voters:  len(voters),
		Serving: etcd.Leader() != 0 && slices.Contains(voters, etcd.MemberID()) && closed(etcd.ReadyNotify()) && !closed(s.stopped()),
	}
}

func (s *server) stopped() <-chan struct{} { return s.etcd.Server.StoppingNotify() }

// stop hands over the leadership and frees the ports, which can take seconds if the other members are
// stopping too. Once ctx has ended the process is about to, so it waits only briefly.
func (s *server) stop(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.etcd.Server.Stop() // first, so that Close doesn't wait for the nodes' watches to end
		s.etcd.Close()
	}()
	select {
	case <-done:
	case <-ctx.Done():
		select {
		case <-s.etcd.Server.StopNotify():
		case <-time.After(handoverTimeout):
		}
	}
}

func closed(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

func urls(addr string) []url.URL { return []url.URL{{Scheme: "https", Host: addr}} }

func (a Address) host() string {
	host, _, _ := net.SplitHostPort(a.Advertise) // resolve reports the error
	return host
}

// resolve gives Listen the IP address that etcd insists on. It also finds an unusable address now,
// since a failure to start etcd later is only retried.
func (a *Address) resolve() error {
	listener, err := net.Listen("tcp", a.Listen)
	if err != nil {
		return fmt.Errorf("listening for etcd: %w", err)
	}
	a.Listen = listener.Addr().String()
	return errors.Join(listener.Close(), cluster.CheckAddress(a.Advertise))
}
