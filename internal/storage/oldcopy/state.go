package oldcopy

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/statefile"
	"paddock/internal/storage/oldcopy/watermark"
)

// savedState is the content of the file "mark".
type savedState struct {
	watermark.Summary
	Saved time.Time `json:"saved,omitzero"`
	// Frontier is the id that the frontier's files must have. So they end with this file, whichever release finds it deleted.
	Frontier uint64 `json:"frontier,omitempty"`
}

func (g *Guard) file(name string) statefile.File {
	return statefile.File{Path: filepath.Join(g.cfg.Dir, name), Log: g.cfg.Logger}
}

// load takes a missing file for the operator's word that the storage is right, and a damaged one knows no better.
// Whatever is cached may then be from a history that storage lacks, and whose versions and file names it will use again.
func (g *Guard) load() error {
	file := g.file("mark")
	var last savedState
	if !file.Load(&last) {
		for _, path := range g.cfg.Caches {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
		last = savedState{Summary: watermark.Summary{Amnesiac: true}}
	}
	f := &g.frontier
	f.Frontier, f.files = watermark.NewFrontier(), frontierFiles{id: rand.Uint64() | 1, pair: [2]statefile.File{g.file("frontier.0"), g.file("frontier.1")}}
	f.disk.Save, f.mirror.Save = func() { f.files.write(f.All()) }, g.sendMirror
	f.disk.Gap, f.mirror.Gap = saveGap, saveGap
	f.Expect(last.Pending)
	f.Expect(f.files.read(last.Frontier))
	last.Frontier, last.Pending = f.files.id, f.Pending()
	file.Save(last) // before this start overwrites the last one's frontier
	f.files.prepare()

	g.amnesiac.Store(last.Amnesiac)
	g.enrolments.byWorker = map[string]lease.Version{g.cfg.Worker: last.Version}
	g.marks = watermark.NewSet(g.groups.GroupOf, g.markOf(g.cfg.Worker, last.Version), last.Later)
	g.marks.Recall(last.Gossip, time.Since(last.Saved))
	g.state.Save = func() { file.Save(g.stateToSave()) }
	return nil
}

func (g *Guard) summary() watermark.Summary {
	return watermark.Summary{Version: g.enrolments.all()[g.cfg.Worker], Amnesiac: g.amnesiac.Load(), Later: g.marks.Own(), Pending: g.frontier.Pending()}
}

// stateToSave has the fleet's newest marks too. After a restart of all workers, each would otherwise go by its own, until it was warned.
func (g *Guard) stateToSave() savedState {
	s := savedState{Summary: g.summary(), Frontier: g.frontier.files.id}
	s.Gossip, s.Saved = g.marks.Gossip(g.cfg.Peers.Now()), time.Now()
	return s
}
