package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/consensus"
)

func TestShutdownDoesNotWaitForABlockedTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		startTime := time.Now()
		requireNoError(t, runWithShutdownTimeout(ctx, slog.New(slog.DiscardHandler), func() error {
			<-t.Context().Done()
			return nil
		}))
		if elapsedTime := time.Since(startTime); elapsedTime >= 8*time.Second {
			t.Errorf("the shutdown took %s of simulated time", elapsedTime)
		}
	})
}

func TestDivergedNodeExitsWithItsDiskUnchanged(t *testing.T) {
	directory := createMemberDirectory(t)
	ctx, cancel := context.WithCancel(t.Context())
	err := serveIdentities(ctx, Options{Logger: slog.New(slog.DiscardHandler)}, directory,
		func(context.Context, Options, *dataDirectory) error {
			cancel()
			return fmt.Errorf("%w: %w", errLogFailed, consensus.ErrDiverged)
		})
	if !errors.Is(err, consensus.ErrDiverged) || directory.hasRetiredState() {
		t.Errorf("error=%v has_retired_state=%t, expected only %v", err, directory.hasRetiredState(),
			consensus.ErrDiverged)
	}
}
