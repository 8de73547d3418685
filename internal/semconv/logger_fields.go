package semconv

import "bytes"

// LoggerFields finds the level of a structured record of Serilog, Pino or Bunyan. The zero value has no field.
type LoggerFields struct {
	namedLevel, numberedLevel Level
	hasProcessID, hasHostname bool
}

// IsLoggerField reports whether LoggerFields.Add uses the field key.
func IsLoggerField(key []byte) bool {
	switch string(key) {
	case "@l", "level", "pid", "hostname":
		return true
	default:
		return false
	}
}

// Add records one of the outermost fields, with the text of its value.
func (f *LoggerFields) Add(key, value []byte) {
	switch string(key) {
	case "@l": // Serilog's compact format.
		f.namedLevel = ParseLevel(value)
	case "level":
		if f.numberedLevel == LevelUnknown {
			f.numberedLevel = parsePinoLevel(value)
		}
	case "pid":
		f.hasProcessID = true
	case "hostname":
		f.hasHostname = true
	}
}

// GetLevel accepts a number only beside the fields that Pino and Bunyan add, because 40 is an error in Python.
func (f *LoggerFields) GetLevel() Level {
	if f.namedLevel == LevelUnknown && f.hasProcessID && f.hasHostname {
		return f.numberedLevel
	}
	return f.namedLevel
}

// parsePinoLevel parses the numbers 10 for LevelTrace to 60 for LevelFatal, which Bunyan has too.
func parsePinoLevel(text []byte) Level {
	if len(text) != 2 || text[0] < '1' || text[0] > '6' || text[1] != '0' {
		return LevelUnknown
	}
	return LevelTrace + Level(text[0]-'1')
}

// findPinoLevel reads the start that Pino gives each line, also without pid and hostname: the level, and then the time
// or the message, without spaces.
func findPinoLevel(body []byte) Level {
	rest, hasLevel := bytes.CutPrefix(body, []byte(`{"level":`))
	if !hasLevel {
		return LevelUnknown
	}
	number, rest, _ := bytes.Cut(rest, []byte(","))
	if !bytes.HasPrefix(rest, []byte(`"time":`)) && !bytes.HasPrefix(rest, []byte(`"msg":`)) {
		return LevelUnknown
	}
	return parsePinoLevel(number)
}

// skipValue returns the length of the word or number with which text starts.
func skipValue(text []byte) (length int) {
	for length < len(text) && (isLetter(text[length]) || text[length]-'0' <= 9 || text[length] == '.') {
		length++
	}
	return length
}
