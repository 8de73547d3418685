package part

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestShortKeysExcludeOnlyBlocksThatHaveThem(t *testing.T) {
	file := encodeBlocks(t, blocktest.Build("tenant", model.Logs, blocktest.Row{"body": "paid ORD-912345678"}))
	reader := openFile(t, file)
	for _, hasIDKeys := range []bool{true, false} {
		reader.blocks[0].HasIDKeys = hasIDKeys
		decoded, err := decodeIndex(reader.encode(), int64(len(file.Data)), formatVersion)
		checkNoError(t, err)
		for substring, expected := range map[string]bool{
			"ORD-912345678": true, "ORD-91234567": true, "12345678": true, "ORD-812345678": !hasIDKeys,
			"812345678": !hasIDKeys,
		} {
			mayContain, err := (&Reader{index: decoded, source: reader.source}).MayContainSubstring(t.Context(),
				[]byte(substring))
			if err != nil || !slices.Equal(mayContain, []bool{expected}) {
				t.Errorf("has_id_keys=%t substring=%q: may_contain=%v err=%v, expected %t",
					hasIDKeys, substring, mayContain, err, expected)
			}
		}
	}
}
