package backup

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/wire"
)

// pointMagic starts the backup of a restore point. Its last byte is the format version. Any other backup is just a
// manifest file. docs/formats/catalog.md describes both.
const pointMagic = "ESRP\x01"

// pointHeader is what the backup of a restore point has beside its parts.
type pointHeader struct {
	Metadata     catalog.BackupMetadata
	StreamTables [][]byte // By shard.
	// The remaining fields are from catalog.BackupListing. Release 0.5.0 wrote none of them.
	Retention    *catalog.RetentionPolicy `cbor:",omitempty"`
	ErasureIDs   []uint64                 `cbor:",omitempty"`
	IssuedCopies []catalog.CopyRange      `cbor:",omitempty"`
}

func encodePoint(listing *catalog.BackupListing, streamTables [][]byte) []byte {
	header := pointHeader{
		listing.Metadata, streamTables, &listing.Retention, listing.ErasureIDs, listing.IssuedCopies.ListForBackup(),
	}
	data := wire.AppendBytes([]byte(pointMagic), wire.Marshal(header))
	return append(data, archive.EncodeManifest(listing.Parts, listing.ImportedClusters...)...)
}

// fileContents is a decoded backup or manifest file, or why it is damaged.
type fileContents struct {
	data             []byte
	point            *pointHeader // Nil unless it is the backup of a restore point.
	parts            []catalog.Part
	importedClusters []uint64
	damage           error
}

func decodeFile(data []byte) fileContents {
	contents := fileContents{data: data}
	manifest, isPoint := bytes.CutPrefix(data, []byte(pointMagic))
	if isPoint {
		reader := wire.NewReader(manifest)
		if contents.damage = wire.Unmarshal(reader.ReadBytes(), &contents.point); contents.damage != nil {
			return contents
		}
		manifest = reader.Remaining()
	}
	contents.parts, contents.importedClusters, contents.damage = archive.DecodeBackup(manifest)
	return contents
}
