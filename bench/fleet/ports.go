package main

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// The ranges are below the ephemeral ports, which outgoing connections could occupy during a restart.
	minPort       = 11_000
	maxPort       = 16_000
	portsPerFleet = 25
	startTimeout  = 3 * time.Minute
)

// reservePorts finds portsPerFleet free ports. It listens on the first as a lock, until the fleet stops.
func (f *fleet) reservePorts() error {
	for lockPort := minPort; lockPort < maxPort; lockPort += portsPerFleet {
		lock, err := net.Listen("tcp", formatAddress(lockPort))
		if err != nil {
			continue
		}
		if arePortsFree(lockPort+1, lockPort+portsPerFleet) {
			f.nextPort, f.cleanups = lockPort+1, append(f.cleanups, func() { lock.Close() })
			return nil
		}
		lock.Close()
	}
	return fmt.Errorf("no range of %d ports from port=%d to port=%d is free", portsPerFleet, minPort, maxPort)
}

func arePortsFree(startPort, endPort int) bool {
	for port := startPort; port < endPort; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func waitUntilListening(ctx context.Context, port int) error {
	return retryUntilSuccess(ctx, func() error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", formatAddress(port))
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// retryUntilSuccess calls attempt until it returns nil, for at most startTimeout.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		attemptErr := attempt()
		if attemptErr == nil {
			return nil
		}
		if err := admission.Sleep(ctx, 200*time.Millisecond); err != nil {
			return fmt.Errorf("%w; the last attempt failed: %w", err, attemptErr)
		}
	}
}
