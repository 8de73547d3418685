package placement

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestListDrainBlockers(t *testing.T) {
	shards := []*catalog.Shard{{Voters: []model.NodeID{0, 1, 2}}}
	parts := []*catalog.Part{{SizeBytes: 100, Locations: []catalog.Location{{Node: 0}, {Node: 1}}}}
	for expected, change := range map[string]func(node *catalog.Node){
		"":                             func(*catalog.Node) {},
		"role hot that are up":         func(node *catalog.Node) { node.Draining = node.ID < 2 },
		"role catalog that are up":     func(node *catalog.Node) { node.Up = node.ID != 3 },
		"role hot or warm that are up": func(node *catalog.Node) { node.Draining = node.ID < 3 },
		"no majority":                  func(node *catalog.Node) { node.Up = node.ID%2 == 1 },
		"no copy on a node that is up": func(node *catalog.Node) { node.Up = node.ID > 1 },
		"free_bytes=30":                func(node *catalog.Node) { node.Disk.UsedBytes = 940 },
	} {
		var nodes []*catalog.Node
		for id := range model.NodeID(4) {
			nodes = append(nodes, &catalog.Node{
				Peer: model.Peer{ID: id}, Roles: catalog.RoleHot | catalog.RoleCatalog, Up: true, Draining: id == 0,
				Disk: catalog.DiskUsage{CapacityBytes: 1000},
			})
			change(nodes[id])
		}
		actual := strings.Join(ListDrainBlockers(nodes[0], nodes, shards, parts), "\n")
		if !strings.Contains(actual, expected) || (expected == "") != (actual == "") {
			t.Errorf("blockers=%q, expected %q", actual, expected)
		}
	}
}
