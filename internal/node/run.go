// Package node composes the packages of one epochstore process.
package node

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"time"

	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/part"
)

const (
	// garbageCollectionPercent trades memory, which the memory limit bounds, for fewer collections.
	garbageCollectionPercent = 300
	// runtimeMemoryPercent leaves part of the budget for the binary's pages and for overshoot of the soft limit.
	runtimeMemoryPercent = 90
	reopenDelay          = time.Second
)

// errLogFailed wraps an I/O error of the write-ahead log, after which the node reopens its data directory.
var errLogFailed = errors.New("the write-ahead log failed")

// Run serves until ctx ends, and then hands over its leaderships and shuts down.
// A node whose disk turns out to be old or corrupt sets its state aside and joins as a new node.
func Run(ctx context.Context, options Options) error {
	if err := options.applyDefaults(); err != nil {
		return err
	}
	if err := options.validate(); err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
		debug.SetMemoryLimit(options.MemoryBytes / 100 * runtimeMemoryPercent)
	}
	part.LimitSpareBuffers(options.MemoryBytes / 100 * spareBufferPercent)
	fileutil.GrowDescriptorTable()
	directory, err := openDataDirectory(options.DataDirectory, options.Name, options.Logger)
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	for ctx.Err() == nil {
		switch err := serve(ctx, options, directory); {
		case errors.Is(err, consensus.ErrStaleDisk), errors.Is(err, control.ErrReplaced):
			options.Logger.Error("the node sets its data aside and joins as a new node", "reason", err)
			if err := directory.replaceIdentity(); err != nil {
				return err
			}
		case errors.Is(err, errLogFailed):
			options.Logger.Error("the node reopens its data directory", "reason", err)
			time.Sleep(reopenDelay)
		default:
			return err
		}
	}
	return nil
}
