package part

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

func encodeSmallFile(t failer) File {
	g := newGenerator(5)
	var blocks []*block.Block
	for _, signal := range model.Signals {
		blocks = append(blocks, g.drawBlock("tenant", signal, 24))
	}
	file, err := Encode(blocks, Options{Sections: map[string][]byte{"section": []byte("value")}})
	checkNoError(t, err)
	return file
}

// readEverything calls every read method, and returns their results or the first error.
func readEverything(ctx context.Context, reader *Reader) (results []string, err error) {
	add := func(result any, readErr error) {
		results = append(results, fmt.Sprint(result))
		if err == nil {
			err = readErr
		}
	}
	for index := range reader.ListBlocks() {
		decodedBlock, readErr := reader.ReadBlock(ctx, index, nil)
		if readErr != nil {
			return nil, readErr
		}
		add(decodedBlock.AppendEncoded(nil), nil)
		lastRow := []uint32{uint32(decodedBlock.RowCount - 1)}
		decodedBlock, readErr = reader.ReadRows(ctx, index, nil, lastRow)
		if readErr != nil {
			return nil, readErr
		}
		add(decodedBlock.AppendEncoded(nil), nil)
		add(reader.FilterTraceIDs(ctx, index, lastRow, nil, func([]byte) bool { return true }))
		add(searchBodies(ctx, reader, index, []byte("1")))
	}
	add(reader.MayContainTraceID(ctx, make([]byte, 16)))
	add(reader.MayContainSubstring(ctx, []byte("=0123456789abcdef")))
	add(reader.ReadSection(ctx, "section"))
	add(reader.ReadSection(ctx, seriesIndexPrefix+"tenant"))
	return results, err
}

func openAndReadEverything(ctx context.Context, source Source, sizeBytes int, tailBytes int64) ([]string, error) {
	reader, err := Open(ctx, source, int64(sizeBytes), tailBytes)
	if err != nil {
		return nil, err
	}
	return readEverything(ctx, reader)
}

func TestDamagedByteIsDetectedOrUnused(t *testing.T) {
	file := encodeSmallFile(t)
	expected, err := openAndReadEverything(t.Context(), MemorySource(file.Data), len(file.Data), file.TailBytes)
	checkNoError(t, err)
	detectedCount := 0
	const stride = 7 // Shorter than any checksummed range.
	for offset := 0; offset < len(file.Data); offset += stride {
		damagedData := slices.Clone(file.Data)
		damagedData[offset] ^= 1 << (offset % 8)
		actual, err := openAndReadEverything(t.Context(), MemorySource(damagedData), len(damagedData),
			file.TailBytes*int64(offset%2))
		if model.HasCode(err, model.CodeCorrupt) {
			detectedCount++
		} else if err != nil || !slices.Equal(expected, actual) {
			t.Fatalf("damage at offset=%d changed a result or caused error=%v", offset, err)
		}
	}
	if detectedCount == 0 {
		t.Fatal("no damage was detected")
	}
}

func TestTruncatedFileIsCorrupt(t *testing.T) {
	file := encodeSmallFile(t)
	for length := range file.Data {
		for _, sizeBytes := range []int{length, len(file.Data)} {
			_, err := Open(t.Context(), MemorySource(file.Data[:length]), int64(sizeBytes), 0)
			if !model.HasCode(err, model.CodeCorrupt) {
				t.Fatalf("Open of length=%d with size_bytes=%d returned error=%v, expected corrupt",
					length, sizeBytes, err)
			}
		}
	}
}

func TestNewerVersionIsNotCorrupt(t *testing.T) {
	file := encodeSmallFile(t)
	tail := file.Data[len(file.Data)-int(file.TailBytes):]
	checkedBytes := len(tail) - trailerBytes + checkedTrailerBytes
	binary.LittleEndian.PutUint32(tail[checkedBytes-4:], formatVersion+1)
	binary.LittleEndian.PutUint32(tail[checkedBytes:], computeChecksum(tail[:checkedBytes]))
	_, err := Open(t.Context(), MemorySource(file.Data), int64(len(file.Data)), 0)
	if !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("Open returned error=%v, expected unavailable", err)
	}
}

// failoverSource returns zeros until it is told of their corruption.
type failoverSource struct {
	MemorySource
	isRepaired, canRepair bool
}

func (s *failoverSource) ReadRange(ctx context.Context, offset, length int64) ([]byte, error) {
	if !s.isRepaired {
		return make([]byte, length), nil
	}
	return s.MemorySource.ReadRange(ctx, offset, length)
}

func (s *failoverSource) ReportCorruption(context.Context, int64, int64) bool {
	s.isRepaired = s.canRepair
	return true
}

func TestReaderRereadsAfterReportingCorruption(t *testing.T) {
	file := encodeBlocks(t, blocktest.Build("tenant", model.Logs, blocktest.Row{"body": "text"}))
	for _, canRepair := range []bool{true, false} {
		_, err := openFile(t, file).WithSource(&failoverSource{
			MemorySource: file.Data, canRepair: canRepair,
		}).ReadBlock(t.Context(), 0, nil)
		if (err == nil) != canRepair || !canRepair && !model.HasCode(err, model.CodeCorrupt) {
			t.Errorf("can_repair=%t: ReadBlock returned error=%v", canRepair, err)
		}
	}
}

// FuzzReader damages the data and the index, and then corrects the checksums, so that the damage reaches the decoders.
// A decoder can fail or return other values, but must neither panic nor return an inconsistent block.
func FuzzReader(f *testing.F) {
	file := encodeSmallFile(f)
	indexReader := wire.NewReader(file.Data[len(file.Data)-int(file.TailBytes):])
	rawIndex := pack.ReadCompressed(&indexReader)
	for seed := range uint16(300) {
		f.Add(seed*17, seed%3 == 0, []byte{byte(seed)})
	}
	f.Fuzz(func(t *testing.T, offset uint16, isInIndex bool, damage []byte) {
		data, damagedIndex := bytes.Clone(file.Data), bytes.Clone(rawIndex)
		if isInIndex {
			copy(damagedIndex[int(offset)%len(damagedIndex):], damage)
		} else {
			copy(data[int(offset)%len(data):], damage)
		}
		decodedIndex, err := decodeIndex(pack.AppendUncompressed(nil, damagedIndex), int64(len(data)), formatVersion)
		if err != nil {
			return
		}
		reader := &Reader{index: decodedIndex, source: MemorySource(data)}
		for blockIndex := range decodedIndex.blocks {
			for columnIndex := range decodedIndex.blocks[blockIndex].Columns {
				chunk := &decodedIndex.blocks[blockIndex].Columns[columnIndex].chunk
				chunk.checksum = computeChecksum(data[chunk.offset:][:chunk.sizeBytes])
			}
			if result, err := reader.ReadBlock(t.Context(), blockIndex, nil); err == nil {
				checkNoError(t, result.Validate())
			}
		}
		if _, err := readEverything(t.Context(), reader); err != nil && !model.HasCode(err, model.CodeCorrupt) &&
			!model.HasCode(err, model.CodeNotFound) {
			t.Errorf("error=%v is not classified as corrupt", err)
		}
	})
}
