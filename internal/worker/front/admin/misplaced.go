package admin

import (
	"errors"

	"paddock/internal/storage"
	"paddock/internal/store"
)

// judgeIdentities finds the nodes whose directories and storage don't belong together.
func (s survey) judgeIdentities(f *findings) {
	var wrong, stores []string
	var why string
	for _, m := range s.view.Workers() {
		if reason := s.loads[m.Name].WrongStorage; reason != "" {
			wrong, why = append(wrong, m.Name), reason
		}
	}
	for _, node := range s.stores {
		if node.State == store.Misplaced {
			stores = append(stores, node.Name)
		}
	}
	if len(wrong) == 0 && errors.Is(s.storage, storage.ErrWrongStorage) { // found since the loads were measured
		wrong, why = []string{s.self}, s.storage.Error()
	}
	if len(wrong) > 0 {
		f.risk("Check --storage, or that the stores have their own directories. The workers keep their logs, and go on once storage is right. "+
			"If it is gone for good, found a new cluster with `paddock init`. To go on with an old copy, stop every worker, "+
			"delete each one's cluster/mark, and start them.",
			"Workers that serve nothing, since they are on the wrong storage: %s (%s).", names(wrong), why)
	}
	if len(stores) > 0 {
		f.risk("Start them on their own directories.",
			"Stores whose directories are empty in their whole group: %s.", names(stores))
	}
}

func (s survey) judgeEditions(f *findings) {
	var others []string
	for _, m := range s.view.Workers() {
		if m.OtherEdition() {
			others = append(others, m.Name)
		}
	}
	if len(others) > 0 {
		f.risk("Stop them, and start them with this worker's release. The changelog says which upgrades need every node stopped.",
			"Workers of a release that can't work with this one: %s.", names(others))
	}
}
