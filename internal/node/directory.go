package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// The entries of a data directory. docs/formats/data-directory.md describes them.
const (
	identityFileName     = "identity.json"
	raftDirectoryName    = "raft"
	partsDirectoryName   = "parts"
	retiredDirectoryName = "retired"
	duplicateFileName    = "duplicate"
	newMemberFileName    = "new-member"
	probeFileName        = "probe"
	identityVersion      = 2
	// lostSuffix ends the name of a retired state whose log can have the only copy of acknowledged batches.
	lostSuffix = "-lost"
)

// identity is created with the data directory and is valid only together with its Raft state.
type identity struct {
	Version          int          `json:"version"`
	Name             string       `json:"name"`
	NodeID           model.NodeID `json:"node_id,string"`
	ClusterID        uint64       `json:"cluster_id,string"`
	CatalogAddresses []string     `json:"catalog_addresses"`
	// ClusterVersion is the highest seen. The directory may hold the formats of that version.
	ClusterVersion model.ClusterVersion `json:"cluster_version" cbor:"cluster_version,omitempty"`
	Checksum       uint64               `json:"checksum,string"`
}

func (i identity) computeChecksum() uint64 {
	i.Checksum = 0
	return xxh3.Hash(wire.Marshal(i))
}

// dataDirectory is the locked data directory of a node.
type dataDirectory struct {
	path     string
	lock     *os.File
	mutex    sync.Mutex // Serializes the changes of identity while the node runs.
	identity identity
}

