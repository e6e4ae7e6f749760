package admin

import (
	"fmt"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/level"
	"paddock/internal/cluster"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/keys/kms"
	"paddock/internal/worker/tenant/migrate"
)

// This file says which earlier master keys may be destroyed.

func earlierKeys(r *cluster.Record) (all []api.EarlierKey) {
	for _, e := range r.EarlierKeys {
		d := api.EarlierKey{KMS: e.KMS, Left: e.Left, Summary: whyNeeded(r, e)}
		if !e.Whole {
			d.Version = e.By
		}
		switch places := keys.BackupsUnder(r, e); {
		case d.Summary != "":
		case !e.Released:
			d.Summary = fmt.Sprintf("No key was found under %s. Whether it is free can be told once the upgrade is finished.", earlierName(e))
		case len(places) > 0:
			d.Summary = fmt.Sprintf("Keep the earlier master key %s: the keys' backup at %s may still need it.", earlierName(e), strings.Join(places, ", "))
		default:
			d.Free, d.Summary = true, fmt.Sprintf("Nothing needs %s any more, so it is free to be destroyed.", earlierName(e))
		}
		all = append(all, d)
	}
	return all
}

// foundUnused says whether a count has found that no key in the cluster needs a master key.
func foundUnused(r *cluster.Record, master string) bool {
	counts := slices.DeleteFunc(slices.Clone(r.EarlierKeys), func(e cluster.EarlierKey) bool { return !e.Whole || !kms.Same(e.KMS, master) })
	return len(counts) > 0 && !slices.ContainsFunc(counts, func(e cluster.EarlierKey) bool { return whyNeeded(r, e) != "" })
}

func earlierName(e cluster.EarlierKey) string {
	if e.Whole {
		return e.KMS
	}
	return fmt.Sprintf("%s of %s", e.By, e.KMS)
}

// whyNeeded returns "" if nothing in the cluster is known to need an earlier master key.
func whyNeeded(r *cluster.Record, e cluster.EarlierKey) string {
	var why string
	switch groups := keys.GroupsUnder(r, e); {
	case e.Released:
		return ""
	case len(groups) > 0:
		why = fmt.Sprintf("the group %s has it.", migrate.GroupName(groups[0]))
	case e.Left.OfOtherGroups > 0:
		why = fmt.Sprintf("keys that need it: %d. Among their tenants: %s. Run `paddock group encrypt` for each other group that has it.", e.Left.Keys, strings.Join(e.Left.Tenants, ", "))
	case e.Left.Keys > 0:
		why = fmt.Sprintf("keys that need it: %d. Among their tenants: %s. `paddock tenant key set` gives a tenant another, even a deleted one.", e.Left.Keys, strings.Join(e.Left.Tenants, ", "))
	case len(e.Left.Unreadable) > 0:
		why = fmt.Sprintf("these tenants' keys can't be read, and may need it: %s.", strings.Join(e.Left.Unreadable, ", "))
	case e.Left.Present:
		why = "the alias may still lead to it."
	case !e.Counted || level.Has(level.Fifth):
		why = "the keys that need it are being counted."
	default:
		return ""
	}
	return fmt.Sprintf("Keep the earlier master key %s: %s", earlierName(e), why)
}
