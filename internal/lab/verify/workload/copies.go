package workload

import (
	"fmt"
	"net/http"
	"time"

	"paddock/internal/lab/verify/history"
)

func (o *op) fork() {
	o.copy(history.Copy, func(name string) reply { return o.sendFork(object{"name": name}) })
}

func (o *op) forkPast() {
	r := o.do(o.home, o.tenant.readRequest(history.Read))
	if r.OK() && o.Pause(time.Duration(o.random.Int64N(int64(8*time.Second)))) {
		o.copy(history.Past, func(name string) reply { return o.sendFork(object{"name": name, "at_txid": r.TXID}) })
	}
}

func (o *op) forkAtTime() {
	o.At = o.History.Now()
	if o.SameClock && o.Pause(time.Duration(o.random.Int64N(int64(8*time.Second)))) {
		at := o.History.WallTime(o.At).Format(time.RFC3339Nano)
		o.copy(history.Timed, func(name string) reply { return o.sendFork(object{"name": name, "at_time": at}) })
	}
}

func (o *op) sendFork(body object) reply {
	return o.do(o.home, o.admin(http.MethodPost, "tenants/"+o.Tenant+"/fork", body))
}

func (o *op) export() {
	o.copy(history.Copy, func(name string) reply {
		r := o.do(o.home, o.admin(http.MethodGet, "tenants/"+o.Tenant+"/export", nil))
		if !r.OK() {
			return r
		}
		return o.do(o.home, o.upload("tenants/"+name, r.body))
	})
}

// copy makes a copy of the tenant and reads it as if it were the tenant. It then damages the copy,
// deletes it, and later looks for it. Its name goes to another tenant's copy, where any trace would show.
func (o *op) copy(step history.Step, create func(name string) reply) {
	o.copySince(o.History.Now(), step, create)
}

// copySince is copy, for a copy that must have every commit from before start.
func (o *op) copySince(start time.Duration, step history.Step, create func(name string) reply) {
	twin := &tenant{name: fmt.Sprint(o.Tenant, "-copy-", o.ID), token: o.AdminToken}
	select {
	case twin.name = <-o.freedNames:
	default:
	}
	use := func(req request) *history.Send {
		o.do(o.home, req)
		s := &o.Sends[len(o.Sends)-1]
		s.Writer = "" // its lease and txid are its own
		return s
	}

	switch create(twin.name).Status {
	case http.StatusCreated:
		if read := use(twin.readRequest(step)); step == history.Copy {
			read.Start = start
		}
		damage := use(twin.pipeline(history.Admin, "", 0, execute(statement("DELETE FROM fillers")), closeStream))
		if damage.Unknown() || o.do(o.home, o.admin(http.MethodDelete, "tenants/"+twin.name, nil)).Status != http.StatusNoContent {
			return
		}
	case http.StatusServiceUnavailable, http.StatusTooManyRequests: // so it must never appear
	default:
		return
	}
	o.later = func() {
		if o.do(o.anyWorker(), twin.readRequest(history.Ghost)).Status == http.StatusNotFound {
			select {
			case o.freedNames <- twin.name:
			default:
			}
		}
	}
}
