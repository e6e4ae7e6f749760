package quorum

const (
	firstPageNames = 32
	// pageSlackTicks is by how much a page may take longer than twice the quickest, before it counts as having stood in a queue.
	pageSlackTicks = 2
	// A page that takes longer than slowPageTicks has stood in one, even if it is the quickest.
	slowPageTicks = 20
)

// A pager sizes the pages of one peer's scan. Calls share their link, so a page that fills it for seconds
// makes them late. The peer then counts as having missed them, and has to scan again, without end.
type pager struct {
	names            int
	sentAt, quickest uint64
}

// next returns how many names the page may have that the peer now asks for.
func (p *pager) next(now uint64, first bool) int {
	took := now - p.sentAt
	switch p.sentAt = now; {
	case first || p.names == 0:
		p.names, p.quickest = firstPageNames, slowPageTicks
		return p.names
	case took > min(2*p.quickest+pageSlackTicks, slowPageTicks):
		p.names = max(p.names/2, firstPageNames)
	default:
		p.names = min(p.names*2, pageNames)
	}
	p.quickest = min(p.quickest, took)
	return p.names
}
