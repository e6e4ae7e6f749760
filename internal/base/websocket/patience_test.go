package websocket

import (
	"encoding/base64"
	"net/http"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/mux"
)

func (r *rig) patientCall(want string, patience time.Duration) call {
	r.Helper()
	c := r.call(want)
	if c.request.Patience != patience {
		r.Errorf("the call %s may wait %v, want %v", want, c.request.Patience, patience)
	}
	return c
}

func TestARequestsWaitInTheQueueCountsAgainstItsPatience(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.begin(1)
		r.say(execute(1, 1, "INSERT"))
		insert := r.patientCall("INSERT", 0)
		time.Sleep(3 * time.Second)
		r.say(execute(2, 1, "COMMIT"))
		time.Sleep(6 * time.Second)
		insert.answer("!tx/1", "1")
		r.hear("result")

		commit := r.patientCall("COMMIT", 3*time.Second)
		r.say(ask(3, "close_stream", 1, ""))
		time.Sleep(9 * time.Second)
		commit.answer("!tx/1", "2")
		r.hear("result")

		r.patientCall(`{"type":"close"}`, leastPatience).to.Answer(mux.Refuse(api.Errorf(api.Unavailable, "no writer"), 0))
		r.hear("close_stream")
	})
}

func TestTheTimeThatEarlierSQLRunsIsNoWait(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.begin(1)
		r.say(execute(1, 1, "UPDATE"))
		update := r.call("UPDATE")
		r.say(execute(2, 1, "COMMIT"))
		time.Sleep(20 * time.Second)
		update.to.Answer(mux.Answer{Status: http.StatusOK, Body: []byte(answerOf("+tx/2", "1")), Ran: 19500 * time.Millisecond})
		r.patientCall("COMMIT", 0).answer("plain", "2")
		r.hear("result", "result")
	})
}

func TestTheWaitBehindAHelloCountsAgainstARequestsPatience(t *testing.T) {
	patient := "x." + base64.RawURLEncoding.EncodeToString([]byte(`{"patience":60000,"sub":"acme"}`)) + ".y"
	onSocket(t, func(r *rig) {
		for stream, c := range []struct {
			token string
			left  time.Duration
		}{{"usual", 7 * time.Second}, {patient, 58 * time.Second}} {
			r.say(`{"type":"hello","jwt":"`+c.token+`"}`, ask(0, "open_stream", stream, ""), execute(1, stream, "INSERT"))
			check := r.call(tokenCheck)
			time.Sleep(2 * time.Second)
			check.answer("")
			r.hear("hello_ok", "open_stream")
			r.patientCall("INSERT", c.left).answer("plain", "1")
			r.hear("result")
			r.say(execute(2, stream, "SELECT"))
			r.patientCall("SELECT", 0).answer("plain", "2")
			r.hear("result")
		}
	})
}
