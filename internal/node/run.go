// Package node composes the packages of one epochstore process.
package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/part"
)

const (
	// runtimeMemoryPercent leaves part of the budget for the binary's pages and for overshoot of the soft limit.
	runtimeMemoryPercent = 90
	reopenDelay          = time.Second
	// shutdownTimeout keeps a shutdown within 8 s, also if a task waits for a disk or the object store.
	shutdownTimeout = 7 * time.Second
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
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" && !options.Platform.SharesProcess {
		tuningContext, stopTuning := context.WithCancel(ctx)
		defer stopTuning()
		go tuneGarbageCollection(tuningContext)
		debug.SetMemoryLimit(options.MemoryBytes / 100 * runtimeMemoryPercent)
	}
	block.LimitParseCaches(options.MemoryBytes / 100 * parseCachePercent)
	part.LimitSpareBuffers(options.MemoryBytes / 100 * spareBufferPercent)
	fileutil.GrowDescriptorTable()
	directory, err := openDataDirectory(options.DataDirectory, options.Name, options.Logger)
	if err != nil {
		return err
	}
	return runWithShutdownTimeout(ctx, options.Logger, func() error {
		defer directory.lock.Close()
		return serveIdentities(ctx, options, directory, serve)
	})
}

// runWithShutdownTimeout returns the result of run, or nil shutdownTimeout after the end of ctx. The process then exits
// as in a crash, which loses nothing.
func runWithShutdownTimeout(ctx context.Context, logger *slog.Logger, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(shutdownTimeout):
		logger.Warn("the node stops without waiting for its remaining tasks", "shutdown_timeout", shutdownTimeout)
		return nil
	}
}

// serveIdentities calls serveIdentity again after each error from which the node recovers by itself.
func serveIdentities(
	ctx context.Context, options Options, directory *dataDirectory,
	serveIdentity func(context.Context, Options, *dataDirectory) error,
) error {
	for ctx.Err() == nil {
		switch err := serveIdentity(ctx, options, directory); {
		case errors.Is(err, consensus.ErrDiverged), errors.Is(err, consensus.ErrCopiedCluster),
			errors.Is(err, consensus.ErrFenced):
			return err
		case errors.Is(err, consensus.ErrStaleDisk), errors.Is(err, control.ErrRetired):
			options.Logger.Error("the node sets its data aside and joins as a new node", "reason", err)
			var suffix string
			if errors.Is(err, control.ErrRetired) {
				suffix = lostSuffix
			}
			if err := directory.replaceIdentity(suffix); err != nil {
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
