package summary

import "bytes"

// A group overflows if it has more than schema.maxKeys keys, and a class if it has more than schema.maxGroups groups.
// All of its keys then become its overflow key. Adding records never reverses that, so a Merger can apply it to each
// cell early, and a Decoder, which applies it to all its cells together, gets the same result either way.

// foldKeys shortens each of the ascending, distinct keys that overflows to its overflow key, and reports whether it
// changed any.
func (s *schema) foldKeys(keys [][]byte) (isChanged bool) {
	for len(keys) > 0 {
		classLength, classCount := findLevel(keys, 0)
		class, groupCount := keys[:classCount], 0
		isClassFolded := len(class[0]) == classLength
		for rest := class; len(rest) > 0 && !isClassFolded; {
			groupLength, keyCount := findLevel(rest, classLength+1)
			if len(rest[0]) == groupLength || keyCount > s.maxKeys {
				isChanged = truncateKeys(rest[:keyCount], groupLength) || isChanged
			}
			groupCount++
			isClassFolded, rest = groupCount > s.maxGroups, rest[keyCount:]
		}
		if isClassFolded {
			isChanged = truncateKeys(class, classLength) || isChanged
		}
		keys = keys[classCount:]
	}
	return isChanged
}

// findLevel returns the end of the level of keys[0] that starts at offset, and the number of keys that are equal up to
// the end of that level.
func findLevel(keys [][]byte, offset int) (length, keyCount int) {
	level, _, _ := bytes.Cut(keys[0][offset:], []byte(levelSeparator))
	length = offset + len(level)
	for keyCount = 1; keyCount < len(keys); keyCount++ {
		key := keys[keyCount]
		if !bytes.HasPrefix(key, keys[0][:length]) || len(key) > length && key[length] != levelSeparator[0] {
			break
		}
	}
	return length, keyCount
}

func truncateKeys(keys [][]byte, length int) (isChanged bool) {
	for index, key := range keys {
		keys[index], isChanged = key[:length], isChanged || len(key) > length
	}
	return isChanged
}
