package pages

import (
	"bytes"
	"testing"
)

func TestAChangesOutlineLeavesItsAuthorOut(t *testing.T) {
	change := changeHeader{size: PageSize, author: []byte("ann")}.append(nil)
	if outline := AppendOutline(nil, change); string(ChangeAuthor(change)) != "ann" || bytes.Contains(outline, []byte("ann")) {
		t.Errorf("the change has the author %q, and the outline %q", ChangeAuthor(change), outline)
	}
}
