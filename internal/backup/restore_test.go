package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"paddock/api"
	"paddock/client"
)

func TestARestoreSendsNoListOfFilesAndOneBadTenantStopsNoOther(t *testing.T) {
	r, names := newRig(t), someNames(2*namesAtOnce)
	for range 3 {
		r.touch(names...)
	}
	r.mustRun()
	bad := r.tenants[names[0]].id.String()
	r.place.objects.Delete(r.place.keys(filesFolder + "/" + bad[:2] + "/" + bad)[0])

	var published sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var stored api.Stored
		if req.Method == http.MethodPut && strings.Count(req.URL.Path, "/") == 4 && json.NewDecoder(req.Body).Decode(&stored) == nil {
			published.Store(stored.Name, stored.Files)
		}
		fmt.Fprint(w, `{"lease": 9}`)
	}))
	defer server.Close()
	cluster, err := Connect(client.Config{URLs: []string{server.URL}})
	r.must(err)
	defer cluster.Close()
	if _, err := Restore(t.Context(), cluster, r.place, r.reader("").snapshot, RestoreOptions{}, func(api.Token) error { return nil }); err == nil || !strings.Contains(err.Error(), "restoring "+names[0]+":") {
		t.Errorf("the restore gave %v", err)
	}
	for _, name := range names {
		files, ok := published.Load(name)
		if ok == (name == names[0]) || ok && fmt.Sprint(r.files(name)[2:]) != fmt.Sprint(fileNames(files.([]api.StoredFile))) {
			t.Errorf("%s has %v, and was published with %v", name, r.files(name), files)
		}
	}
}

func fileNames(files []api.StoredFile) (names []string) {
	for _, f := range files {
		names = append(names, f.Name)
	}
	return names
}
