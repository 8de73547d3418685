package admission

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// Group is an errgroup.Group for the work of a request that ForEach does not fit. It returns a panic as an error, and
// suspends the caller's CPU slot from its creation until Wait, which the same goroutine must call.
type Group struct {
	group      *errgroup.Group
	suspension Suspension
}

// NewGroup returns a Group, and the context for its work, which ends at the first error.
func NewGroup(ctx context.Context) (*Group, context.Context) {
	suspension := Suspend(ctx)
	group, ctx := errgroup.WithContext(suspension.GetContext())
	return &Group{group, suspension}, ctx
}

// SetLimit makes Go wait while concurrency calls of work are running.
func (g *Group) SetLimit(concurrency int) { g.group.SetLimit(concurrency) }

// Go calls work on a new goroutine.
func (g *Group) Go(work func() error) {
	g.group.Go(func() (err error) {
		defer RecoverPanic(&err)
		return work()
	})
}

// Wait returns the first error once all work has ended.
func (g *Group) Wait() error {
	defer g.suspension.Resume()
	return g.group.Wait()
}
