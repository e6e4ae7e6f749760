package rows

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"paddock/internal/worker/pages/sqlitefile"
)

// Content is a database at one moment, as a file of bytes.
type Content interface {
	Size() int64
	ReadAt(ctx context.Context, p []byte, offset int64) (int, error)
}

// maxDepth is SQLite's own limit for a b-tree.
const maxDepth = 20

// A file reads SQLite's pages from some content. The zero value has none.
type file struct {
	sqlitefile.Geometry
	ctx     context.Context // of the diff that it is for
	content Content
	reading reading
	count   uint32
	meter   Meter
	buffers [maxDepth + 1][]byte // one for each level of a tree, and the last for chains
	holds   [maxDepth + 1]uint32
}

// use points the file at other content, which may be nil.
func (f *file) use(ctx context.Context, content Content, meter Meter) (err error) {
	*f = file{ctx: ctx, content: content, meter: meter, buffers: f.buffers}
	if content == nil || content.Size() == 0 {
		return nil
	}
	var header sqlitefile.Header
	if _, err := f.ReadAt(header[:], 0); err != nil {
		return err
	}
	const schemaFormatAt = 47
	f.reading = reading{header[schemaFormatAt], header.Dialect()}
	if f.Geometry, err = header.Geometry(); err == nil {
		f.count = uint32(content.Size() / int64(f.PageSize))
	}
	return err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) { return f.content.ReadAt(f.ctx, p, offset) }

func (f *file) whole() *io.SectionReader { return io.NewSectionReader(f, 0, f.content.Size()) }

func damagedAt(page uint32) error { return fmt.Errorf("%w, at page %d", sqlitefile.ErrDamaged, page) }

// page returns a page's usable bytes. They last until another is read into that buffer.
func (f *file) page(n uint32, buffer int) ([]byte, error) {
	if n == 0 || n > f.count {
		return nil, damagedAt(n)
	}
	if len(f.buffers[buffer]) != f.Usable {
		f.buffers[buffer] = make([]byte, f.Usable)
	}
	if f.holds[buffer] != n {
		if err := f.meter.Read(); err != nil {
			return nil, err
		}
		if _, err := f.ReadAt(f.buffers[buffer], int64(n-1)*int64(f.PageSize)); err != nil {
			return nil, err
		}
		f.holds[buffer] = n
	}
	return f.buffers[buffer], nil
}

func (f *file) node(n uint32, depth int) (node sqlitefile.Node, _ error) {
	if depth >= maxDepth {
		return node, damagedAt(n)
	}
	p, err := f.page(n, depth)
	if err != nil {
		return node, err
	}
	if node, err = sqlitefile.ParseNode(p, n); err != nil {
		return node, damagedAt(n)
	}
	return node, nil
}

// chain visits the pages that hold the rest of a cell.
func (f *file) chain(c *sqlitefile.Cell, visit func(n uint32, part []byte)) error {
	if int64(c.Size) > f.content.Size() {
		return damagedAt(c.Overflow)
	}
	for n, left := c.Overflow, c.Size-len(c.Local); left > 0; left -= f.Usable - 4 {
		p, err := f.page(n, maxDepth)
		if err != nil {
			return err
		}
		visit(n, p[4:min(len(p), 4+left)])
		n = binary.BigEndian.Uint32(p)
	}
	return nil
}

// mayOverflow says whether a page begins as one of a chain does. Those of b-trees begin with a far higher number.
func (f *file) mayOverflow(n uint32) (bool, error) {
	p, err := f.page(n, maxDepth)
	return err == nil && binary.BigEndian.Uint32(p) <= f.count, err
}

// freePages visits the pages of the freelist.
func (f *file) freePages(visit func(n uint32)) error {
	for trunk, seen := f.Freelist, uint32(0); trunk != 0; {
		p, err := f.page(trunk, maxDepth)
		if err != nil {
			return err
		}
		leaves := binary.BigEndian.Uint32(p[4:])
		if seen += 1 + leaves; leaves > uint32(len(p)/4-2) || seen > f.count {
			return damagedAt(trunk)
		}
		visit(trunk)
		for i := range leaves {
			if n := binary.BigEndian.Uint32(p[8+4*i:]); n <= f.count {
				visit(n)
			}
		}
		trunk = binary.BigEndian.Uint32(p)
	}
	return nil
}

// survey visits a tree's pages from the top, and those beneath each for which visit says so. Of the leaves it reads only one.
func (f *file) survey(root uint32, visit func(n, parent uint32) (descend bool)) error {
	leaves, seen := -1, uint32(0)
	var walk func(n uint32, depth int) error
	walk = func(n uint32, depth int) error {
		node, err := f.node(n, depth)
		if err != nil || node.Leaf() {
			leaves = depth
			return err
		}
		for i := 0; i <= node.Len() && err == nil; i++ {
			child := node.Child(i)
			if seen++; child == 0 || child > f.count || seen > f.count {
				return damagedAt(n)
			}
			if visit(child, n) && depth+1 != leaves {
				err = walk(child, depth+1)
			}
		}
		return err
	}
	if root == 0 || !visit(root, 0) {
		return nil
	}
	return walk(root, 0)
}
