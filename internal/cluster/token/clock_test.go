package token

import (
	"testing"
	"time"

	"paddock/internal/base/clock"
)

func TestTokensExpireByTheClustersTime(t *testing.T) {
	for ahead, valid := range map[time.Duration]bool{24 * time.Hour: false, -24 * time.Hour: true} {
		a, agreed := New([]byte("a secret that is long enough"), nil), time.Now().Add(ahead)
		a.Clock = new(clock.Clock)
		a.Clock.Vote(time.Now(), agreed, agreed)
		text, err := a.Issue(0, Claims{Monitor: true, Expires: time.Now().Add(ahead / 2).Unix()})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := a.CheckNow([]byte(text)); (err == nil) != valid {
			t.Errorf("with the cluster %s ahead of this machine, it gave %v", ahead, err)
		}
	}
}
