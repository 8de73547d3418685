package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"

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
	identityVersion      = 2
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

func (d *dataDirectory) loadIdentity(name string, logger *slog.Logger) error {
	content, err := os.ReadFile(d.getPath(identityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isParsed := json.Unmarshal(content, &d.identity) == nil
	_, raftErr := os.Stat(d.getPath(raftDirectoryName))
	switch {
	case isParsed && d.identity.Version > identityVersion:
		return fmt.Errorf("data directory %s has format version=%d, but this release reads version=%d",
			d.path, d.identity.Version, identityVersion)
	case !isParsed || d.identity.Checksum != d.identity.computeChecksum() || errors.Is(raftErr, fs.ErrNotExist):
		if len(content) > 0 {
			logger.Error("the identity file is corrupt or the Raft state is missing, so the node joins as a new one",
				"data_directory", d.path)
		}
		d.identity = identity{Name: name}
		return d.replaceIdentity()
	case d.identity.Name != name:
		return fmt.Errorf("data directory %s belongs to node name=%q, not name=%q", d.path, d.identity.Name, name)
	case d.identity.Version < identityVersion: // Earlier releases then refuse the directory.
		d.identity.Version = identityVersion
		return d.saveIdentity()
	}
	return d.identity.ClusterVersion.CheckSupported()
}

// replaceIdentity sets aside the state of the present identity, if any, and creates a new one.
// The identity file goes first, so that a crash cannot pair it with incomplete state.
func (d *dataDirectory) replaceIdentity() error {
	retiredPath := filepath.Join(d.getPath(retiredDirectoryName), time.Now().UTC().Format("20060102T150405.000000000"))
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
	if err := os.Mkdir(d.getPath(raftDirectoryName), 0o700); err != nil {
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

// hasRetiredState reports whether the state of an earlier identity is still on disk.
func (d *dataDirectory) hasRetiredState() bool {
	_, err := os.Stat(d.getPath(retiredDirectoryName))
	return err == nil
}

func (d *dataDirectory) deleteRetiredState() error {
	return os.RemoveAll(d.getPath(retiredDirectoryName))
}
