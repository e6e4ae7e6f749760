package admit

import (
	"testing"
	"testing/synctest"
)

func TestLargeAnswersWaitForThoseAheadToLeaveMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statements, answers := NewPool("statements", 100), NewPool("answers", 100)
		first, second := &MemoryHolder{Pool: answers, Tenant: "a"}, &MemoryHolder{Pool: answers, Tenant: "b"}
		made := statements.Claim("a")
		made.Force(40)
		first.Keep(made)
		if err := first.Reserve(t.Context(), 500); err != nil || statements.Used() != 0 {
			t.Fatalf("a later attempt got %v, and left %d bytes of the earlier one's", err, statements.Used())
		}
		reserved := make(chan error, 1)
		go func() { reserved <- second.Reserve(t.Context(), 500) }()
		synctest.Wait()
		if len(reserved) > 0 {
			t.Fatal("two answers over the pool's size were let in together")
		}
		first.Release()
		err := <-reserved
		second.Release()
		if err != nil || answers.Used() != 0 {
			t.Errorf("the second got %v, and %d bytes are left", err, answers.Used())
		}
	})
}
