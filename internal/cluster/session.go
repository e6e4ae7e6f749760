package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"

	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/cluster/token"
)

// All of a cluster's keys in etcd, beneath /paddock/ and the number in its id. Every node watches those under watchedPrefix.
const (
	watchedPrefix = "/now/"
	presentPrefix = watchedPrefix + "node/"  // + name: a Member, while its session lives
	recordKey     = watchedPrefix + "record" // the latest settled version of the record
	endedKey      = watchedPrefix + "ended"  // the latest endings of tokens, which release 0.6.0 takes for a member with no name, and skips
	pastPrefix    = "/past/"                 // + name: a Member, so that a node that is down stays known
)

const (
	sessionTTL   = 6 * time.Second
	renewEvery   = 1500 * time.Millisecond
	renewTimeout = 1500 * time.Millisecond
	joinTimeout  = 5 * time.Second
	leaveTimeout = 500 * time.Millisecond
	warnAfter    = 3 * time.Second // a cluster's start, or a change of leader, takes less
)

var reconnects = backoff.Policy{First: 20 * time.Millisecond, Last: time.Second}

var (
	errExpired = errors.New("the session has expired")
	errRewound = errors.New("etcd has gone back, or is another")
)

// A session keeps a node registered in etcd, and its node table up to date. It talks to one etcd server
// at a time, and carries its lease and its place in the watch over to the next. So a change of server
// is seen by nobody else, and among coordinators costs no fresh copy of the membership.
type session struct {
	node     *Node
	identity *peer.Identity
	news     chan struct{} // the node's state or record has changed

	client    *etcd.Client
	lease     etcd.LeaseID
	etcdID    uint64         // of the etcd cluster that granted the lease
	revision  int64          // the last one applied to the node table, or 0
	ended     []token.Ending // what etcd holds under endedKey
	announced Member         // what etcd holds under lease
	record    uint64         // the version under recordKey
}

func newSession(n *Node, identity *peer.Identity) *session {
	return &session{node: n, identity: identity, news: make(chan struct{}, 1)}
}

func (s *session) run() {
	n := s.node
	servers := slices.Concat(n.config.Coordinators, n.config.Etcd)
	if len(servers) == 0 {
		return
	}
	failures, warnAt := 0, time.Now().Add(warnAfter)
	for next := rand.N(len(servers)); ; next++ {
		wasLive, err := s.attend(servers[next%len(servers)])
		failures++
		if wasLive {
			failures, warnAt = 1, time.Now().Add(warnAfter)
		}
		if failures > len(servers) {
			n.change(func() { n.live = false })
		}
		if !warnAt.IsZero() && time.Now().After(warnAt) {
			n.config.Logger.Warn("can't reach the coordinator; carrying on with the last known members", "error", err)
			warnAt = time.Time{}
		}
		// Each server gets a few tries before the pause grows.
		if !ctxtime.Sleep(n.ctx, reconnects.Pause(1+failures/(4*len(servers)))) {
			return
		}
	}
}

// attend works with one server until that fails, or the node closes.
func (s *session) attend(server string) (wasLive bool, err error) {
	if s.client, err = s.dial(server); err != nil {
		return false, err
	}
	defer s.client.Close()
	ctx := etcd.WithRequireLeader(s.node.ctx)
	if err := s.resume(ctx); err != nil {
		return false, err
	}
	s.node.change(func() {
		if !s.node.live {
			s.node.config.Logger.Info("reached the coordinator", "through", server)
		}
		s.node.live, s.node.synced = true, true
	})
	err = s.follow(ctx)
	if s.node.ctx.Err() != nil {
		s.leave()
	}
	return true, err
}

func (s *session) dial(server string) (*etcd.Client, error) {
	if !slices.Contains(s.node.config.Etcd, server) {
		status, err := AskCoordinator(s.node.ctx, s.node.peers, server)
		if err != nil {
			return nil, err
		}
		if !status.Open {
			return nil, fmt.Errorf("%s has no quorum yet", server)
		}
		server = status.Etcd
	}
	client, err := DialEtcd(server, s.identity)
	if err == nil {
		prefix := fmt.Sprintf("/paddock/%016x", s.node.config.Cluster.Number)
		client.KV, client.Watcher = namespace.NewKV(client.KV, prefix), namespace.NewWatcher(client.Watcher, prefix)
	}
	return client, err
}

