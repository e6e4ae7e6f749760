package pages

import "paddock/internal/base/prefault"

// NextMemory returns where the next so many bytes of pages will go, as far as they fit within the limit.
func (c *Cache) NextMemory(bytes int64) prefault.Region {
	a := c.frames
	from := int64(a.reach())
	to := min(from+bytes/PageSize, a.room())
	if to <= from {
		return prefault.Region{}
	}
	return prefault.Of(a.memory[from*PageSize : to*PageSize])
}
