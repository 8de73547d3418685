//go:build linux

package devclustertest

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/porttest"
)

func TestMain(m *testing.M) { os.Exit(RunTests(m)) }

func TestClientOfAnEndedClusterReachesNoLaterOneOnItsPorts(t *testing.T) {
	basePort, reservation, err := devcluster.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	startCluster := func() *devcluster.Cluster {
		cluster, _ := Start(t, devcluster.Options{NodeCount: 3, BasePort: basePort, Host: porttest.ChooseHost()}, "")
		return cluster
	}
	ended := startCluster()
	ended.Stop()
	startCluster()
	if _, err := net.Dial("tcp", strings.TrimPrefix(ended.Nodes[0].URL, "http://")); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("url=%s has error=%v, expected a refused connection", ended.Nodes[0].URL, err)
	}
}
