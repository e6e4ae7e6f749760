package health

// evidence weighs what other workers say while storage gives this worker no answer. It rises for each
// round in which one of them is answered promptly, and falls for each in which none is.
type evidence int

const (
	enoughEvidence evidence = 3
	// After storage was down for all, workers reconnect at different times, and the later ones get longer.
	leastEvidence evidence = -4
	// An isolated worker stays so through a few rounds in which it happens to ask others like itself.
	mostEvidence evidence = 10
)

// Witnessed notes a round in which storage gave this worker no answer, and whether it answered another
// promptly. Enough of those make it [Isolated]. The result says whether the evidence still points that way.
func (t *Table) Witnessed(othersAnswered bool) (suspect bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if othersAnswered {
		t.evidence = min(t.evidence+1, mostEvidence)
	} else {
		t.evidence = max(t.evidence-1, leastEvidence)
	}
	t.setTrouble(Isolated, t.evidence >= enoughEvidence)
	return t.evidence > 0
}

// Acquit drops the evidence: storage has answered this worker, or the inquiry has found nothing.
func (t *Table) Acquit() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.evidence = 0
	t.setTrouble(Isolated, false)
}
