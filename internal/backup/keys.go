package backup

import (
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	snapshotsFolder = "snapshots"
	partsFolder     = "index"
	filesFolder     = "files"
	layersFolder    = "layers"
	tipsFolder      = "tips"
	auditFolder     = "audit"
	daysKey         = "keep-days"
	placeIDKey      = "place"
	fullPassKey     = "full-pass"
	progressKey     = "progress"

	idLayout  = "20060102T150405.000Z"
	idPattern = `\d{8}T\d{6}\.\d{3}Z`
)

// dataFolders have what snapshots and tips lead to.
var dataFolders = []string{layersFolder, partsFolder, filesFolder}

// An aside's id is that of its run, and some random digits.
var asideID = regexp.MustCompile(`^` + idPattern + `-[0-9a-f]{8}$`)

// asidePrefix starts the key of an aside, which is stored as a [hold] so that a prune by release 0.4.0 spares what it needs.
const asidePrefix = restoresFolder + "/aside-"

// asideOf undoes [snapshotKey] for an aside.
func asideOf(key string) (id string, ok bool) {
	id, ok = strings.CutPrefix(key, asidePrefix)
	return strings.Replace(id, "_", ".", 1), ok
}

func snapshotKey(id string) string {
	if asideID.MatchString(id) {
		return asidePrefix + strings.Replace(id, ".", "_", 1) // no hold's name has a dot
	}
	return snapshotsFolder + "/" + id
}

// withRun ends a key with the id of the run that stores the object. So no run writes a key that
// a prune may be about to delete, and a prune can tell a run's objects without trusting any clock.
func withRun(key, run string) string {
	if run == "" {
		return key
	}
	return key + "." + run
}

// ownKey matches what a run writes, and what a write that was cut short leaves in a directory.
var ownKey = regexp.MustCompile(`^(?:snapshots/|(?:index/[0-9a-f]{64}|layers/[0-9a-f]{16}-\d+|files/[0-9a-f]{2}/[0-9a-f]{32}-\d+-\d+)\.?)(` + idPattern + `)?(?:\.?partial-\d+)?$`)

// runOf returns the id of the run that wrote a key, which is "" in format 1, and whether any did.
func runOf(key string) (run string, ours bool) {
	match := ownKey.FindStringSubmatch(key)
	if match == nil || strings.HasSuffix(key, "/") {
		return "", false
	}
	return match[1], true
}

// A keySet has the keys' hashes, since a place may have tens of millions.
type keySet map[uint64]struct{}

func (s keySet) add(key string) { s[xxh3.HashString(key)] = struct{}{} }

func (s keySet) has(key string) bool {
	_, ok := s[xxh3.HashString(key)]
	return ok
}
