package sim

import "testing"

func TestAWriterThatHasOnlyItsHeartbeatsIsReplaced(t *testing.T) {
	t.Parallel()
	weather := steady
	weather.SingleFault = true
	for seed := range *seeds / 30 {
		_, err := scenario{script: &script{weather, func(w *world) {
			w.withMembers(func(members []*worker) {
				w.leaveOnlyHeartbeats(members[0])
				w.after(w.Duration/2, func() {
					if writer := w.tenants[0].ledger.worker; writer == members[0] && len(writer.ledgers["t0"].tenure.Head().Members) > 1 {
						w.fail("%s still relies on standbys that it can't reach", writer.name)
					}
				})
			})
		}}}.run(seed, nil)
		if err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}
