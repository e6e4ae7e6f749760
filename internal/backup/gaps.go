package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/restore"
)

// This file lets a restore give up a damaged part of an index, or block of a layer. Nobody knows which names that
// had, so all that it may have had go with it. Other layers might show those as they were earlier, or before their deletion.

// A stretch is one part or block, and the names that it may have.
type stretch struct {
	key         string
	after, last string
	owner       *tip
	read        func(context.Context) pieces // from its last name on
}

// stretchesOf takes the key of a stretch, or of an object.
func (v *View) stretchesOf(key string) (some []stretch) {
	s := v.snapshot
	for _, x := range []index{s.Templates, s.Tenants} {
		after := ""
		for _, p := range x {
			if p.key() == key {
				some = append(some, stretch{key, after, p.Last, nil, func(ctx context.Context) pieces { return v.index(ctx, x, p.Last) }})
			}
			after = p.Last
		}
	}
	for _, t := range s.Tips {
		for _, l := range t.Layers {
			after := ""
			for _, k := range *l.blocks.Load() {
				if l.key(k.Pack) == key || l.blockKey(k) == key {
					some = append(some, stretch{l.blockKey(k), after, k.last, t, func(ctx context.Context) pieces { return v.layer(ctx, l, k.last) }})
				}
				after = k.last
			}
		}
	}
	return some
}

// A stretchError says which stretch couldn't be read.
type stretchError struct {
	error
	key string
}

func (e stretchError) Unwrap() error { return e.error }

// explain is [forRestore], and says how to give up a damaged stretch.
func (v *View) explain(err error) error {
	err = forRestore(err)
	unread, ok := errors.AsType[stretchError](err)
	if !ok || !errors.Is(err, restore.ErrDamaged) {
		return err
	}
	key := unread.key
	if errors.Is(err, fs.ErrNotExist) {
		key, _, _ = strings.Cut(key, "@") // and so all the blocks of that pack
	}
	known, _ := v.damage.LoadOrStore(key, sync.OnceValue(func() []stretch { return v.stretchesOf(key) }))
	lost := known.(func() []stretch)()
	from := "from the first"
	if lost[0].after != "" {
		from = "after " + lost[0].after
	}
	return fmt.Errorf("%w (it lists the names %s up to %s, which --without %s gives up)", err, from, lost[len(lost)-1].last, key)
}

// giveUp hides the stretches that are among an operator's choices. It comes before any reading.
func (v *View) giveUp(without []string) {
	v.without = without
	for _, key := range without {
		if restore.IsStretch(key) {
			v.givenUp = append(v.givenUp, v.stretchesOf(key)...)
		}
	}
}

// leavesOut says whether a name was given up, by itself or with its template or its stretch.
func (v *View) leavesOut(ctx context.Context, e entry) bool {
	e, _ = v.redirected(ctx, e) // the caller meets that error again
	return slices.Contains(v.without, e.Name) || slices.Contains(v.without, e.templateName()) || v.hides(v.snapshot, e.Name)
}

// hides says whether a tenant may have been in a stretch that was given up.
func (src *source) hides(s *Snapshot, name string) bool {
	return slices.ContainsFunc(src.givenUp, func(st stretch) bool { return st.after < name && name <= st.last && s.owner(name) == st.owner })
}

// checkWithout refuses to give up a name that the backup lacks, or a stretch that is sound.
func (v *View) checkWithout(ctx context.Context, without []string) error {
	for _, name := range without {
		if _, _, isKey := keys.Split(name); isKey || name == allKeys { // the workers give one up only if it is damaged
			continue
		}
		if lost := v.stretchesOf(name); len(lost) > 0 {
			if err := v.checkLost(ctx, lost[0]); err != nil {
				return fmt.Errorf("can't leave out %s: %w", name, err)
			}
		} else if kept, _ := v.snapshot.namesakes(ctx, v.place, name); len(kept) > 0 { // or else the name must be a live one's
			continue
		} else if _, ok, err := v.Find(ctx, name); restore.IsStretch(name) || err == nil && !ok && !slices.Contains(v.snapshot.Missed, name) {
			return fmt.Errorf("can't leave out %s: %w (a template goes by %sNAME)", name, errNotListed, storage.TemplatePrefix)
		}
	}
	return nil
}

func (v *View) checkLost(ctx context.Context, st stretch) error {
	for _, err := range st.read(ctx) {
		if err = forRestore(err); errors.Is(err, restore.ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
		break
	}
	return errors.New("it can be read, so see that the workers have the same place")
}
