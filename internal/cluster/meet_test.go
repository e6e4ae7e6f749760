package cluster

import (
	"testing"
	"time"

	"paddock/internal/base/peer"
)

func TestAWorkerWithNoCoordinatorLearnsOfThoseThatConnect(t *testing.T) {
	lone := join(t, "lone", t.TempDir())
	c := config("later", t.TempDir())
	c.Domain, c.Seeds = "far", map[string]string{"lone": lone.Peers().Addr()}
	later, err := Join(c)
	must(t, err)
	defer later.Close()
	_, err = later.Peers().Call(t.Context(), "lone", peer.Time)
	must(t, err)

	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if m, _ := lone.View().Member("later"); m == later.member() {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("it knows %+v", lone.View().Members)
		}
	}
}
