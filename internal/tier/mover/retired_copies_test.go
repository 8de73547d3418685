package mover

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestRetiredFilesAreAdoptedWithoutFreeSpaceOrDeleted(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(2, nodeConfig{roles: catalog.RoleHot})...)
	for _, node := range c.nodes {
		node.stopMover()
	}
	lacking, replicated := c.flush(0, c.buildBlock("tenant", 0, 10)), c.flush(0, c.buildBlock("tenant", 0, 500))
	directory := t.TempDir()
	var paths []string
	for _, name := range []string{"corrupt", "lacking", "replicated"} {
		entry := lacking
		if name == "replicated" {
			entry = replicated
		}
		data, err := os.ReadFile(c.getCopyPath(entry.Locations[0]))
		requireSuccess(t, err)
		if name == "corrupt" {
			data[0] ^= 1
		}
		paths = append(paths, filepath.Join(directory, name))
		requireSuccess(t, os.WriteFile(paths[len(paths)-1], data, 0o600))
	}
	requireSuccess(t, c.Relocate(t.Context(), lacking.ID, nil, []model.CopyID{lacking.Locations[0].Copy}))
	fullNode := c.addNode(nodeConfig{roles: catalog.RoleHot, capacityBytes: 1})
	fullNode.stopMover()

	for range 2 { // The corrupt file stays while a part of its size lacks a copy.
		requireSuccess(t, fullNode.store.AdoptRetiredFiles(t.Context(), paths, catalog.Observations{}))
		paths, _ = filepath.Glob(filepath.Join(directory, "*"))
	}
	if !c.hasIntactCopies(lacking.ID) || len(paths) > 0 {
		t.Errorf("locations=%v remaining_files=%v, expected two intact copies and no file",
			c.state.GetPart(lacking.ID).Locations, paths)
	}
}
