package protocol

import (
	"errors"
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

const resendInterval = timing.Silence / 5

// A takeover is one attempt to become a tenant's writer. The same steps serve a cold open, a
// failover, a move and the replacement of a standby. T4 and T5 are in leasestate.go.
type takeover struct {
	node   *Node
	tenant *tenant
	need   need
	step   step
	young  bool  // it started since the last tick
	known  known // when it started

	lease     lease.Number // the number claimed
	head      lease.Head   // the head that the claim returned
	unclaimed bool         // the number and the head were only read (T7)
	answers   []answer     // by member of head
	chosen    lease.Pos    // the end of the longest log
	source    int          // the member that has it
	replica   *replica     // the new writer's
	stored    lease.TXID   // how much of its log two members had at the last tick
	renews    *replica     // the writer's own, if it takes over from itself
	slow      bool         // to read that back took long, so a standby was asked to read its own

	supersededAt time.Duration // the uptime at which it went on from T2
	renewed      renewedGrant
	outwaits     bool // a read lease has kept its head back

	readTook           time.Duration // for the head
	resendAt, deadline time.Duration
}

type step byte

const (
	reading    step = iota // is a takeover called for?
	preparing              // a writer reads its log back
	claiming               // T1
	fencing                // T2
	doubting               // two members have lost their replicas, unless a later lease freed them
	fetching               // T3
	installing             // T4, T5
	settling               // no takeover: a head is published as it is, to make it settled
)

type answer struct {
	heard, intact, whole, lost bool
	own                        bool // it came from the directory that the head names
	unchecked                  bool // it is lost only until its worker has read its note
	end                        lease.Pos
	owes                       lease.TXID
	grant                      readlease.Grant // by this worker's clock
}

// answerOf reads the answer that came under a member's name. Another directory can't vouch for the member.
func (k *takeover) answerOf(member lease.Member, m *Message) answer {
	own := member.In(m.Directory)
	a := answer{
		heard: true, intact: own && m.OK, lost: !own || m.Kind == NoReplica || m.Unchecked, unchecked: own && m.Unchecked,
		own: own, whole: own && m.Whole, end: m.End, owes: m.Base.TXID,
	}
	if m.Left > 0 {
		a.grant = readlease.Grant{Holder: m.Holder, Until: k.node.cfg.Uptime() + m.Left}
	}
	return a
}

func (k *takeover) claiming() bool { return k != nil && k.step == claiming }

func (k *takeover) current() bool { return k.tenant.takeover == k }

func (k *takeover) read() {
	began, read := k.node.now, k.node.env.Heads.Read
	if t := k.tenant; t.wanted && len(t.replicas) == 0 && t.claimed == 0 && t.contested == 0 && t.loss == nil {
		read = k.node.env.Heads.Glance // it knows nothing with which an earlier state could be at odds
	}
	read(k.tenant.name, func(state storage.State, err error) {
		k.readTook = k.node.now - began
		switch {
		case !k.current():
		case err != nil:
			k.abandon()
		default:
			k.decide(state)
		}
	})
}

// claim is T1. Only one caller wins a number, so nothing is lost by guessing that it is free.
func (k *takeover) claim(number lease.Number) {
	k.step, k.lease, k.tenant.claimed = claiming, number, number
	k.node.env.Heads.Claim(k.tenant.name, number, func(head lease.Head, err error) {
		switch {
		case errors.Is(err, storage.ErrStale) && k.need != move:
			k.tenant.claimed = 0
			k.tenant.contested = max(k.tenant.contested, number)
			k.node.finish(k, k.node.jitter(TickInterval))
		case err != nil:
			k.abandon()
		default:
			k.claimed(head)
		}
	})
}

func (k *takeover) claimed(head lease.Head) {
	n, t := k.node, k.tenant.tenure
	k.head = head
	forgotten := k.known.forgottenBy(k.lease, head)
	if t != nil && !t.closing && t.wrote(head) && !forgotten {
		k.tenant.loss = nil
		k.renew(t)
		return
	}
	k.step = fencing
	if t != nil {
		n.fence(t.own)
	}
	if newest := k.tenant.newest(); newest != nil && newest.lease > k.lease {
		k.abandon() // a later claim has been attached here meanwhile
		return
	}
	switch {
	case forgotten && !k.tenant.accepted:
		k.wait(nil)
		return
	case forgotten:
		n.env.Host.Endangered(k.tenant.name, head.TXID)
	case head.Lease == 0 && !fault.Off(fault.MissingHead): // a tombstone would free other workers' replicas
		n.answer(k.tenant, nil, ErrNoTenant)
		n.finish(k, 0)
		return
	}
	if !head.Exists() || head.Cold() && !k.tenant.wanted {
		head.Version = lease.Version{Lease: k.lease}
		head.Deleted = head.Deleted || k.head.Lease == 0
		k.settle(head)
		return
	}
	k.answers, k.deadline = make([]answer, len(head.Members)), n.now+timing.Fence
	k.sendFences()
}

// reopen is T7: a cold tenant has nobody to fence, so the lease's first head can be its claim too.
func (k *takeover) reopen(cold lease.Head) {
	k.lease, k.head, k.unclaimed = cold.Lease+1, cold, true
	k.choose()
}

// wrote says whether head is one of this tenure's.
func (t *Tenure) wrote(head lease.Head) bool {
	self := t.node.cfg
	return t.first <= head.Lease && head.Lease <= t.own.lease && head.Rank(self.Name) == 0 && head.Members[0].In(self.Directory)
}

// renew is T6, a takeover by the writer itself. Fencing its own intact replica meets T2(a), and its own
// log is the longest. No other lease has served in between, so the tenure carries on. Records that
// weren't committed count as appended again under the new lease.
func (k *takeover) renew(t *Tenure) {
	k.keepGrant(t)
	old := t.own
	old.tenure = nil
	k.node.fence(old)
	for _, s := range t.standbys {
		t.remember(s.node)
	}
	t.swapping = t.allFit() && (t.skippedLate || !t.short()) // so it regroups, or a rival's claim came to nothing
	t.retire()
	event := Repair
	if t.regrouping && t.swapping {
		event = Regroup
	}
	own := k.node.mint(k.tenant, k.lease, k.node.cfg.Name, old.base, old, old.last())
	k.node.checkAdopted(own)
	k.install(t, own, t.keepers())
	k.node.env.Host.Count(event)
	k.node.env.Host.Changed(t)
	t.publish()
}

func (k *takeover) install(t *Tenure, own *replica, before []lease.Member) {
	k.step, k.resendAt, k.deadline = installing, k.node.now+resendInterval, k.node.now+timing.Install
	k.stored = own.base.TXID
	t.install(own, before)
}

// sendFences is T2. A member that was removed for good counts as lost.
func (k *takeover) sendFences() {
	n := k.node
	k.resendAt = n.now + resendInterval
	for i, member := range k.head.Members {
		m := Message{Kind: Fence, Tenant: k.tenant.name, Lease: k.lease, To: member.Replica, Base: k.head.Checkpoint()}
		switch {
		case k.answers[i].heard:
		case member.Node == n.cfg.Name:
			reply := n.fenceReply(&m)
			k.answers[i] = k.answerOf(member, &reply)
		case n.fleet.removed[member.Node]:
			k.answers[i] = answer{heard: true, lost: true}
		default:
			n.send(member.Node, m)
		}
	}
	k.weighAnswers()
}

func (k *takeover) hear(m *Message) {
	switch {
	case k.step == fencing && m.Kind != FetchReply, (k.step == fetching || k.step == installing) && m.Kind == FenceReply && k.answers != nil:
		i := slices.IndexFunc(k.head.Members, func(member lease.Member) bool { return member.Replica == m.From })
		if i >= 0 && !k.answers[i].heard {
			if k.answers[i] = k.answerOf(k.head.Members[i], m); k.step == fencing {
				k.weighAnswers()
			} else if t := k.tenant.tenure; t != nil && t.stage < proposed {
				t.publish() // which may have waited for a read lease
			}
		}
	case k.step == fetching && m.Kind == NoReplica && m.From == k.head.Members[k.source].Replica:
		k.abandon() // most likely a later lease has freed it
	case k.step == fetching && m.Kind == FetchReply && m.Base == k.replica.end() && k.replica.state == open:
		for _, payload := range m.Records {
			k.node.log.take(k.replica, payload)
		}
		k.deadline = k.node.now + timing.Fence
		k.fetch()
	}
}

// superseded is T2's condition: the old lease can commit nothing more, and all that it did commit
// is in one of the logs heard of. A member that doesn't answer is never taken for empty.
func superseded(answers []answer) bool {
	intact := func(a answer) bool { return a.intact || a.heard && fault.Off(fault.T2Intact) }
	doubtful := 0 // a commit takes two members, so one of these can hide none (P3)
	for _, a := range answers {
		if !intact(a) && !a.whole {
			doubtful++
		}
	}
	if doubtful < len(answers) && fault.Off(fault.P3) {
		return true
	}
	return doubtful <= 1 || intact(answers[0]) || !slices.ContainsFunc(answers, func(a answer) bool { return !a.heard })
}

func (k *takeover) weighAnswers() {
	switch {
	case !superseded(k.answers):
		if k.anyTwo() && !k.hopeful() { // a third answer is worth a wait, since it would mask a second bad disk
			k.choose()
		}
	case len(k.lost()) >= 2 && !k.answers[0].intact && !fault.Off(fault.T2Lost):
		if !k.askUncheckedAgain() {
			k.confirmLoss()
		}
	default:
		k.choose()
	}
}

// choose is T3: it takes the longest log, keeping what this worker already has of it.
func (k *takeover) choose() {
	k.tenant.loss, k.supersededAt = nil, k.node.cfg.Uptime()
	var prior *replica
	chosen := k.head.TXID
	for i, a := range k.answers {
		if a.end.TXID > chosen {
			k.source, chosen = i, a.end.TXID
		}
		if k.head.Members[i].Node == k.node.cfg.Name {
			prior = k.node.byID[k.head.Members[i].Replica]
		}
	}
	if newest := k.tenant.newest(); newest != nil && newest.lease > k.lease {
		k.abandon()
		return
	}
	k.step, k.chosen, k.deadline = fetching, k.head.Checkpoint(), k.node.now+timing.Fence
	if chosen > k.head.TXID {
		k.chosen = k.answers[k.source].end
	}
	k.replica = k.node.mint(k.tenant, k.lease, k.node.cfg.Name, k.head.Checkpoint(), prior, chosen)
	k.node.checkAdopted(k.replica)
	k.fetch()
}

func (k *takeover) fetch() {
	n, end := k.node, k.replica.end()
	switch {
	case k.replica.state != open || end.TXID >= k.chosen.TXID && end != k.chosen:
		k.abandon()
	case end != k.chosen:
		from := k.head.Members[k.source]
		k.resendAt = n.now + resendInterval
		n.send(from.Node, Message{Kind: Fetch, Tenant: k.tenant.name, Lease: k.lease, To: from.Replica, Base: end})
	default:
		k.open()
	}
}

// open starts the tenure. The host may load the tenant and run requests while T4 and T5 go on.
func (k *takeover) open() {
	n := k.node
	t := &Tenure{node: n, tenant: k.tenant, first: k.lease, inherited: !k.head.Cold(), leaseState: leaseState{head: k.head, floor: k.chosen.TXID}}
	if k.unclaimed {
		t.reopens = k.head.Version
	}
	k.tenant.tenure = t
	k.install(t, k.replica, k.head.Members)
	t.ordinary = k.need == move || k.head.Cold()
	switch {
	case k.need == move:
		n.env.Host.Count(Move)
	case k.head.Cold():
		n.env.Host.Count(ColdOpen)
	case n.fleet.crawls(k.head.Members[0].Node):
		n.env.Host.Count(Pull)
	default:
		n.env.Host.Count(Failover)
	}
	n.env.Host.Opened(t)
	n.answer(k.tenant, t, nil)
	t.publish()
}

// settle publishes a head as it is, so that it can be trusted (S3): to free the replicas that it
// outdates (L4), or to be sure that a tenant is deleted.
func (k *takeover) settle(head lease.Head) {
	k.step = settling
	k.node.env.Heads.Settle(k.tenant.name, head, func(err error) {
		if err != nil {
			k.abandon()
			return
		}
		k.node.learn(k.tenant, head)
		if head.Deleted {
			k.node.answer(k.tenant, nil, ErrNoTenant)
		}
		k.tenant.failures, k.tenant.loss = 0, nil
		k.node.finish(k, 0)
	})
}

// tick repeats what may have been lost, and gives up on what can't finish (L2).
func (k *takeover) tick() {
	n, t := k.node, k.tenant.tenure
	late, resend := n.now >= k.deadline+n.lag(4), n.now >= k.resendAt+n.lag(1)
	if k.awaitsLate() { // whose queue each resend would lengthen
		late, resend = n.now >= k.deadline+lateFence, n.now >= k.resendAt+timing.Silence
	}
	switch k.step {
	case preparing:
		if k.claimIfPrepared(); resend && k.current() && k.step == preparing {
			k.askToPrepare()
		}
	case fencing:
		switch over := late || resend && !k.hopeful(); {
		case over && k.anyTwo():
			k.choose()
		case over:
			k.stall(k.head, func(i int) bool { return !k.answers[i].heard })
			k.abandon()
		case resend:
			k.sendFences()
		}
	case fetching:
		if late {
			k.abandon()
		} else if resend {
			k.fetch()
		}
	case installing:
		if stored := min(t.quorum(), t.floor); stored > k.stored { // a long log takes its time, and to start again saves none
			k.stored, k.deadline, late = stored, n.now+timing.Install, false
		}
		if len(t.standbys) == 0 && t.head.Seq == 0 && n.now-k.deadline < soloPatience {
			late = false // only the host's checkpoint is missing, which may take a while
		}
		if late {
			t.Stop()
			return
		}
		if resend {
			k.resendAt = n.now + resendInterval
			for _, s := range t.standbys {
				if s.replica == 0 {
					t.askToAttach(s)
				}
			}
		}
		if resend || t.stage < proposed {
			t.publish()
		}
	}
}

// soloPatience extends [timing.Install] for a writer that has no standby.
const soloPatience = 30 * time.Second

// hopeful says whether a member that hasn't answered may still do so.
func (k *takeover) hopeful() bool {
	for i, a := range k.answers {
		if !a.heard && k.node.mayAnswer(k.head.Members[i].Node) {
			return true
		}
	}
	return false
}

func (k *takeover) abandon() {
	n := k.node
	if k.replica != nil && n.byID[k.replica.id] != nil { // no head was sent, so none can name it
		n.drop(k.replica)
	}
	n.env.Host.Count(Abandoned)
	n.answer(k.tenant, nil, ErrUnavailable)
	n.finish(k, n.backOff(k.tenant))
}
