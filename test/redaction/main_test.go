// Package redaction tests redaction rules, and the erasure of derived data, on clusters of processes.
package redaction

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const card, otherCard, email = "4111111111111111", "5500005555555559", "asha@example.com"

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

type testCluster struct {
	*testing.T
	*devcluster.Cluster
	directory  string
	connection *client.Client
}

func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	options.Directory = t.TempDir()
	cluster, connection := devclustertest.Start(t, options, "")
	return &testCluster{t, cluster, options.Directory, connection}
}

func (c *testCluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) runCommand(arguments ...string) {
	c.Helper()
	arguments = append(arguments, "--url", strings.Join(c.ListURLs(), ","), "--retry-timeout", "1m")
	output, err := exec.CommandContext(c.Context(), devclustertest.GetExecutable(), arguments...).CombinedOutput()
	if err != nil {
		c.Fatalf("%v failed with %v: %s", arguments, err, output)
	}
}

type httpResponse struct {
	statusCode        int
	batchStatus, body string
}

// postOnce sends JSON, unless headers, which are names and values, set another type.
func postOnce(url, body string, headers ...string) (httpResponse, error) {
	request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return httpResponse{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return httpResponse{response.StatusCode, response.Header.Get("X-Batch-Status"), string(text)}, err
}

// postBatch repeats a request until it is acknowledged, and returns its X-Batch-Status.
func (c *testCluster) postBatch(url, body string, headers ...string) (status string) {
	c.Helper()
	waittest.WaitForSuccess(c, time.Minute, func() error {
		response, err := postOnce(url, body, headers...)
		if err != nil {
			return err
		}
		if status = response.batchStatus; status == "" {
			return fmt.Errorf("status=%d: %s", response.statusCode, response.body)
		}
		return nil
	})
	return status
}

// formatLog returns an OTLP request with one record, which has email in the attribute user.email.
func formatLog(host, body string, timeNanos int64) string {
	return fmt.Sprintf(`{"resourceLogs":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"pay"}},
		{"key":"host.name","value":{"stringValue":%q}}]},"scopeLogs":[{"logRecords":[{"timeUnixNano":"%d",
		"body":{"stringValue":%q},"attributes":[{"key":"user.email","value":{"stringValue":%q}}]}]}]}]}`,
		host, timeNanos|1, body, email)
}

// waitForRows returns the JSON of all records of signal once there are rowCount.
func (c *testCluster) waitForRows(signal client.Signal, rowCount int) (text string) {
	c.Helper()
	waittest.WaitForSuccess(c, time.Minute, func() error {
		result, err := c.connection.Query(c.Context(), client.QueryRequest{
			Signal: signal, Start: time.Now().Add(-time.Hour), End: time.Now().Add(time.Hour), Limit: 1000,
		})
		if text = string(result.Body); err == nil && len(result.Rows) != rowCount {
			return fmt.Errorf("signal=%s has row_count=%d, expected %d: %s", signal, len(result.Rows), rowCount, text)
		}
		return err
	})
	return text
}

// listFilesWith returns the files under directory that have one of values, plainly or in a zstd frame.
func listFilesWith(directory string, values ...string) (paths []string) {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(256<<20))
	defer decoder.Close()
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // A node can have deleted it.
		texts := [][]byte{data}
		for rest := data; len(rest) > 0; rest = rest[1:] {
			offset := bytes.Index(rest, []byte("\x28\xb5\x2f\xfd"))
			if offset < 0 {
				break
			}
			rest = rest[offset:]
			text, _ := decoder.DecodeAll(rest, nil) // The error is that of the bytes after the frame.
			texts = append(texts, text)
		}
		for _, value := range values {
			if bytes.Contains(bytes.Join(texts, nil), []byte(value)) {
				paths = append(paths, path+" has "+value)
			}
		}
		return nil
	})
	return paths
}
