package trials

import (
	"testing"
	"time"

	"paddock/internal/base/voting"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
)

func TestSixStoresServeAfterAPowerCutThatLeavesOneOff(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const pastThePromise = 11 * time.Second
	cluster := restless(3)
	cluster.GroupSize = voting.Wide
	tr := startTrial(t, verify.Config{Tenants: 9, Cluster: cluster})
	tr.Start(lightTraffic)
	for _, cut := range []nemesis.PowerCut{
		{Off: []string{"store-0"}, OldDisks: []string{"store-4"}, Length: pastThePromise},
		{Off: []string{"store-5"}, OldDisks: []string{"store-1"}, Length: pastThePromise},
		{Off: []string{"store-1"}, OldDisks: []string{"store-2"}, Length: 3 * time.Second},
	} {
		tr.Pause(time.Second)
		if !tr.n.CutPower(t.Context(), cut) {
			break
		}
	}
	tr.keptEveryPromise()
}
