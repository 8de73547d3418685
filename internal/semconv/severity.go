package semconv

import (
	"bytes"
	"cmp"
	"slices"
)

// Level is one of OpenTelemetry's six ranges of severity numbers.
type Level uint8

// The levels, in ascending order of severity.
const (
	LevelUnknown Level = iota
	LevelTrace
	LevelDebug
	LevelInfo
	LevelWarn
	LevelError
	LevelFatal
)

var levelNames = [...]string{"unknown", "trace", "debug", "info", "warn", "error", "fatal"}

func (l Level) String() string { return levelNames[l] }

const numbersPerLevel = 4

// GetNumber returns the lowest severity number of l, or 0 for LevelUnknown.
func (l Level) GetNumber() int64 { return max(numbersPerLevel*(int64(l)-1)+1, 0) }

// IsSeverityNumber reports whether number belongs to a level.
func IsSeverityNumber(number int64) bool {
	return 1 <= number && number <= numbersPerLevel*int64(LevelFatal)
}

// GetLevel returns the level of a log record: that of its severity number, or else of its severity text.
func GetLevel(number int64, text []byte) Level {
	if IsSeverityNumber(number) {
		return Level((number-1)/numbersPerLevel) + LevelTrace
	}
	return ParseLevel(text)
}

// CriticalLevelName is a level that Loki has besides LevelFatal.
const CriticalLevelName = "critical"

// IsCritical reports whether a record of LevelFatal has CriticalLevelName in Loki.
func IsCritical(number int64, text []byte) bool {
	return number == 0 && bytes.Contains(bytes.ToLower(text), []byte("crit"))
}

// ParseLevel parses the level names of OpenTelemetry, syslog and the common logging libraries, in any case.
func ParseLevel(text []byte) Level {
	var storage [maxFoldedLength]byte
	switch string(foldName(&storage, text)) {
	case "trace", "trc", "trce", "finest", "verbose", "vrb":
		return LevelTrace
	case "debug", "dbg", "dbug", "fine", "finer", "config":
		return LevelDebug
	case "info", "inf", "information", "informational", "notice":
		return LevelInfo
	case "warn", "wrn", "warning":
		return LevelWarn
	case "error", "err", "eror", "erro", "severe":
		return LevelError
	case "fatal", "ftl", "critical", "crit", "alert", "emerg", "emergency", "panic", "dpanic":
		return LevelFatal
	default:
		return LevelUnknown
	}
}

// ParseLoggedLevel is ParseLevel for the text of a record that decoderVersion reads. From version 6, it also has the
// abbreviations of logrus, zerolog and Python's "%(levelname)-5.5s", and the names of .NET and winston.
func ParseLoggedLevel(text []byte, decoderVersion int) Level {
	if level := ParseLevel(text); level != LevelUnknown || decoderVersion < 6 || len(text) > len("warni") {
		return level
	}
	var storage [maxFoldedLength]byte
	switch string(foldName(&storage, text)) {
	case "trac", "silly":
		return LevelTrace
	case "debu":
		return LevelDebug
	case "warni":
		return LevelWarn
	case "fail":
		return LevelError
	case "fata", "pani", "pnc", "criti":
		return LevelFatal
	default:
		return LevelUnknown
	}
}

// maxSearchedBytes is the length of the prefix of a body in which a level is found.
const maxSearchedBytes = 2048

// FindBodyLevel reads a klog header, a level in the header of a text line, or a JSON or logfmt field. A level name in
// the message itself, as in "no error found", is not a level. A log entry must decode as it first did, so
// the rules are those of decoderVersion.
func FindBodyLevel(body []byte, decoderVersion int) Level {
	body = body[:min(len(body), maxSearchedBytes)]
	if len(body) > 0 && body[0] != '{' {
		hasFields := bytes.IndexByte(body, '=') >= 0 || bytes.IndexByte(body, '{') >= 0
		if level := findHeaderLevel(body, decoderVersion); level != LevelUnknown || !hasFields {
			return level
		}
	}
	if level := findFieldLevel(body, decoderVersion); level != LevelUnknown || decoderVersion < 5 {
		return level
	}
	return findPinoLevel(body)
}