func openDataDirectory(path, name string, logger *slog.Logger) (*dataDirectory, error) {
	lock, err := fileutil.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	directory := &dataDirectory{path: path, lock: lock}
	if err := directory.loadIdentity(name, logger); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return directory, nil
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

// readIdentity returns the content of the identity file, which is empty if the file is missing.
func (d *dataDirectory) readIdentity() (content []byte, stored identity, isParsed bool, _ error) {
	content, err := os.ReadFile(d.getPath(identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, stored, false, nil
	}
	isParsed = json.Unmarshal(content, &stored) == nil
	return content, stored, isParsed, err
}

// repairVersion corrects Version if the checksum proves that only that field is corrupt.
func (i *identity) repairVersion() (isRepaired bool) {
	candidate := *i
	for candidate.Version = 1; candidate.Version <= identityVersion; candidate.Version++ {
		if candidate.Version != i.Version && candidate.computeChecksum() == i.Checksum {
			*i = candidate
			return true
		}
	}
	return false
}

func (d *dataDirectory) loadIdentity(name string, logger *slog.Logger) error {
	var content []byte
	var stored identity
	var isParsed bool
	err := retryRead(context.Background(), func() (err error) {
		content, stored, isParsed, err = d.readIdentity()
		return err
	}, d.probeDevice)
	if err != nil && !errors.Is(err, consensus.ErrStaleDisk) {
		return err
	}
	d.identity = stored
	isRepaired := d.identity.repairVersion()
	raftFiles, raftErr := os.ReadDir(d.getPath(raftDirectoryName))
	lacksRaftState := errors.Is(raftErr, fs.ErrNotExist) ||
		(raftErr == nil && len(raftFiles) == 0 && d.identity.ClusterID != 0)
	switch {
	case isParsed && d.identity.Version > identityVersion:
		return fmt.Errorf("data directory %s has format version=%d, but this release reads version=%d",
			d.path, d.identity.Version, identityVersion)
	case !isParsed || d.identity.Checksum != d.identity.computeChecksum() || lacksRaftState:
		if len(content) > 0 {
			logger.Error("the identity file is corrupt or the Raft state is missing, so the node joins as a new one",
				"data_directory", d.path)
		}
		d.identity = identity{Name: name}
		return d.replaceIdentity("")
	case d.identity.Name != name:
		return fmt.Errorf("data directory %s belongs to node name=%q, not name=%q", d.path, d.identity.Name, name)
	case d.identity.Version < identityVersion || isRepaired: // Earlier releases refuse identityVersion.
		d.identity.Version = identityVersion
		if err := d.saveIdentity(); err != nil {
			return err
		}
	}
	return d.identity.ClusterVersion.CheckSupported()
}

// restoreIdentityFile writes the identity file again if it is missing or corrupt.
func (d *dataDirectory) restoreIdentityFile() (isRestored bool, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, stored, _, err := d.readIdentity()
	if err != nil && !errors.Is(err, syscall.EIO) ||
		(stored.NodeID == d.identity.NodeID && stored.Checksum == stored.computeChecksum()) {
		return false, err
	}
	return true, d.saveIdentity()
}

// hasMarker returns the last value of saveMarker for the file name.
func (d *dataDirectory) hasMarker(name string) bool {
	_, err := os.Stat(d.getPath(name))
	return err == nil
}

func (d *dataDirectory) saveMarker(name string, isSet bool) error {
	path := d.getPath(name)
	if isSet {
		return errors.Join(os.WriteFile(path, nil, 0o600), fileutil.SyncDirectory(d.path))
	}
	return errors.Join(os.RemoveAll(path), fileutil.SyncDirectory(d.path))
}

// replaceIdentity sets aside the state of the present identity, if any, and creates a new one.
// The identity file goes first, so that a crash cannot pair it with incomplete state.
func (d *dataDirectory) replaceIdentity(suffix string) error {
	retiredPath := filepath.Join(d.getPath(retiredDirectoryName),
		time.Now().UTC().Format("20060102T150405.000000000")+suffix)
	for _, name := range []string{identityFileName, raftDirectoryName, partsDirectoryName} {
		if _, err := os.Lstat(d.getPath(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := os.MkdirAll(retiredPath, 0o700); err != nil {
			return err
		}
		if err := errors.Join(os.Rename(d.getPath(name), filepath.Join(retiredPath, name)),
			fileutil.SyncDirectory(d.path)); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(d.getPath(raftDirectoryName), 0o700); err != nil {
		return err
	}
	if err := d.saveMarker(newMemberFileName, true); err != nil {
		return err
	}
	d.identity.Version, d.identity.NodeID = identityVersion, model.NodeID(rand.Uint64()|1)
	return d.saveIdentity()
}

func (d *dataDirectory) saveMembership(clusterID uint64, catalogAddresses []string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.identity.ClusterID, d.identity.CatalogAddresses = clusterID, catalogAddresses
	return d.saveIdentity()
}

func (d *dataDirectory) saveClusterVersion(version model.ClusterVersion) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	savedVersion := d.identity.ClusterVersion
	if version <= savedVersion {
		return nil
	}
	d.identity.ClusterVersion = version
	err := d.saveIdentity()
	if err != nil {
		d.identity.ClusterVersion = savedVersion
	}
	return err
}

func (d *dataDirectory) saveIdentity() error {
	d.identity.Checksum = d.identity.computeChecksum()
	content, err := json.MarshalIndent(d.identity, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(d.getPath(identityFileName), content, 0o600,
		renameio.WithTempDir(d.path)); err != nil {
		return err
	}
	return fileutil.SyncDirectory(d.path)
}

// listRetiredPaths returns what earlier identities have left on disk, except the logs that are kept for an operator.
func (d *dataDirectory) listRetiredPaths() (paths []string) {
	entries, _ := os.ReadDir(d.getPath(retiredDirectoryName)) // An error leaves the state for the next start.
	for _, entry := range entries {
		path := filepath.Join(d.getPath(retiredDirectoryName), entry.Name())
		if strings.HasSuffix(path, lostSuffix) {
			path = filepath.Join(path, partsDirectoryName)
		}
		if _, err := os.Lstat(path); err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

func (d *dataDirectory) listRetiredPartFiles() []string {
	// The pattern is valid.
	paths, _ := fs.Glob(os.DirFS(d.path), filepath.Join(retiredDirectoryName, "*", partsDirectoryName, "*"))
	for index, path := range paths {
		paths[index] = d.getPath(path)
	}
	return paths
}

func (d *dataDirectory) hasRetiredState() bool { return len(d.listRetiredPaths()) > 0 }

func (d *dataDirectory) deleteRetiredState() (err error) {
	for _, path := range d.listRetiredPaths() {
		err = errors.Join(err, os.RemoveAll(path))
	}
	_ = os.Remove(d.getPath(retiredDirectoryName)) // It fails if a log is kept.
	return err
}
