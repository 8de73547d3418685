package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/devcluster"
)

const (
	portsPerFleet        = 24
	fleetsPerReservation = 8
	startTimeout         = 3 * time.Minute
)

// reserveBasePorts returns the first of portsPerFleet free ports for each fleet. The caller closes the reservations.
func reserveBasePorts(fleetCount int) (basePorts []int, reservations []io.Closer, _ error) {
	for len(basePorts) < fleetCount {
		firstPort, reservation, err := devcluster.ReservePorts()
		if err != nil {
			return nil, reservations, err
		}
		reservations = append(reservations, reservation)
		for index := range fleetsPerReservation {
			basePorts = append(basePorts, firstPort+index*portsPerFleet)
		}
	}
	return basePorts, reservations, nil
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
		if err := sleepFor(ctx, 200*time.Millisecond); err != nil {
			return fmt.Errorf("%w; the last attempt failed: %w", err, attemptErr)
		}
	}
}
