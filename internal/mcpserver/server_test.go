package mcpserver

import (
	"strings"
	"testing"
)

func TestLongCellKeepsTheLaterColumns(t *testing.T) {
	long, fitting := strings.Repeat("größe,", 200), strings.Repeat("x", maxLineBytes-len("\t42"))
	var output strings.Builder
	printCells(&output, [][]string{{long, "42"}, {long, "checkout", long, "42"}, {fitting, "42"}})
	lines := strings.Split(shortenAnswer(output.String()), "\n")
	for _, line := range lines[:2] {
		if !strings.HasSuffix(line, "…\t42") || len(line) < maxLineBytes-10 {
			t.Errorf("line=%q, expected about %d bytes that end with the count", line, maxLineBytes)
		}
	}
	if !strings.Contains(lines[1], "…\tcheckout\t") || lines[2] != fitting+"\t42" {
		t.Errorf("lines=%q lack a value that fits", lines[1:])
	}
}