// findHeaderLevel returns the first level name in uppercase or in brackets among the words before any quoted text.
// From decoderVersion 5, it omits those for which isInSentence holds.
func findHeaderLevel(body []byte, decoderVersion int) Level {
	const maxHeaderWords, maxHeaderBytes = 8, 128
	if len(body) > 5 && body[5] == ' ' && parseDigits(body[1:5]) > 0 { // klog: Lmmdd.
		if index := bytes.IndexByte([]byte("IWEF"), body[0]); index >= 0 {
			return LevelInfo + Level(index)
		}
	}
	if body[0] == '<' && decoderVersion >= 6 {
		if level := findPriorityLevel(body); level != LevelUnknown {
			return level
		}
	}
	start, wordCount := 0, 0
	for start < min(len(body), maxHeaderBytes) && wordCount < maxHeaderWords && body[start] != '"' {
		if !isWordByte[body[start]] {
			start++
			continue
		}
		end := skipWord(body, start)
		if word := body[start:end]; len(word) >= 3 {
			wordCount++
			isBracketed := start > 0 && body[start-1] == '[' && end < len(body) && body[end] == ']'
			isPrefix := start == 0 && end < len(body) && body[end] == ':'
			isColumn := start > 0 && body[start-1] == '\t' && end < len(body) && body[end] == '\t'
			isValue := start > 0 && (body[start-1] == '=' || body[start-1] == '/')
			isUppercase := word[len(word)-1]&lowercaseBit == 0 && !isValue
			if isBracketed || isPrefix || isColumn || isUppercase ||
				decoderVersion >= 6 && canEndColumn(body, end) && isDelimited(body, start, end, wordCount == 1) {
				// In uppercase, FAIL is the result of a test or a check.
				if level := ParseLoggedLevel(word, decoderVersion); level != LevelUnknown && string(word) != "FAIL" &&
					(decoderVersion < 5 || !isInSentence(body, start, end)) {
					return level
				}
			}
		}
		start = end
	}
	return LevelUnknown
}

// findPriorityLevel reads the "<priority>" with which a line of syslog or of a systemd service starts. Its lowest three
// bits are the severity (RFC 5424, section 6.2.1).
func findPriorityLevel(body []byte) Level {
	const maxPriority = 191
	priority, end := 0, 1
	for ; end < min(len(body), len("<191")) && body[end]-'0' <= 9; end++ {
		priority = 10*priority + int(body[end]-'0')
	}
	if end == 1 || end == len(body) || body[end] != '>' || priority > maxPriority {
		return LevelUnknown
	}
	return [...]Level{
		LevelFatal, LevelFatal, LevelFatal, LevelError, LevelWarn, LevelInfo, LevelInfo, LevelDebug,
	}[priority%8]
}

// canEndColumn is false if the next word follows body[end], which is the usual case. It is inlined.
func canEndColumn(body []byte, end int) bool {
	return end+1 >= len(body) || body[end] != ' ' || !isLetter(body[end+1])
}

// isDelimited reports whether the word body[start:end] is a column of a header in any case: "[error   ]", "[ warn]",
// "|Error|", "<Error>", Apache's "[core:error]", or "12:00:00 fail: " if isFirstWord.
func isDelimited(body []byte, start, end int, isFirstWord bool) bool {
	before, after := start-1, end
	for after < len(body) && body[after] == ' ' {
		after++
	}
	if start == 0 || after == len(body) {
		return false
	}
	for before > 0 && body[before] == ' ' {
		before--
	}
	switch body[after] {
	case ']':
		return body[before] == '[' || body[start-1] == ':' && after == end
	case '|':
		return body[before] == '|'
	case '>':
		return body[start-1] == '<' && body[end] == '>' && start > 1 && body[start-2] == ' '
	default:
		return isFirstWord && body[start-1] == ' ' && body[end] == ':' && bytes.IndexByte(body[:start], ':') >= 0
	}
}

