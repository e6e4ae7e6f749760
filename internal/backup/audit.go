package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
)

// An auditor says whether copies are whole, and whether one continues another.
type auditor struct {
	place  Place
	budget budget
}

func newAuditor(place Place) *auditor { return &auditor{place, newBudget()} }

// history returns that of a copy, whose files read gives.
func (e entry) history(read pagefile.ReadFunc) (replay.History, error) {
	m, err := pages.ManifestOf(e.Name, e.head)
	return replay.History{Manifest: m, Blocks: pagefile.Uncached(read)}, err
}

// An audited copy comes with all that it takes to judge it.
type audited struct {
	entry
	template entry       // as the place has it, if the copy names one
	passed   entry       // an earlier copy that was found whole, if there is one
	atHand   *smallFiles // of the copy
}

// A verdict says what of an entry can't be restored, and why.
type verdict struct {
	needs            pagefile.Needs
	content, history error
}

// judge looks for the files that a copy's head and its log need, and for its template. It then compares their blocks and
// pages with their checksums. It passes over what the copy shares with the one that has passed.
func (a *auditor) judge(ctx context.Context, q audited) verdict {
	v := verdict{needs: pagefile.Needs{}}
	files, largest := make(map[string]file, len(q.Files)), int64(0)
	for _, f := range q.Files {
		files[f.Name], largest = f, min(max(largest, f.Size), bytesAtOnce)
	}
	if !q.passed.Checked || q.passed.head.Tenant != q.head.Tenant ||
		slices.ContainsFunc(q.passed.Files, func(f file) bool { return files[f.Name].StoredFile != f.StoredFile }) {
		q.passed = entry{}
	}
	if v.content = q.checkTemplate(q.template); v.content != nil {
		return v
	}
	if v.content = a.budget.Acquire(ctx, largest); v.content != nil {
		return v
	}
	defer a.budget.Release(largest)
	own, shared := q.reader(a.place, q.atHand), q.template.reader(a.place, newSmallFiles())
	h, err := q.history(own)
	if err != nil {
		return verdict{content: err}
	}
	lacking := func(err error) error {
		for _, name := range slices.Sorted(maps.Keys(v.needs)) {
			if files[name].Size < v.needs[name] {
				return q.lacks(name)
			}
		}
		return err
	}
	either := func(ctx context.Context, id pagefile.FileID, offset int64, dst []byte) error {
		if id.Shared {
			return shared(ctx, id, offset, dst)
		}
		return own(ctx, id, offset, dst)
	}
	known, uploads := q.passed.manifest().Latest, q.uploads()
	verify := func(oldest pagefile.Link, catalogs ...pagefile.Block) error {
		verifier := pagefile.NewVerifier(either)
		err, trusted := verifier.Trust(ctx, known.Catalog), q.passed.uploads()
		for _, k := range slices.Concat(catalogs, uploads) {
			if err == nil && slices.Contains(trusted, k) {
				err = verifier.Trust(ctx, k)
			} else if err == nil {
				err = verifier.Verify(ctx, k, k != oldest.Catalog)
			}
		}
		return err
	}
	if v.content = lacking(pages.AddCatalogs(ctx, v.needs, h.Blocks, append([]pagefile.Block{h.Latest.Catalog}, uploads...)...)); v.content != nil {
		return v
	}
	catalogs, err := pages.AddHistory(ctx, v.needs, h.Blocks, h.Manifest, known)
	if v.history = lacking(err); v.history == nil {
		v.history = verify(h.Oldest, catalogs...)
	}
	if v.history == nil { // a damaged tag is no reason to leave later commits out of the backup, so it counts as history
		v.history = judgeTags(ctx, either, h.Tags, q.passed.manifest().Tags)
	}
	if v.history != nil {
		if v.content = verify(h.Latest, h.Latest.Catalog); v.content != nil {
			v.history = nil
		}
	}
	return v
}

// checkTemplate fails unless the entry needs no template, or that one.
func (e entry) checkTemplate(template entry) error {
	if needed := e.manifest().Template; needed.Name != "" && needed.ID != template.head.Tenant {
		return fmt.Errorf("%w: the snapshot lacks %s, from which %s was made", storage.ErrNoFile, needed.Name, e.Name)
	}
	return nil
}

// uploads returns the catalogs of the large commits in the entry's log.
func (e entry) uploads() (catalogs []pagefile.Block) {
	for _, logged := range e.Log {
		if k, ok := pages.UploadedCatalog(changeOf(logged)); ok {
			catalogs = append(catalogs, k)
		}
	}
	return catalogs
}
