package control

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	fencingSaveInterval = time.Second
	// acknowledgementLead is how far a saved time of an acknowledgement is ahead, so that it covers those until the next
	// save.
	acknowledgementLead = 3 * fencingSaveInterval
)

// fencingFile is the content of Options.FencingPath: what each side of a recovery must still know after a restart.
type fencingFile struct {
	// FencedNodes must never supply the catalog of a survivor.
	FencedNodes []model.NodeID `json:"fenced_nodes"`
	// LastTimes is a bound of catalog.LateBatchesCommand.LastTimes, for the time in which this node can have been fenced.
	LastTimes map[string]int64 `json:"last_times"`
}

// loadFencingFile returns the zero value for a missing or damaged file.
func loadFencingFile(options Options) (file fencingFile) {
	data, err := os.ReadFile(options.FencingPath)
	if err == nil {
		err = wire.UnmarshalCheckedJSON(data, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("cannot read the fenced nodes", "path", options.FencingPath, "error", err)
		return fencingFile{}
	}
	return file
}

// listFencedNodes returns those of the catalog and of earlier processes, in ascending order.
func (c *catalogAccess) listFencedNodes() []model.NodeID {
	ids := slices.Concat(c.getNewestState().ListFencedNodes(), c.loadedFencing.FencedNodes)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// canBeFenced is false while this node follows a catalog in which all members are up, because a recovery needs some that
// it cannot reach.
func (c *catalogAccess) canBeFenced() bool {
	return !c.isFollowing() || slices.ContainsFunc(c.state.ListNodes(), func(node *catalog.Node) bool { return !node.Up })
}

// saveFencingFiles keeps Options.FencingPath current until ctx ends.
func (c *reporter) saveFencingFiles(ctx context.Context) {
	saved := c.loadedFencing
	runPeriodically(ctx, fencingSaveInterval, func() {
		if err := c.updateFencingFile(&saved); err != nil {
			c.options.Logger.Warn("cannot save the fenced nodes", "path", c.options.FencingPath, "error", err)
		}
	})
}

// updateFencingFile writes the file if saved, which is its content, is outdated.
func (c *reporter) updateFencingFile(saved *fencingFile) error {
	next := fencingFile{FencedNodes: c.listFencedNodes(), LastTimes: map[string]int64{}}
	maps.Copy(next.LastTimes, saved.LastTimes)
	if c.canBeFenced() {
		for tenant, lastTime := range c.DescribeLateBatches().LastTimes {
			if lastTime > c.loadedFencing.LastTimes[tenant] && lastTime+int64(fencingSaveInterval) > saved.LastTimes[tenant] {
				next.LastTimes[tenant] = lastTime + int64(acknowledgementLead)
			}
		}
	}
	if c.options.FencingPath == "" ||
		slices.Equal(next.FencedNodes, saved.FencedNodes) && maps.Equal(next.LastTimes, saved.LastTimes) {
		return nil
	}
	data, _ := wire.MarshalCheckedJSON(next) // It has only strings and numbers.
	directory := filepath.Dir(c.options.FencingPath)
	err := errors.Join(renameio.WriteFile(c.options.FencingPath, data, 0o600, renameio.WithTempDir(directory)),
		fileutil.SyncDirectory(directory))
	if err == nil {
		*saved = next
	}
	return err
}
