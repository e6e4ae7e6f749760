package s3

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"paddock/internal/storage/s3/s3test"
)

func TestAListingOfHeadsThatIsOutOfOrderIsRefused(t *testing.T) {
	for names, sound := range map[string]bool{"a b c": true, "acme-eu acme b": true, "c a b": false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
			for name := range strings.FieldsSeq(names) {
				fmt.Fprintf(w, "<Contents><Key>x/%s%s</Key></Contents>", headsFolder, name)
			}
			fmt.Fprint(w, "</ListBucketResult>")
		}))
		t.Cleanup(server.Close)
		s, err := connect(t.Context(), s3test.Location(server.URL, "x"))
		must(t, err)
		if _, _, err := s.firstNames(t.Context(), "", "", 2, map[string]uint64{}); (err == nil) != sound {
			t.Errorf("%s gave %v", names, err)
		}
	}
}
