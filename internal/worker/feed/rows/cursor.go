package rows

import "paddock/internal/worker/pages/sqlitefile"

// A cursor goes through a tree's entries in order of key.
type cursor struct {
	file    *file
	byRowID bool
	skips   func(page uint32) bool // with all beneath it; may be nil
	stack   []frame
	pages   uint32 // entered so far
	begun   bool

	sqlitefile.Cell
	page uint32 // that holds the cell, or 0 at the end
}

type frame struct {
	sqlitefile.Node
	number uint32
	next   int // a leaf's cell; in an interior node, twice a child, or one more for the cell to its right
}

// start puts the cursor on a tree's first entry. Root 0 is a tree with none.
func (c *cursor) start(f *file, root uint32, byRowID bool, skips func(uint32) bool) error {
	*c = cursor{file: f, byRowID: byRowID, skips: skips, stack: c.stack[:0]}
	if root != 0 {
		if err := c.enter(root); err != nil {
			return err
		}
	}
	return c.advance()
}

func (c *cursor) enter(n uint32) error {
	if n <= c.file.count && c.skips != nil && c.skips(n) {
		return nil
	}
	node, err := c.file.node(n, len(c.stack))
	if c.pages++; err == nil && (node.ByRowID() != c.byRowID || c.pages > c.file.count) {
		err = damagedAt(n)
	}
	c.stack = append(c.stack, frame{Node: node, number: n})
	return err
}

func (c *cursor) advance() error {
	for len(c.stack) > 0 {
		top := &c.stack[len(c.stack)-1]
		i := top.next
		switch top.next++; {
		case top.Leaf() && i < top.Len():
			return c.land(top, i)
		case top.Leaf() || i > 2*top.Len():
			c.stack = c.stack[:len(c.stack)-1]
		case i%2 == 1:
			return c.land(top, i/2)
		default:
			if c.byRowID { // whose interior cells aren't entries
				top.next++
			}
			if err := c.enter(top.Child(i / 2)); err != nil {
				return err
			}
		}
	}
	c.page = 0
	return nil
}

func (c *cursor) land(at *frame, cell int) error {
	last := c.RowID
	if at.Cell(cell, &c.Cell) != nil || c.Overflow > c.file.count || c.byRowID && c.begun && c.RowID <= last {
		return damagedAt(at.number)
	}
	c.page, c.begun = at.number, true
	return nil
}

// record returns the whole of the cell's. It lasts until the cursor moves. link, if set, hears of each page of its chain.
func (c *cursor) record(link func(n, parent uint32)) ([]byte, error) {
	if c.Size == len(c.Local) {
		return c.Local, nil
	}
	size := min(int64(c.Size), c.file.content.Size())
	if err := c.file.meter.Hold(size); err != nil {
		return nil, err
	}
	all, parent := append(make([]byte, 0, size), c.Local...), c.page
	err := c.file.chain(&c.Cell, func(n uint32, part []byte) {
		if link != nil {
			link(n, parent)
		}
		all, parent = append(all, part...), n
	})
	return all, err
}