// resume renews the lease, or registers afresh if this etcd doesn't know it.
func (s *session) resume(ctx context.Context) error {
	if len(s.node.config.Etcd) > 0 { // unlike the coordinators', it may have been restored, and have caught up with the revision since
		s.revision = 0
		if err := s.vetHolder(ctx); err != nil {
			return err
		}
	}
	if s.lease != etcd.NoLease {
		if err := s.renew(ctx, joinTimeout); err != nil && !errors.Is(err, errExpired) && !errors.Is(err, errRewound) {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if s.lease == etcd.NoLease {
		granted, err := s.client.Grant(ctx, int64(sessionTTL/time.Second))
		if err != nil {
			return err
		}
		_ = s.checkHistory(granted.ResponseHeader) // all is read again below
		s.lease, s.announced = granted.ID, Member{}
	}
	if s.revision == 0 {
		s.announced = Member{} // what became of it is unknown
	}
	if err := s.announce(ctx, s.node.member()); err != nil || s.revision != 0 {
		return err
	}
	return s.readAll(ctx)
}

// vetHolder comes before a first announcement, which would hide a replacement. The operator's etcd may answer where no node does.
func (s *session) vetHolder(ctx context.Context) error {
	if s.lease != etcd.NoLease {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	self := s.node.member()
	last, err := s.client.Get(ctx, pastPrefix+self.Name)
	var m Member
	if err != nil || len(last.Kvs) == 0 || decode("a node's announcement", last.Kvs[0].Value, &m) != nil || m.Started == self.Started {
		return err
	}
	return s.node.peers.Vet(peer.Holder{Addr: m.Addr, Started: m.Started})
}

func (s *session) renew(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	renewed, err := s.client.KeepAliveOnce(ctx, s.lease)
	if errors.Is(err, rpctypes.ErrLeaseNotFound) {
		s.lease = etcd.NoLease
		return errExpired
	} else if err != nil {
		return err
	}
	return s.checkHistory(renewed.ResponseHeader)
}

// checkHistory gives up the place in the watch if an answer comes from another history, as that of a restored etcd.
// That may know the lease, and would accept a watch from a revision in its future.
func (s *session) checkHistory(answer *etcdserverpb.ResponseHeader) error {
	if answer.GetClusterId() == s.etcdID && answer.GetRevision() >= s.revision {
		return nil
	}
	s.revision, s.etcdID = 0, answer.GetClusterId()
	return errRewound
}

func (s *session) announce(ctx context.Context, m Member) error {
	if m.equal(s.announced) {
		return nil
	}
	s.announced = Member{} // unknown, if this fails
	value := string(encode(m))
	_, err := s.client.Txn(ctx).Then(
		etcd.OpPut(presentPrefix+m.Name, value, etcd.WithLease(s.lease)),
		etcd.OpPut(pastPrefix+m.Name, value),
	).Commit()
	if err == nil {
		s.announced = m
	}
	return err
}

// leave saves the others the wait for the session to expire.
func (s *session) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	m := s.node.member()
	m.State = Down
	_ = s.announce(ctx, m) // if it fails, they wait
}

func (s *session) readAll(ctx context.Context) error {
	answer, err := s.client.Txn(ctx).Then(
		etcd.OpGet(watchedPrefix, etcd.WithPrefix()),
		etcd.OpGet(pastPrefix, etcd.WithPrefix()),
	).Commit()
	if err != nil {
		return err
	}
	s.revision, s.record, s.ended = answer.Header.Revision, 0, nil
	var lists [2][]Member
	for i := range lists {
		for _, kv := range answer.Responses[i].GetResponseRange().Kvs {
			if m, ok := s.parse(kv); ok {
				lists[i] = append(lists[i], m)
			}
		}
	}
	s.node.change(func() { s.node.nodeTable.reset(lists[0], lists[1], s.node.peers.Now()) })
	return nil
}

// parse returns the member that a key describes. The record's key and the endings it passes on instead.
func (s *session) parse(kv *mvccpb.KeyValue) (m Member, ok bool) {
	var err error
	switch string(kv.Key) {
	case recordKey:
		s.record, err = strconv.ParseUint(string(kv.Value), 10, 64)
		s.node.announcedRecord.Store(s.record)
		parallel.Signal(s.node.recordNews)
	case endedKey:
		err = s.takeEndings(kv.Value)
	default:
		err = decode("a node's announcement", kv.Value, &m)
		s.notice(kv, m)
	}
	if err != nil {
		s.node.config.Logger.Warn("ignoring a key in etcd", "key", string(kv.Key), "error", err)
	}
	return m, err == nil && m.Name != ""
}

func (s *session) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Watch waits for the server to confirm. One that has just frozen never would.
	stuck := time.AfterFunc(joinTimeout, cancel)
	changes := s.client.Watch(ctx, watchedPrefix, etcd.WithPrefix(), etcd.WithRev(s.revision+1))
	stuck.Stop()
	renewals := time.NewTicker(renewEvery)
	defer renewals.Stop()
	for err := s.share(ctx); ; {
		if err != nil {
			return err
		}
		select {
		case sent := <-renewals.C:
			if err = s.renew(ctx, renewTimeout); err == nil {
				s.node.followedAt.Store(&sent)
				err = s.share(ctx)
			}
		case <-s.news:
			err = s.share(ctx)
		case batch, open := <-changes:
			if err = s.apply(batch); err == nil && !open {
				err = errors.New("the watch has ended")
			}
		}
	}
}

// share tells etcd what this node knows better: its own state, a record that it has just changed, and endings.
func (s *session) share(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	version := s.node.writtenRecord.Load()
	if err := s.shareEndings(ctx, version > s.record); err != nil {
		return err
	}
	if version > s.record {
		if _, err := s.client.Put(ctx, recordKey, strconv.FormatUint(version, 10)); err != nil {
			return err
		}
		s.record = version
	}
	return s.announce(ctx, s.node.member())
}

func (s *session) apply(batch etcd.WatchResponse) error {
	if batch.CompactRevision != 0 {
		s.revision = 0
	}
	for _, event := range batch.Events {
		s.revision = event.Kv.ModRevision
		if event.Type == etcd.EventTypeDelete {
			name := strings.TrimPrefix(string(event.Kv.Key), presentPrefix)
			s.node.change(func() { s.node.nodeTable.expired(name, s.node.peers.Now()) })
		} else if m, ok := s.parse(event.Kv); ok {
			s.node.change(func() { s.node.nodeTable.announced(m) })
		}
	}
	return batch.Err()
}

// notice has the node announce itself again, at its next renewal, if its key holds another's words.
// An earlier process of the same name may have sent those long ago.
func (s *session) notice(kv *mvccpb.KeyValue, m Member) {
	if string(kv.Key) == presentPrefix+s.node.config.Name && (!m.equal(s.announced) || etcd.LeaseID(kv.Lease) != s.lease) {
		s.announced = Member{}
	}
}