// isInSentence reports whether the word body[start:end] continues several plain words, in a line without a time before it.
// After a time, a header can have any number of columns. A word before a colon is a label.
func isInSentence(body []byte, start, end int) bool {
	const minTimeDigitCount = 4
	if start == 0 || body[start-1] != ' ' || end < len(body) && body[end] == ':' {
		return false
	}
	plainCount, digitCount, isPlain := 0, 0, false
	for token := range bytes.FieldsSeq(body[:start]) {
		if isPlain = skipWord(token, 0) == len(token); isPlain {
			plainCount++
		}
		for _, character := range token {
			if character-'0' <= 9 {
				digitCount++
			}
		}
	}
	return isPlain && plainCount > 1 && digitCount < minTimeDigitCount
}

// findFieldLevel returns the value of the first field with a level key. It ignores the contents of quoted values. From
// decoderVersion 5, a less nested field with the same key replaces it, because the first can be that of an alert in the
// record, and the outermost fields of JSON can be LoggerFields, whose number counts only without a named level.
// From version 6, their number also precedes a nested named level, and white space can surround a colon.
func findFieldLevel(body []byte, decoderVersion int) (level Level) {
	hasRulesOf060 := decoderVersion >= 5
	var loggerFields LoggerFields
	var levelKey []byte
	depth, levelDepth, objectDepth := 0, 0, 1
	if len(body) > 0 && body[0] == '{' {
		depth, objectDepth = -1, 0
	}
	for start := 0; start < len(body); {
		end := skipWord(body, start)
		key, separator := body[start:end], byte('=')
		switch body[start] {
		case '"':
			end = skipQuoted(body, start)
			key, separator = body[start:end], ':'
			for decoderVersion >= 6 && end < len(body) && body[end] <= ' ' {
				end++
			}
		case '{':
			depth++
		case '}':
			depth--
		}
		isKey := end < len(body) && body[end] == separator
		if isKey && hasRulesOf060 && separator == ':' && depth == objectDepth && IsLoggerField(key[1:len(key)-1]) {
			value := trimValuePrefix(body[end+1:], decoderVersion)
			if loggerFields.Add(key[1:len(key)-1], value[:skipValue(value)]); loggerFields.namedLevel != LevelUnknown {
				return loggerFields.namedLevel
			}
		}
		if isKey && IsLevelKey(key) {
			value := trimValuePrefix(body[end+1:], decoderVersion)
			fieldLevel := ParseLoggedLevel(value[:skipWord(value, 0)], decoderVersion)
			if fieldLevel != LevelUnknown && (level == LevelUnknown || depth < levelDepth && bytes.Equal(key, levelKey)) {
				if level, levelKey, levelDepth = fieldLevel, key, depth; depth <= 0 || !hasRulesOf060 {
					break
				}
			}
		}
		start = max(end, start+1)
	}
	if decoderVersion >= 6 && levelDepth > objectDepth {
		return cmp.Or(loggerFields.GetLevel(), findPinoLevel(body), level)
	}
	return cmp.Or(level, loggerFields.GetLevel())
}

// trimValuePrefix removes quotation marks and spaces, and from decoderVersion 6 any white space.
func trimValuePrefix(text []byte, decoderVersion int) []byte {
	for len(text) > 0 && (text[0] == '"' || text[0] == ' ' || text[0] < ' ' && decoderVersion >= 6) {
		text = text[1:]
	}
	return text
}

// IsLevelKey reports whether key is one under which logging libraries write the level.
func IsLevelKey(key []byte) bool {
	if !slices.ContainsFunc(key, func(character byte) bool { return character|lowercaseBit == 'v' }) { // Most keys end here.
		return false
	}
	var storage [maxFoldedLength]byte
	switch string(foldName(&storage, key)) {
	case "level", "lvl", "severity", "loglevel", "levelname", "severitytext":
		return true
	default:
		return false
	}
}

var isWordByte = func() (table [256]bool) {
	for character := range table {
		table[character] = isLetter(byte(character)) || character == '_'
	}
	return table
}()

// skipWord returns the index after the letters and underscores at index.
func skipWord(text []byte, index int) int {
	for index < len(text) && isWordByte[text[index]] {
		index++
	}
	return index
}

// skipQuoted returns the index after the string whose opening quote is at index.
func skipQuoted(text []byte, index int) int {
	for index++; index < len(text) && text[index] != '"'; index++ {
		if text[index] == '\\' {
			index++
		}
	}
	return min(index+1, len(text))
}
