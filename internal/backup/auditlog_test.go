package backup

import (
	"errors"
	"net/http"
	"testing"

	"paddock/api"
)

func TestAFileOfTheAuditLogThatCantBeReadHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	r, hours := newRig(t), []string{"2020010100", "2020010101"}
	r.follow.Store(func(_ *http.Request, path []string) (any, error) {
		switch {
		case len(path) == 1:
			return hours, nil
		case len(path) == 2:
			return []api.StoredFile{{Name: "a"}, {Name: "b"}}, nil
		case path[2] == r.unreadable.Load():
			return nil, errors.New("the file is damaged")
		}
		return []byte("events"), nil
	})
	c := &eventCopier{cluster: r.cluster, place: r.place}
	for i, unreadable := range []string{"a", ""} {
		r.unreadable.Store(unreadable)
		failure := c.copy(t.Context())
		shelf, err := openEvents(t.Context(), r.place)
		r.must(err)
		for _, hour := range hours {
			if files, err := shelf.Files(t.Context(), hour); err != nil || len(files) != i+1 || (failure == nil) != (unreadable == "") {
				t.Errorf("try %d gave %v, and left %v in the hour %s: %v", i, failure, files, hour, err)
			}
		}
	}
}
