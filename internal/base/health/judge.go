package health

import "time"

const (
	// Each window adds to the evidence that a node is slow, or takes from it, by 1 at most. So a node that
	// is plainlySlow times the limit is slow after four windows, one a tenth over it after 28, and a hiccup is forgotten.
	plainlySlow = 1.7
	convincing  = 4
	// A node that is slow must be well by a margin, and has relapsed after fewer windows.
	wellBelow    = 0.7
	relapseAfter = 3

	// A node must be well for firstProbation. If it turns slow again within lately, it comes and goes, and
	// must be well for three times as long as it last was.
	firstProbation   = 40 * time.Second
	longestProbation = time.Hour
	lately           = 10 * time.Minute

	// trialGap is the rest between two trials.
	trialGap = 10 * time.Second
)

// A Judge decides whether its own node is slow, by comparing it with its peers.
type Judge struct {
	// Wary lengthens the probation of a node that comes and goes. That is for one whose work is dear to move.
	Wary bool

	why        string // the node is slow, or ""
	evidence   float64
	suspectCPU bool
	crawled    int // windows, up to convincing, less those in which it didn't

	term      time.Duration // how long it must be well, or last had to
	wellSince time.Duration
	trialAt   time.Duration // when the next is due
	onTrial   bool          // in the current window
}

// A Trial is the work that a node with no tenants does for one window, to show whether it could serve
// them. A capped disk, a short quota or a lossy link all look well with nothing to do.
type Trial struct {
	Syncs float64 // a second
	Cores float64
}

// Observe takes one window's vitals, and returns why the node is slow, in words for an operator, or "".
func (j *Judge) Observe(own Vitals, peers Peers, now time.Duration) string {
	if j.why == "" {
		j.observeAtWork(peers.excuse(own), peers, now)
	} else {
		j.observeOut(own, peers, now)
	}
	switch {
	case peers.crawls(own):
		j.crawled = min(j.crawled+1, convincing)
	case j.why == "" || j.crawled < convincing:
		j.crawled = max(j.crawled-1, 0)
	}
	j.onTrial = j.why != "" && now >= j.trialAt
	return j.why
}

// Crawling says whether the node is slow, and has been very much so in this spell. With no tenants it may not seem so.
func (j *Judge) Crawling() bool { return j.why != "" && j.crawled == convincing }

func (j *Judge) observeAtWork(own Vitals, peers Peers, now time.Duration) {
	var s severities
	if peers.haveRoom() || peers.crawls(own) && peers.Extra > 0 && peers.Extra < negligible {
		s = peers.compare(own)
	}
	j.weigh((s.worst() - 1) / (plainlySlow - 1))
	if j.evidence < convincing {
		return
	}
	j.why, j.suspectCPU, j.term = peers.describe(own, s), peers.shortOfCPU(own), j.probation(now)
	j.restartProbation(now)
}

func (j *Judge) observeOut(own Vitals, peers Peers, now time.Duration) {
	if peers.compare(own).worst() > wellBelow {
		j.weigh(1)
	} else {
		j.weigh(-1)
	}
	term := j.term
	if peers.Typical.Busy > strained {
		term = min(term, firstProbation) // the others need its help
	}
	switch {
	case j.evidence >= relapseAfter:
		j.restartProbation(now)
	case j.evidence > 0: // a trial goes on until it is passed or failed
	case now-j.wellSince >= term:
		j.why = ""
	case j.onTrial:
		j.trialAt = now + trialGap
	}
}

func (j *Judge) weigh(evidence float64) { j.evidence = max(j.evidence+min(max(evidence, -1), 1), 0) }

func (j *Judge) restartProbation(now time.Duration) {
	j.evidence, j.wellSince, j.trialAt = 0, now, now+trialGap
}

func (j *Judge) probation(now time.Duration) time.Duration {
	well := now - j.wellSince
	if j.Wary && j.term > 0 && well < 2*j.term+lately {
		return min(3*well, longestProbation)
	}
	return firstProbation
}

// Trial says whether the window that begins now is one, and what to do in it. A node that is slow even
// at rest has none.
func (j *Judge) Trial(peers Peers) (t Trial, due bool) {
	t.Syncs = peers.Typical.Syncs
	if j.suspectCPU {
		t.Cores = peers.Typical.Cores
	}
	return t, j.onTrial
}
