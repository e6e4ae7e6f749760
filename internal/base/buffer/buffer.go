// Package buffer recycles byte slices of any length. It keeps them by size, since in one pool the many
// short users would keep taking the long slices, and the long ones make new.
package buffer

import (
	"math/bits"
	"sync"
)

// slack lets a power of two and a header stay in that power's class.
const slack = 64

var classes [bits.UintSize]sync.Pool

func classOf(n int) int { return bits.Len(uint(max(n-slack-1, 0))) }

// Get returns n bytes, which hold whatever their last user left.
func Get(n int) *[]byte {
	class := classOf(n)
	b, ok := classes[class].Get().(*[]byte)
	if !ok {
		b = new(make([]byte, 1<<class+slack))
	}
	*b = (*b)[:n]
	return b
}

// Put takes back what Get returned.
func Put(b *[]byte) { classes[classOf(cap(*b))].Put(b) }
