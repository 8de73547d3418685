package node

import (
	"cmp"
	"context"
	"net"

	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/wal"
)

// Platform is what a node takes from its machine. The zero value is the operating system, which package simtest
// replaces to run clusters in virtual time.
type Platform struct {
	Listen func(address string) (net.Listener, error)
	// Dial opens the connections to other nodes, the object store and Alertmanager.
	Dial             func(ctx context.Context, network, address string) (net.Conn, error)
	OpenLogDirectory func(path string) (wal.FileSystem, error)
	// StampDirectory is in a file system that outlives the process, but not the boot of the machine.
	StampDirectory string
	// SharesProcess disables the probes of the CPU and the tuning of the garbage collector, which concern the process.
	SharesProcess bool
}

// applyDefaults leaves Dial nil, for which each user has its own default with its own timeouts.
func (p *Platform) applyDefaults() {
	if p.Listen == nil {
		p.Listen = fileutil.ListenTCP
	}
	if p.OpenLogDirectory == nil {
		p.OpenLogDirectory = wal.OpenDirectory
	}
	p.StampDirectory = cmp.Or(p.StampDirectory, "/dev/shm")
}
