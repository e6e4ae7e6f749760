package router

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestCongestionIsMostAttemptsSlowInManyDomains(t *testing.T) {
	for _, test := range []struct {
		domains, promptForEachSlow int
		want                       bool
	}{{congestedDomains, 0, true}, {congestedDomains - 1, 0, false}, {100, 2, false}} {
		synctest.Test(t, func(t *testing.T) {
			c := congestion{troubled: map[string]time.Time{}}
			for i := range 30 {
				for range test.promptForEachSlow {
					c.notePrompt()
				}
				c.noteSlow(fmt.Sprint(i % test.domains))
				time.Sleep(spell / 10)
			}
			if c.present() != test.want {
				t.Errorf("%+v: got the opposite", test)
			}
			if time.Sleep(calmAfter); c.present() {
				t.Errorf("%+v: it outlasts the slow attempts", test)
			}
		})
	}
}
