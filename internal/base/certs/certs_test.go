package certs

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestARenewalIsFollowedAndAFailedReadIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, failures := "first", 0
		latest, err := Follow(func() (string, error) {
			if file == "" {
				return "", errors.New("half written")
			}
			return file, nil
		}, func(error) { failures++ })
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct{ file, want string }{{"", "first"}, {"second", "second"}} {
			file = step.file
			time.Sleep(rereadEvery + time.Second)
			if got := latest(); got != step.want || failures != 1 {
				t.Errorf("got %q after %d failures, want %q", got, failures, step.want)
			}
		}
	})
}

func TestTheWarningComesInTheLastTenthAndTheLastThirtyDays(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2030, 1, n, 0, 0, 0, 0, time.UTC) }
	chain := Chain{{NotBefore: day(0), NotAfter: day(90)}, {NotBefore: day(-3000), NotAfter: day(100)}}
	for n, want := range map[int]string{-1: "it isn't valid", 69: "", 71: "its issuer expires", 82: "it expires", 91: "it expired"} {
		if got := chain.OutOfDate(day(n)) + chain.Expiring(day(n)); !strings.HasPrefix(got, want) || want == "" && got != "" {
			t.Errorf("on day %d it says %q, want %q", n, got, want)
		}
	}
}
