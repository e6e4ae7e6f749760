package rows

import "slices"

// A pageMap knows where each page of a table lies, so that a diff can go straight to those that changed.
// It is learnt from interior pages alone, and kept up from commit to commit.
type pageMap struct {
	places []place // by page
	marked []uint32
	// chained says that every table's overflow pages have their parents too. To learn that takes a read of them all.
	chained bool
}

type place struct {
	tree   uint32 // the table whose b-tree has the page, or 0
	parent uint32 // in that tree, or in its chain. For other pages it may be left over, which costs only a needless look
	flags  pageFlag
}

// PageBytes is the memory that a differ holds for each of a database's pages.
const PageBytes = 12

// A pageFlag lasts for one diff.
type pageFlag byte

const (
	dirty  pageFlag = 1 << iota // it, or a page beneath it, has changed
	shared                      // it is in the same table before and after, and so is all beneath it
	stray                       // it has changed, may be in a chain before and after, and its parent isn't known
)

func (a *pageMap) fit(pages uint32) {
	if more := int(pages) + 1 - len(a.places); more > 0 {
		a.places = slices.Grow(a.places, more)[:pages+1]
	}
}

func (a *pageMap) has(n uint32, m pageFlag) bool { return a.places[n].flags&m != 0 }
func (a *pageMap) isShared(n uint32) bool        { return a.has(n, shared) }
func (a *pageMap) isClean(n uint32) bool         { return !a.has(n, dirty) }
func (a *pageMap) isStray(n uint32) bool         { return a.has(n, stray) }

func (a *pageMap) mark(n uint32, m pageFlag) {
	if a.places[n].flags == 0 {
		a.marked = append(a.marked, n)
	}
	a.places[n].flags |= m
}

// soil marks a page that has changed, and all above it.
func (a *pageMap) soil(n uint32) {
	for ; n != 0 && a.isClean(n); n = a.places[n].parent {
		a.mark(n, dirty)
	}
}

func (a *pageMap) link(n, parent uint32) {
	a.places[n].parent = parent
	a.places[n].flags &^= stray
}

// keptMarks is the longest list that stays for the next diff.
const keptMarks = 4096

func (a *pageMap) unmark() {
	for _, n := range a.marked {
		a.places[n].flags = 0
	}
	if a.marked = a.marked[:0]; cap(a.marked) > keptMarks {
		a.marked = nil
	}
}

// assign gives the pages under a root to a tree, or with 0 to none. It leaves the shared ones where they are.
func (a *pageMap) assign(f *file, root, tree uint32) error {
	return f.survey(root, func(n, parent uint32) bool {
		p := &a.places[n]
		p.tree, p.parent = tree, parent
		return p.flags&shared == 0
	})
}

// share marks the tops of the subtrees that a table has kept unchanged.
func (a *pageMap) share(next *file, root, tree uint32) error {
	return next.survey(root, func(n, _ uint32) bool {
		if a.places[n].tree != tree || !a.isClean(n) {
			return true
		}
		a.mark(n, shared)
		return false
	})
}

// linkChains gives parents to the overflow pages of a table's rows.
func (a *pageMap) linkChains(f *file, t *Object, skips func(uint32) bool) error {
	var c cursor
	err := c.start(f, t.root, t.HasRowID(), skips)
	for ; err == nil && c.page != 0; err = c.advance() {
		parent := c.page
		if err := f.chain(&c.Cell, func(n uint32, _ []byte) { a.link(n, parent); parent = n }); err != nil {
			return err
		}
	}
	return err
}

// soilAll marks the pages that a commit has changed, of those that it found, and all above them.
//
// SQLite overwrites a long row in place if it can, which may leave its cell as it was. So each
// such page must be traced to its row. Most are explained more cheaply than by reading every table.
func (a *pageMap) soilAll(old, next *file, changed []uint32, tables []*Object) error {
	var strays []uint32
	for _, n := range changed {
		if a.places[n].tree != 0 || a.chained {
			a.soil(n)
			continue
		}
		may, err := old.mayOverflow(n)
		if may {
			may, err = next.mayOverflow(n)
		}
		if err != nil {
			return err
		}
		if may {
			a.mark(n, stray)
			strays = append(strays, n)
		}
	}
	var err error
	unexplained := func() bool { return err == nil && slices.ContainsFunc(strays, a.isStray) }
	if unexplained() {
		err = old.freePages(func(n uint32) { a.link(n, 0) })
	}
	for i := 0; i < len(tables) && unexplained(); i++ {
		err = a.linkChains(old, tables[i], a.isClean)
	}
	if unexplained() {
		a.chained = true
		for i := 0; i < len(tables) && err == nil; i++ {
			err = a.linkChains(old, tables[i], nil)
		}
	}
	for _, n := range strays {
		a.soil(n)
	}
	return err
}
