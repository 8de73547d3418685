// Package textform has the compact text of filters, aggregates and results, for the command line and the MCP server.
package textform

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// ParseEach parses texts until one fails.
func ParseEach[T any](texts []string, parse func(string) (T, error)) (results []T, err error) {
	results = slices.Grow(results, len(texts))[:len(texts)]
	for index := 0; index < len(texts) && err == nil; index++ {
		results[index], err = parse(texts[index])
	}
	return results, err
}

// PrintTable prints rows in aligned columns.
func PrintTable(output io.Writer, rows [][]string) {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = EscapeControlCharacters(cell)
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	writer.Flush()
}

// EscapeControlCharacters keeps ingested text on one line and stops it from sending commands to the terminal.
func EscapeControlCharacters(text string) string {
	var builder strings.Builder
	for _, character := range text {
		if unicode.In(character, unicode.Cc, unicode.Bidi_Control) {
			builder.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			builder.WriteRune(character)
		}
	}
	return builder.String()
}

// FormatTime returns value in UTC, to the second.
func FormatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

// placeholderWatermarkYear is the year of the earliest valid watermark, which an agent sends until it has a real one.
const placeholderWatermarkYear = 1973

// DescribeMissingRecords returns a warning for the coverage of a read, or "".
func DescribeMissingRecords(status string, coveredThrough time.Time) string {
	if status == "expired" {
		return "Records of this range have expired."
	}
	if status != "lagging" && status != "unaccounted" && status != "lost" {
		return ""
	}
	if coveredThrough.UTC().Year() <= placeholderWatermarkYear {
		return "Records of any time can be missing."
	}
	return fmt.Sprintf("Records after %s can be missing.", FormatTime(coveredThrough))
}
