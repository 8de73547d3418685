package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// maxFieldCount bounds the memory that a parser retains.
const maxFieldCount = 32

// field is a validated header line.
type field struct {
	line   string
	name   string // Canonical.
	values []string
}

// headParser reads the heads of simple requests. It accepts a strict subset of what net/http accepts, with the same
// meaning. A sender repeats most lines, so it validates and allocates only those that differ from the previous request.
type headParser struct {
	fields []field
}

// readHead fills in request from the next head in reader, and consumes that head. If the request is not simple, is
// malformed or has a head larger than the buffer of reader, it reports false and consumes nothing.
func (p *headParser) readHead(reader *bufio.Reader, paths []string, request *http.Request) (isSimple bool, err error) {
	line, offset, err := peekLine(reader, 0)
	target, isPost := bytes.CutPrefix(line, []byte("POST "))
	target, hasVersion := bytes.CutSuffix(target, []byte(" HTTP/1.1"))
	pathIndex := slices.IndexFunc(paths, func(path string) bool { return path == string(target) })
	if !isPost || !hasVersion || pathIndex < 0 {
		return false, err
	}
	if path := paths[pathIndex]; path != request.RequestURI {
		request.RequestURI, request.URL = path, &url.URL{Path: path}
	}
	clear(request.Header)
	request.Host, request.ContentLength = "", -1
	for index := 0; ; index++ {
		if line, offset, err = peekLine(reader, offset); line == nil {
			return false, err
		}
		if len(line) == 0 {
			break
		}
		if parsed := p.parseField(index, line); parsed == nil || !parsed.applyTo(request) {
			return false, nil
		}
	}
	if request.Host == "" || request.ContentLength < 0 {
		return false, nil
	}
	_, err = reader.Discard(offset)
	return true, err
}

// peekLine returns the line at offset without its CRLF, and the offset after it. The line is nil after an error, if it
// does not fit in the buffer, or if it ends in a bare LF.
func peekLine(reader *bufio.Reader, offset int) (line []byte, nextOffset int, err error) {
	for {
		buffered, _ := reader.Peek(reader.Buffered()) // It cannot fail.
		if line, _, isComplete := bytes.Cut(buffered[offset:], []byte("\n")); isComplete {
			if content, hasCR := bytes.CutSuffix(line, []byte("\r")); hasCR {
				return content, offset + len(line) + 1, nil
			}
			return nil, 0, nil
		}
		if _, err := reader.Peek(len(buffered) + 1); errors.Is(err, bufio.ErrBufferFull) {
			return nil, 0, nil
		} else if err != nil {
			return nil, 0, err
		}
	}
}

// parseField returns nil if line, which has the given index among the fields, is invalid.
func (p *headParser) parseField(index int, line []byte) *field {
	if index < len(p.fields) && p.fields[index].line == string(line) {
		return &p.fields[index]
	}
	text := string(line)
	name, value, hasColon := strings.Cut(text, ":")
	if index >= maxFieldCount || !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return nil
	}
	parsed := field{line: text, name: http.CanonicalHeaderKey(name), values: []string{strings.Trim(value, " \t")}}
	if parsed.name == "Host" && (parsed.values[0] == "" || !httpguts.ValidHostHeader(parsed.values[0])) {
		return nil
	}
	if index == len(p.fields) {
		p.fields = append(p.fields, field{})
	}
	p.fields[index] = parsed
	return &p.fields[index]
}

// applyTo reports false if the field is repeated or makes the request not simple.
func (f *field) applyTo(request *http.Request) bool {
	switch value := f.values[0]; f.name {
	case "Host":
		isFirst := request.Host == ""
		request.Host = value
		return isFirst
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		if request.ContentLength = int64(length); err != nil {
			return false
		}
	case "Connection":
		if !strings.EqualFold(value, "keep-alive") {
			return false
		}
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma": // net/http interprets these.
		return false
	}
	fieldCount := len(request.Header)
	request.Header[f.name] = f.values
	return len(request.Header) > fieldCount
}
