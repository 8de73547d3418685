package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/waittest"
)

func TestStalledLogBlocksNeitherItsWritersNorTheExit(t *testing.T) {
	reader, writer := io.Pipe()
	defer func() { _ = reader.Close() }()
	output := newLogOutput(writer)
	for index := range 2 * maxQueuedLogLines {
		fmt.Fprintln(output, index)
	}
	output.close()
	lines := bufio.NewScanner(reader)
	for index := range maxQueuedLogLines {
		if lines.Scan(); lines.Text() != fmt.Sprint(index) {
			t.Fatalf("line=%q after the stall, expected %d", lines.Text(), index)
		}
	}
}

func TestAnotherProcessWritesALogFile(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	if err != nil {
		t.Fatal(err)
	}
	output := newLogOutput(file)
	_ = file.Close()
	fmt.Fprintln(output, "line")
	output.close()
	waittest.WaitUntil(t, time.Minute, "the file has the line", func() bool {
		content, _ := os.ReadFile(file.Name())
		return string(content) == "line\n"
	})
}
