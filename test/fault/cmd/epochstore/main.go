// Command epochstore is the product's binary, except that the light load of the fault tests gets spread leases.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/epochstore/epochstore/internal/cli"
	"github.com/epochstore/epochstore/internal/node"
)

func main() {
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	os.Exit(cli.Execute(ctx, os.Args[1:], cli.Environment{
		Output: os.Stdout, ErrorOutput: os.Stderr, Thresholds: node.Thresholds{SpreadsAtAnyRate: true},
	}))
}
