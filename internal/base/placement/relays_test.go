package placement

import (
	"fmt"
	"testing"
)

func TestAThousandWorkersReachEachOtherOverFewConnections(t *testing.T) {
	t.Parallel()
	var fleet []Worker
	zones, links := map[string]int{}, map[string]map[string]bool{}
	for i := range 1000 {
		name := fmt.Sprint("worker-", i)
		fleet = append(fleet, Worker{Name: name, Domain: fmt.Sprintf("zone-%d/host-%d", i%3, i)})
		zones[name], links[name] = i%3, map[string]bool{}
	}
	if NewRelays(fleet[0].Name, NewHomes(fleet[:largeFleet])) != nil {
		t.Error("a small fleet has relays")
	}
	homes, all := NewHomes(fleet), map[string]*Relays{}
	for _, name := range homes.Names {
		all[name] = NewRelays(name, homes)
	}
	for from, own := range all {
		for _, next := range homes.Names {
			if via := own.To(next); via != nil {
				if zones[via[0]] != zones[from] || all[via[0]].To(next) != nil {
					t.Fatalf("%s reaches %s through %s, which is in another zone or needs a relay too", from, next, via[0])
				}
				next = via[0]
			}
			links[from][next], links[next][from] = true, true
		}
	}
	for name, linked := range links {
		if len(linked) > largeFleet {
			t.Errorf("%s needs %d connections", name, len(linked))
		}
	}
}
