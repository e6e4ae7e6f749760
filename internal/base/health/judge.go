package health

import "time"

const (
	// Each window adds to the evidence that a node is slow, or takes from it, by 1 at most. So a node that
	// is plainlySlow times the limit is slow after four windows, one a tenth over it after 28, and a hiccup is forgotten.
	plainlySlow = 1.7
	convincing  = 4
	// In a noisy fleet a node that doesn't crawl needs this much. Its turn would otherwise be over before its tenants had left.
	lasting = 120
	// A node has a bad spell while it is slow beside its typical peer, whatever the rest do. A fleet is noisy if so many others have lately had one.
	noisyMachines = 2
	// A node that stalls is slow after fewer. One pause of under a second shows in only one.
	stallsFor = 2
	// A node that is slow must be well by a margin, and has relapsed after fewer windows.
	wellBelow    = 0.7
	relapseAfter = 3

	// A node must be well for firstProbation. If it turns slow again within lately, it comes and goes, and
	// must be well for three times as long as it last was.
	firstProbation   = 40 * time.Second
	longestProbation = time.Hour
	lately           = 10 * time.Minute
)

// A Judge decides whether one node is slow, by comparing it with its peers.
type Judge struct {
	// Wary lengthens the probation of a node that comes and goes. That is for one whose work is dear to move.
	Wary bool

	why        string // the node is slow, or ""
	evidence   float64
	crawled    int  // windows, up to convincing, less those in which it didn't
	stalled    int  // windows in a row
	hasStalled bool // in this spell

	lagged  int           // windows of a bad spell, up to convincing, less the others
	spellAt time.Duration // when that was last convincing; 0 if never

	term      time.Duration // how long it must be well, or last had to
	wellSince time.Duration
}

// Observe takes one window of the node's vitals, and returns why it is slow, in words for an operator, or "".
func (j *Judge) Observe(v Vitals, peers Peers, now time.Duration) string {
	excused := peers.excuse(v)
	if j.stalled++; !peers.stalls(excused) || !peers.canSpare(excused) {
		j.stalled = 0
	}
	j.noteSpell(excused, peers, now)
	if j.why == "" {
		j.observeAtWork(excused, peers, now)
	} else {
		j.observeOut(v, peers, now)
	}
	j.hasStalled = j.why != "" && (j.hasStalled || j.stalled >= stallsFor)
	switch {
	case j.stalled >= stallsFor:
		j.crawled = convincing
	case peers.crawls(excused):
		j.crawled = min(j.crawled+1, convincing)
	case j.why == "" || j.crawled < convincing:
		j.crawled = max(j.crawled-1, 0)
	}
	return j.why
}

// Crawling says whether the node is slow, and has been very much so in this spell. With no tenants it may not seem so.
func (j *Judge) Crawling() bool { return j.why != "" && j.crawled == convincing }

func (j *Judge) observeAtWork(v Vitals, peers Peers, now time.Duration) {
	var s severities
	if peers.canSpare(v) {
		s = peers.compare(v)
	}
	j.weigh((s.worst() - 1) / (plainlySlow - 1))
	needed := float64(convincing)
	if peers.Noisy && (!peers.crawls(v) || j.crawled < convincing-1) {
		needed = lasting
	}
	if j.evidence >= needed || j.stalled >= stallsFor {
		j.why, j.term = peers.describe(v, s), j.probation(now)
		j.evidence, j.wellSince = 0, now
	}
}

func (j *Judge) observeOut(v Vitals, peers Peers, now time.Duration) {
	if peers.compare(v).worst() > wellBelow {
		j.weigh(1)
	} else {
		j.weigh(-1)
	}
	term := j.term
	if peers.Upper.Busy > strained {
		term = min(term, firstProbation) // the others need its help, and wouldn't let it go now
	}
	switch {
	case j.evidence >= relapseAfter:
		j.evidence, j.wellSince = 0, now
	case j.evidence == 0 && now-j.wellSince >= term:
		j.why = ""
	}
}

func (j *Judge) noteSpell(v Vitals, peers Peers, now time.Duration) {
	if peers.Upper = peers.Typical; peers.compare(v).waits() <= 1 || peers.crawls(v) {
		j.lagged = max(j.lagged-1, 0)
	} else if j.lagged = min(j.lagged+1, convincing); j.lagged == convincing {
		j.spellAt = now
	}
}

func (j *Judge) hadSpell(now time.Duration) bool { return j.spellAt != 0 && now-j.spellAt < lately }

func (j *Judge) weigh(evidence float64) { j.evidence = max(j.evidence+min(max(evidence, -1), 1), 0) }

func (j *Judge) probation(now time.Duration) time.Duration {
	well := now - j.wellSince
	if j.Wary && j.term > 0 && well < 2*j.term+lately {
		return min(3*well, longestProbation)
	}
	return firstProbation
}

// A Trial is the work that a worker with no tenants does now and then, to show whether it could serve
// them. A capped disk, a short quota or a lossy link all look well with nothing to do.
type Trial struct {
	Syncs float64 // a second
	Cores float64
}

// A trial covers enough whole windows for a relapse.
const (
	TrialLength = (relapseAfter + 1) * Window
	TrialEvery  = 11 * Window
)

// Trial returns that of a worker which has just been found slow, with these vitals.
func (p Peers) Trial(v Vitals) Trial {
	t := Trial{Syncs: p.Typical.Syncs}
	if p.shortOfCPU(v) {
		t.Cores = p.Typical.Cores
	}
	return t
}
