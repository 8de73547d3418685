package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const testClusterID = 77

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createMemberDirectory returns the unlocked data directory of node "a", which has joined a cluster and has one part.
func createMemberDirectory(t *testing.T) *dataDirectory {
	directory, err := openDataDirectory(t.TempDir(), "a", slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	requireNoError(t, directory.saveMembership(testClusterID, nil))
	requireNoError(t, os.Mkdir(directory.getPath(partsDirectoryName), 0o700))
	requireNoError(t, os.WriteFile(directory.getPath(partsDirectoryName+"/part"), nil, 0o600))
	requireNoError(t, os.WriteFile(directory.getPath(raftDirectoryName+"/segment"), nil, 0o600))
	requireNoError(t, directory.lock.Close())
	return directory
}

func TestIdentityIsReplacedUnlessItsStateIsIntact(t *testing.T) {
	testCases := []struct {
		name               string
		damage             func(*dataDirectory) error
		expectsReplacement bool
	}{
		{"intact", func(*dataDirectory) error { return nil }, false},
		{"no identity", func(d *dataDirectory) error { return os.Remove(d.getPath(identityFileName)) }, true},
		{"no Raft state", func(d *dataDirectory) error { return os.RemoveAll(d.getPath(raftDirectoryName)) }, true},
		{"no Raft files", func(d *dataDirectory) error {
			return os.Remove(d.getPath(raftDirectoryName + "/segment"))
		}, true},
		{"flipped bit in the version", func(d *dataDirectory) error {
			content, _ := os.ReadFile(d.getPath(identityFileName))
			return os.WriteFile(d.getPath(identityFileName),
				[]byte(strings.Replace(string(content), `"version": 2`, `"version": 3`, 1)), 0o600)
		}, false},
		{"truncated", func(d *dataDirectory) error { return os.Truncate(d.getPath(identityFileName), 20) }, true},
		{"wrong checksum", func(d *dataDirectory) error {
			const content = `{"version": 2, "name": "a", "node_id": "1", "cluster_id": "77", "checksum": "1"}`
			return os.WriteFile(d.getPath(identityFileName), []byte(content), 0o600)
		}, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			previous := createMemberDirectory(t)
			requireNoError(t, testCase.damage(previous))
			current, err := openDataDirectory(previous.path, "a", slog.New(slog.DiscardHandler))
			requireNoError(t, err)
			defer current.lock.Close()
			retiredParts, err := filepath.Glob(current.getPath(retiredDirectoryName + "/*/parts/part"))
			requireNoError(t, err)
			for property, actual := range map[string]bool{
				"has a new node ID":    current.identity.NodeID != previous.identity.NodeID,
				"has left the cluster": current.identity.ClusterID != testClusterID,
				"keeps a retired part": len(retiredParts) == 1,
			} {
				if actual != testCase.expectsReplacement {
					t.Errorf("%s: %t, expected %t", property, actual, testCase.expectsReplacement)
				}
			}
		})
	}
}

func TestForeignDirectoryIsRefusedUnchanged(t *testing.T) {
	for expectedMessage, change := range map[string]func(*identity){
		`belongs to node name="b"`: func(i *identity) { i.Name = "b" },
		"format version=99":        func(i *identity) { i.Version = 99 },
		"version=98":               func(i *identity) { i.ClusterVersion = 98 },
	} {
		directory := createMemberDirectory(t)
		change(&directory.identity)
		requireNoError(t, directory.saveIdentity())
		_, err := openDataDirectory(directory.path, "a", slog.New(slog.DiscardHandler))
		if err == nil || !strings.Contains(err.Error(), expectedMessage) || directory.hasRetiredState() {
			t.Errorf("err=%v has_retired_state=%t, expected only %q", err, directory.hasRetiredState(), expectedMessage)
		}
	}
}
