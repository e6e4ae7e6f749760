package e2e

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3"
	"paddock/internal/storage/s3/s3test"
)

func TestAFlippedBitInABucketDeletesNoTenant(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	location := s3test.Location(s3test.Start(t), "books")
	s := startSite(t, devcluster.Config{Storage: location, Coordinators: 1, Prepare: func(n *devcluster.Node) {
		n.Env = append(append(n.Env, s3test.Env...), "PADDOCK_POSE_AS=-1")
	}})
	bucket, err := s3.OpenBucket(t.Context(), location)
	s.must(err)
	head := func(name string) []byte {
		data, err := bucket.Get(t.Context(), "heads/"+name)
		s.must(err)
		return data
	}
	for _, name := range []string{"acme", "idle"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 x").gives("")
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	// withFlipped changes one bit at some distance from the start of a tenant's id, and puts it back.
	withFlipped := func(name string, distance int) {
		id, err := hex.DecodeString(s.show(name).ID)
		s.must(err)
		sound := head(name)
		damaged := slices.Clone(sound)
		damaged[bytes.Index(sound, id)+distance] ^= 1
		s.must(bucket.Put(t.Context(), "heads/"+name, damaged))
		s.sqlAt(s.AdminToken, name, "SELECT x FROM t").refused(api.Unavailable)
		s.terminal().Prints(name+" .*unreadable", "tenant list")
		s.awaitStatus(true, "nothing of them expires: "+name)
		s.must(bucket.Put(t.Context(), "heads/"+name, sound))
		s.awaitStatus(true, "All is well")
		s.sqlAt(s.AdminToken, name, "SELECT x FROM t").gives("7")
	}
	const deletedFlag, checkedFormat = 17, 4
	if head("idle")[0] == checkedFormat {
		t.Fatal("the release before couldn't read that head")
	}
	withFlipped("acme", deletedFlag)

	s.restartAs("0", s.Nodes...)
	s.must(s.WaitReady(t.Context()))
	s.operator().Prints("at level 5", "upgrade finish")
	s.soon("the earlier heads have checksums", func() bool { return head("idle")[0] == checkedFormat && head(".identity")[0] == checkedFormat })
	withFlipped("idle", 0)
}
