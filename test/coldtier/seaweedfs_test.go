package coldtier

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

var weedFlag = flag.String("weed", "", "path of the SeaweedFS binary, for TestColdTierOnSeaweedFS")

// startSeaweedFS starts an S3 server that checks signatures, on loopback and without telemetry, and returns its URL.
func startSeaweedFS(t *testing.T, bucket string) string {
	if *weedFlag == "" {
		t.Skip("needs -weed")
	}
	directory := t.TempDir()
	identityFile := filepath.Join(directory, "identities.json")
	requireSuccess(t, os.WriteFile(identityFile, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", `+
			`"Read", "Write", "List"]}]}`,
		accessKeyID, secretAccessKey), 0o600))
	process := &devcluster.Process{Name: "seaweedfs", LogFile: filepath.Join(directory, "seaweedfs.log"),
		Argv: []string{
			*weedFlag, "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
			"-master.volumeSizeLimitMB=64", "-volume.max=32", "-s3", "-s3.config=" + identityFile, "-s3.port.iceberg=0",
		}}
	var ports [8]uint16
	for index := range ports {
		ports[index] = netip.MustParseAddrPort(porttest.ReserveAddress(t)).Port()
	}
	for index, component := range []string{"s3", "master", "volume", "filer"} {
		process.Argv = append(process.Argv, fmt.Sprintf("-%s.port=%d", component, ports[2*index]),
			fmt.Sprintf("-%s.port.grpc=%d", component, ports[2*index+1]))
	}
	requireSuccess(t, process.Start())
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(process.ReadLogTail())
		}
		process.Stop(15 * time.Second)
	})
	address := fmt.Sprintf("127.0.0.1:%d", ports[0])
	s3, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), Region: "us-east-1", MaxRetries: 1,
	})
	requireSuccess(t, err)
	waittest.WaitForSuccess(t, time.Minute, func() error {
		return s3.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{})
	})
	return "http://" + address
}
